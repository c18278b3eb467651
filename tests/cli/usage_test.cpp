// Commands that need no running pool.
#include "runtime/links/sockets.h"
#include "runtime/units.h"
#include "tests/cli/outcomes.h"

namespace pagepool {
namespace {

using testing::HasSubstr;

TEST(Usage, HelpNamesEveryCommandThatScriptsUse) {
  const Finished help = run_pagepool({"--help"});
  EXPECT_EQ(help.code, 0);
  for (const std::string name : {"up", "down", "server", "directory", "status", "region", "put", "get",
                                 "locate", "move", "drain", "bench"}) {
    EXPECT_THAT(help.out, HasSubstr("\n  " + name + " "));
    EXPECT_THAT(run_pagepool({name, "--help"}).out, HasSubstr("--json"));
  }
}

TEST(Usage, ABadCommandLineIsNamed) {
  EXPECT_TRUE(fails_with(run_pagepool({}), Exit::kUsage, "subcommands"));
  EXPECT_TRUE(fails_with(run_pagepool({"region"}), Exit::kUsage, "create"));
  EXPECT_TRUE(fails_with(run_pagepool({"statsu"}), Exit::kUsage, "'statsu'"));
  EXPECT_TRUE(
      fails_with(run_pagepool({"region", "create", "a", "--sise", "1GiB"}), Exit::kUsage, "'--sise'"));
  EXPECT_TRUE(fails_with(run_pagepool({"region", "create", "a", "--size", "lots"}), Exit::kUsage,
                         "--size: 'lots' is not a size"));
  EXPECT_TRUE(fails_with(Child({"env", "-u", "PAGEPOOL_CONFIG", pagepool_command({})[0], "status"}).wait(),
                         Exit::kUsage, "PAGEPOOL_CONFIG"));
}

TEST(Usage, AnEmptyValueIsNoOptionLeftOut) {
  for (const Words& words :
       {Words{"fence", "--job", ""}, Words{"fence", "task-0", "--job", ""}, Words{"top", "--job", ""},
        Words{"drain", "s0", ""}, Words{"status", "--config", ""}})
    EXPECT_TRUE(fails_with(run_pagepool(words), Exit::kUsage, "must not be empty"));
}

TEST(Usage, AnErrorIsJsonTooWhateverItsBytes) {
  const Finished result = run_pagepool({"region", "create", "a", "--size", "\"\xff", "--json"});
  EXPECT_EQ(nlohmann::json::parse(result.out).at("status"), "invalid");
}

/// In `script`, "$@" is the command.
Finished run_in_shell(const std::string& script, const Words& arguments) {
  Words words = pagepool_command(arguments);
  words.insert(words.begin(), {"sh", "-c", script, "-"});
  return Child(words).wait();
}

TEST(Usage, AnErrorKeepsItsCodeAndJsonIfStderrTakesNothing) {
  for (const char* script : {R"(exec "$@" 2>/dev/full)", R"(exec "$@" 2>&-)"}) {
    for (const char* command : {"statsu", "region"}) {
      const Finished result = run_in_shell(script, {command, "--json"});
      EXPECT_EQ(result.code, raw(Exit::kUsage)) << script;
      EXPECT_THAT(result.out, HasSubstr("invalid")) << script;
    }
  }
}

TEST(Usage, AResultThatCannotBePrintedIsAFailure) {
  const TemporaryFolder folder;
  for (const char* script : {R"(exec "$@" >/dev/full)", R"(exec "$@" >&-)"}) {
    EXPECT_TRUE(fails_with(run_in_shell(script, {"down", "--dir", folder.path(), "--json"}), Exit::kFailed,
                           "cannot print the result"));
    EXPECT_EQ(run_in_shell(script, {"--help"}).code, raw(Exit::kFailed));
  }
  // The output is past the limit already. A limit of 0 would end TSan, which writes a file before main().
  const std::string file = folder / "long";
  write_text(file, "");
  std::filesystem::resize_file(file, 64 << 20);
  EXPECT_EQ(run_in_shell(R"(ulimit -f 16384; exec "$@" >>')" + file + "' 2>&1", {"--help"}).code,
            raw(Exit::kFailed));
}

TEST(Usage, UpRefusesBadOptionsBeforeItMakesAnything) {
  const TemporaryFolder folder;
  const std::vector<std::pair<Words, std::string>> cases{
      {{"--set", "host_leese=1s"}, "Did you mean 'host_lease'?"},
      {{"--set", "host_lease"}, "NAME=VALUE"},
      {{"--servers", "0"}, "--servers"},
      {{"--servers", "-1"}, "--servers"},
      {{"--shards", "0"}, "--shards"},
      {{"--directories", "2"}, "--directories"},
      {{"--memory", "2"}, "--memory"},
      {{"--memory", "1PiB"}, "--overcommit"},
      {{"--cpus-per-server", "100000"}, "cores"},
      {{"--add"}, "No such file"}};
  for (auto [words, cause] : cases) {
    words.insert(words.begin(), {"up", "--dir", folder / "pool"});
    EXPECT_TRUE(fails_with(run_pagepool(words), Exit::kUsage, cause)) << cause;
  }
  EXPECT_TRUE(is_empty(folder.path()));
}

struct Initialized : testing::Test {
  Finished init() const { return run_pagepool({"init", "--dir", folder.path(), "--directory", address}); }
  void SetUp() override { ASSERT_EQ(init().code, 0); }

  TemporaryFolder folder;
  Descriptor taken = listen_on({kLoopback, 0});
  std::string address = format_address({kLoopback, local_port(taken)});
};

TEST_F(Initialized, EachFileHasOnlyItsKeysAndNoneIsEverOverwritten) {
  const Credentials all = load_config(folder / "pool.toml").credentials;
  EXPECT_THAT(load_config(folder / "host.toml").credentials.keys,
              testing::ElementsAre(all.key(Role::kClient).value(), std::nullopt, std::nullopt));
  EXPECT_FALSE(load_config(folder / "operator.toml").credentials.key(Role::kServer));
  EXPECT_TRUE(fails_with(init(), Exit::kFailed, "exists"));
  EXPECT_EQ(load_config(folder / "pool.toml").credentials.keys, all.keys);
}

// The files are copied to other machines and folders.
TEST_F(Initialized, ARotationOfKeysLeavesARelativeFolderRelative) {
  Config config = load_config(folder / "pool.toml");
  config.directories.at(0).etcd_data = "etcd0";
  write_text(folder / "pool.toml", format_config(config));
  ASSERT_EQ(run_pagepool({"keys", "add", "--dir", folder.path()}).code, 0);
  EXPECT_THAT(file_contents(folder / "pool.toml"), testing::HasSubstr("etcd_data = \"etcd0\""));
}

TEST_F(Initialized, UpAndDownLeaveARealPoolsFileAlone) {
  const std::string before = file_contents(folder / "pool.toml");
  EXPECT_TRUE(fails_with(run_pagepool({"up", "--dir", folder.path()}), Exit::kFailed, "in the way"));
  EXPECT_EQ(run_pagepool({"down", "--dir", folder.path()}).code, 0);
  EXPECT_EQ(file_contents(folder / "pool.toml"), before);
}

TEST_F(Initialized, AServerRefusesMemoryThatItMayNotMap) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer cannot start under such a limit";
#endif
  for (const char* script : {R"(ulimit -v 600000; exec "$@")", R"(ulimit -d 600000; exec "$@")"}) {
    EXPECT_TRUE(fails_with(run_in_shell(script, {"server", "--config", folder / "pool.toml", "--memory",
                                                 "512MiB", "--shards", "1", "--listen", address}),
                           Exit::kUsage, "of address space"));
  }
}

TEST_F(Initialized, AServerSaysWhyItCannotStart) {
  const auto server = [&](const std::string& file) {
    return run_pagepool({"server", "--config", folder / file, "--memory", "64MiB", "--listen", address});
  };
  EXPECT_TRUE(fails_with(server("pool.toml"), Exit::kUsage, address + ": Address already in use"));
  EXPECT_TRUE(fails_with(server("host.toml"), Exit::kDenied, "server key"));
  write_text(folder / "pool.toml", file_contents(folder / "pool.toml") + "silense = \"1s\"\n");
  EXPECT_TRUE(fails_with(server("pool.toml"), Exit::kUsage, "no setting 'silense'"));
}

}  // namespace
}  // namespace pagepool
