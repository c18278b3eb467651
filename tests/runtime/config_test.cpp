#include "runtime/config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <boost/pfr/tuple_size.hpp>

#include "pagepool/pagepool.hpp"
#include "runtime/settings_table.h"
#include "runtime/system.h"
#include "runtime/units.h"
#include "tests/support/program.h"

namespace pagepool {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string error_of(const std::function<void()>& call) {
  try {
    call();
  } catch (const Error& error) {
    EXPECT_EQ(error.status(), Status::invalid);
    return error.what();
  }
  return "no error";
}

struct ConfigFile : testing::Test {
  Config load(const std::string& text) const {
    write_text(folder / "pool.toml", text);
    return load_config(folder / "pool.toml");
  }
  [[nodiscard]] std::string error_in(const std::string& text) const {
    return error_of([&] { load(text); });
  }
  [[nodiscard]] std::string error_after(const std::string& from, const std::string& to) const {
    return error_in(absl::StrReplaceAll(good, {{from, to}}));
  }

  TemporaryFolder folder;
  std::string key = std::string(64, 'a');
  std::string good = "pool = \"0a0b0c0d\"\n[keys]\nhost = \"" + key +
                     "\"\n[[directory]]\nname = \"d0\"\naddress = \"10.0.0.1:7100\"\n[settings]\n";
};

TEST_F(ConfigFile, WhatIsWrittenIsReadBack) {
  Config config{
      generate_credentials(),
      {numbered_directory(0, {"::1", 7100}, "/a \"b\"\\é"), numbered_directory(1, {"b", 7100}, "")}};
  config.settings.read_lease = 0s;
  config.settings.heartbeat = 1500us;
  config.settings.move_slice_pages = 1;
  config.settings.bare_metal = true;
  const Config read = load(format_config(config));
  EXPECT_EQ(read.credentials.keys, config.credentials.keys);
  EXPECT_TRUE(read.settings.bare_metal);
  EXPECT_EQ(read.directory("d0").etcd_data, "/a \"b\"\\é/etcd0");
  EXPECT_EQ(read.directory("d1").etcd_data, folder / "etcd1");
  config.directories[1].etcd_data = folder / "etcd1";
  EXPECT_EQ(format_config(read), format_config(config));
  EXPECT_EQ(read.settings.heartbeat, 1500us);
  EXPECT_EQ(std::filesystem::status(folder / "pool.toml").permissions(), std::filesystem::perms{0600});
}

TEST_F(ConfigFile, AFileFromAWindowsEditorMeansTheSame) {
  const std::string saved =
      "\xEF\xBB\xBF" + absl::StrReplaceAll(good, {{"\n", " \t\r\n"}, {key, std::string(64, 'A')}});
  EXPECT_EQ(format_config(load(saved)), format_config(load(good)));
  EXPECT_THAT(error_in("\xFF\xFE" + good), HasSubstr("UTF-16"));
}

TEST_F(ConfigFile, AKeyOfVeryManyPartsIsRefusedWithItsLine) {
  const auto key_of = [](int dots) {
    std::string parts = "a";
    while (dots-- > 0) parts += ".a";
    return parts;
  };
  EXPECT_THAT(error_in(good + key_of(200'000) + " = 1"),
              HasSubstr(":8: a pool's file may have at most 4096 dots"));
  EXPECT_THAT(error_in(key_of(4096) + " = 1"), HasSubstr(":1: 'a' does not belong here"));
}

TEST_F(ConfigFile, ATakeoverThatWouldGiveNoLeaderIsRefused) {
  EXPECT_THAT(error_in(good + "takeover = \"1ms\""), HasSubstr("is not from 100ms to 10s"));
  EXPECT_THAT(error_in(good + "takeover = \"24h\""), HasSubstr("is not from 100ms to 10s"));
}

TEST_F(ConfigFile, ABadSettingIsNamedWithItsLine) {
  EXPECT_THAT(error_in(good + "host_leese = \"1s\""),
              HasSubstr("pool.toml:8: there is no setting 'host_leese'. Did you mean 'host_lease'?"));
  EXPECT_THAT(error_in(good + "host_lease = 5"), HasSubstr(":8: host_lease: '5' is not a duration"));
  EXPECT_THAT(error_in(good + "host_lease = 1.5"), HasSubstr(":8: host_lease: expected a value such as \""));
  EXPECT_THAT(error_in(good + "host_lease = \"0s\""), HasSubstr(":8: host_lease: '0s' is not from 1ms"));
  EXPECT_THAT(error_in(good + "host_lease = 5s"), HasSubstr("pool.toml:8: "));
  for (const std::string value : {"0", "-1", "4294967296", "\"8\"", "true", "[1]"}) {
    EXPECT_THAT(error_in(good + "move_slice_pages = " + value), HasSubstr(":8: move_slice_pages: "));
  }
  EXPECT_THAT(error_in(good + "heartbeat = \"1h\""), HasSubstr("silence must be longer than heartbeat"));
}

TEST_F(ConfigFile, ABadShapeIsNamedWithItsLine) {
  EXPECT_THAT(error_after("[settings]", "[setings]"), HasSubstr("Did you mean 'settings'?"));
  EXPECT_THAT(error_after("address", "adress"), HasSubstr(":6: 'adress' does not belong here"));
  EXPECT_THAT(error_after("[[directory]]", "[directory]"),
              HasSubstr(":4: write each directory as [[directory]]"));
  EXPECT_THAT(error_after(":7100", ""), HasSubstr(":6: address: '10.0.0.1' is not an address"));
  EXPECT_THAT(error_after("\"d0\"", "0"), HasSubstr(":5: name: expected text"));
  EXPECT_THAT(error_in(good + "[[directory]]\nname = \"d0\"\naddress = \"b:1\""),
              HasSubstr(":9: d0 is used twice"));
  const std::string local = "etcd_client = \"127.0.0.1:7102\"\n";
  EXPECT_THAT(
      error_after("[settings]\n", local + "[[directory]]\nname = \"d1\"\naddress = \"b:1\"\n" + local),
      HasSubstr("127.0.0.1:7102 is used twice"));
  EXPECT_THAT(error_in(""), HasSubstr("'pool' is missing"));
}

TEST_F(ConfigFile, ABadKeyIsRefusedWithoutBeingShown) {
  const std::string error = error_after(key, key.substr(1));
  EXPECT_THAT(error, HasSubstr(":3: host: expected 64 hexadecimal digits"));
  EXPECT_THAT(error, Not(HasSubstr("aaaaaaaa")));
  EXPECT_THAT(error_after("[keys]", "[keys]\nserver = \"" + key + "\""), HasSubstr("a key of its own"));
}

TEST_F(ConfigFile, WhatIsNotAFileIsNamed) {
  EXPECT_THAT(error_of([&] { std::ignore = load_config(folder / "none.toml"); }),
              HasSubstr("none.toml: No such file"));
  EXPECT_THAT(error_of([&] { std::ignore = load_config(folder.path()); }), HasSubstr("Is a directory"));
  EXPECT_THAT(error_in(std::string(2'000'000, '#')), HasSubstr("larger than 1 MiB"));
}

TEST(SettingsTable, ListsEveryFieldAndAllowsItsDefault) {
  EXPECT_EQ(setting_entries().size(), boost::pfr::tuple_size_v<Settings>);
  const Settings settings;
  for (const SettingEntry& entry : setting_entries())
    EXPECT_EQ(parse_setting(entry, entry.text(settings)), entry.get(settings));
  EXPECT_NO_THROW(check_settings(settings));
}

TEST(Units, AreReadAsPeopleTypeThem) {
  EXPECT_EQ(parse_size("4096"), 4096);
  EXPECT_EQ(parse_size("400MB"), 400'000'000);
  EXPECT_EQ(parse_size("1.5 gib"), uint64_t{3} << 29U);
  EXPECT_EQ(parse_size("40T"), uint64_t{40} << 40U);
  EXPECT_EQ(parse_duration("0.1s"), 100ms);
  EXPECT_EQ(parse_duration("10 min"), 10min);
  EXPECT_EQ(parse_address("[::1]:80"), (Address{"::1", 80}));
  EXPECT_EQ(format_size(uint64_t{3} << 29U), "1.5 GiB");
  EXPECT_EQ(format_duration(1500ms), "1500ms");
}

TEST(Units, RefuseWhatIsAmbiguousOrTooLarge) {
  for (const char* text : {"", "-1", "1e3", "1,5GiB", "2GiBs", "nan", "99999PiB", "0x10"}) {
    EXPECT_THROW(std::ignore = parse_size(text), Error) << text;
  }
  for (const char* text : {"", "5", "-1s", "1m", "999999999h"}) {
    EXPECT_THROW(std::ignore = parse_duration(text), Error) << text;
  }
  for (const char* text : {"", "7000", ":7000", "a:0", "a:65536", "::1:80", "http://a:80"}) {
    EXPECT_THROW(std::ignore = parse_address(text), Error) << text;
  }
  for (const char* text : {"", "..", "a/b", "-a", "a b"})
    EXPECT_THROW(std::ignore = parse_name(text), Error) << text;
}

}  // namespace
}  // namespace pagepool
