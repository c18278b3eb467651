// The .txt files beside this one were written by the program of each version, and are never rewritten.
#include <gmock/gmock.h>

#include <fstream>

#include "tests/directory/every_change.h"
#include "tests/directory/listed_clients.h"
#include "tests/directory/mixed_stage.h"

namespace pagepool {
namespace {

using testing::HasSubstr;

/// Each line of the file is a key and its value's bytes.
std::map<std::string, std::string> read_values(std::string_view name, int version) {
  std::map<std::string, std::string> values;
  std::ifstream file(fmt::format("{}/{}_version_{}.txt", PAGEPOOL_STORED_FILES, name, version));
  for (std::string key, digits; file >> key >> digits;) {
    for (size_t at = 0; at < digits.size(); at += 2) {
      values[key] += static_cast<char>(std::stoi(digits.substr(at, 2), nullptr, 16));
    }
  }
  return values;
}

class StoreOfVersion : public Stage, public testing::WithParamInterface<int> {
 protected:
  const std::string head_key = StoreKeys(PoolId{1}).head();
};

INSTANTIATE_TEST_SUITE_P(Each, StoreOfVersion, testing::Range<int>(1, kFormatVersion + 1),
                         testing::PrintToStringParamName());

TEST_P(StoreOfVersion, GivesEveryFieldOfEveryChange) {
  const auto values = read_values("every_field", GetParam());
  EXPECT_EQ(codec::encode(decode_head(values.at("head")).value()), codec::encode(head_of_every_field()));
  EXPECT_EQ(codec::encode(decode_entry(values.at("entry")).value()), codec::encode(entry_of_every_change()));
}

TEST_P(StoreOfVersion, OpensFromASnapshotAndALog) {
  for (const auto& [key, value] : read_values("stored", GetParam())) etcd.keys[key] = value;
  ASSERT_GT(decode_head(etcd.keys[head_key]).value_or(Head{}).snapshot.chunks, 0);
  add_directory();
  run_until([&] { return find_leader() != nullptr; });
  EXPECT_EQ(table().region_named("kmers")->pages, 8);
  EXPECT_EQ(table().region_named("later")->pages, 4);
  EXPECT_EQ(table().region_named("dropped"), nullptr);
  EXPECT_EQ(table().clients().begin()->second.name, "assembler");
  EXPECT_EQ(table().pins().size(), 1);
  EXPECT_EQ(table().rebalance().bytes_per_second, 1000000);
  EXPECT_EQ(server("s0").record.drain.batch, 2);
  EXPECT_EQ(table().server_named("gone"), nullptr);
  EXPECT_TRUE(server("s1").members.empty());
  EXPECT_GT(table().damaged_pages(), 0);
  EXPECT_EQ(decode_head(etcd.keys[head_key]).value().level, kLevels.oldest);
}

using StoreOfFirstRelease = MixedStage;

TEST_F(StoreOfFirstRelease, IsLeftAloneWhileItsProgramsStillDial) {
  for (const auto& [key, value] : read_values("stored", 1)) etcd.keys[key] = value;
  const auto before = etcd.keys;
  FakeProcess& process = add_directory_with(kLevels);
  for (int second = 0; second < 20; ++second) {
    run_for(1s);
    handshakes.outdated_caller = now;
  }
  EXPECT_EQ(etcd.keys, before);
  EXPECT_THAT(process.network.lines(), testing::ElementsAre(HasSubstr("too old")));
  run_until([&] { return process.directory.leads(); }, 5s);
}

constexpr const char* kAdviceAtLevelTwo =
    "'pagepool upgrade' with release 0.3.0 and then with release 0.5.0 and then with release 0.6.0 first";

/// Store version 2 was written at level 2.
class StoreAtLevelTwo : public MixedStage {
 protected:
  void SetUp() override {
    for (const auto& [key, value] : read_values("stored", 2)) etcd.keys[key] = value;
    ASSERT_EQ(decode_head(etcd.keys[head_key]).value_or(Head{}).level, 2);
  }

  void dial_for(Duration time, FakeProcess& process, Role role, Levels levels) {
    handshakes.caller = levels;
    for (const Instant end = now + time; now < end; run_for(1s)) std::ignore = process.connect(role, now);
  }

  const std::string head_key = StoreKeys(PoolId{1}).head();
};

TEST_F(StoreAtLevelTwo, IsLeftAloneWhileServersThatAlsoHaveLevelThreeStillDial) {
  const auto before = etcd.keys;
  FakeProcess& process = add_directory_with(kLevels);
  dial_for(20s, process, Role::kServer, {2, 3});
  EXPECT_EQ(etcd.keys, before);
  EXPECT_THAT(process.network.lines(), testing::ElementsAre(HasSubstr(kAdviceAtLevelTwo)));
}

TEST_F(StoreAtLevelTwo, IsLeftToItsLeader) {
  FakeProcess& old = add_directory_with({2, 3});
  run_until([&] { return old.directory.leads(); });
  FakeProcess& process = add_directory_with(kLevels);
  run_for(20s);
  EXPECT_TRUE(old.directory.leads());
  EXPECT_EQ(decode_head(etcd.keys[head_key]).value_or(Head{}).level, 2);
  EXPECT_THAT(process.network.lines(), testing::Contains(HasSubstr(kAdviceAtLevelTwo)));
}

TEST_F(StoreAtLevelTwo, OpensOnceOnlyNewServersAndOldClientsDial) {
  FakeProcess& process = add_directory_with(kLevels);
  for (int round = 0; round < 10; ++round) {
    dial_for(1s, process, Role::kServer, kLevels);
    dial_for(1s, process, Role::kClient, {2, 3});
  }
  ASSERT_TRUE(process.directory.leads());
  EXPECT_EQ(status()["format"]["level"], kLevels.oldest);
  EXPECT_THAT(table().settings().values, testing::Contains(SettingValue{"require_zones", 0}));
}

/// Its one client has never told its job.
class OpenedAtLevelTwo : public StoreAtLevelTwo {
 protected:
  void SetUp() override {
    StoreAtLevelTwo::SetUp();
    settings.host_retirement = 1h;
    add_directory_with(kLevels);
    run_until([&] { return find_leader() != nullptr; });
    ASSERT_EQ(table().clients().size(), 1);
  }

  Json members_of(const char* job) {
    return admin({{"command", "fence"}, {"job", job}, {"dry_run", true}})["hosts"];
  }
};

TEST_F(OpenedAtLevelTwo, AClientMayBeInAnyJobUntilItTellsItsOwn) {
  EXPECT_EQ(members_of("17"), 1);
  const ClientRecord client = table().clients().begin()->second;
  deliver(leader().directory, leader().connect(Role::kClient, now),
          Enrol{.name = client.name, .nonce = client.nonce, .client = client.id, .job = "18"}, now);
  run_for(1s);
  EXPECT_EQ(members_of("17"), 0);
  EXPECT_EQ(members_of("18"), 1);
}

TEST_F(OpenedAtLevelTwo, AClientFromBeforeTicketsKeepsItsNonce) {
  const ClientRecord early = table().clients().begin()->second;
  const auto enrol = [&](const Enrol& message) {
    return ask<Enrolled>(leader().connect(Role::kClient, now), message);
  };
  EXPECT_EQ(enrol({.name = early.name, .nonce = early.nonce, .client = early.id}).ticket, 0);
  const Enrolled late = enrol({.name = "late", .nonce = early.nonce + 1});
  EXPECT_NE(late.ticket, 0);
  add_server("new");
  run_for(1s);
  const View view = ask<View>(leader().connect(Role::kServer, now), shard("new").join);
  EXPECT_THAT(view.enrolled, testing::ElementsAre(testing::FieldsAre(early.id, early.nonce)));
  EXPECT_THAT(enrolled_by(view), testing::ElementsAre(early.id, late.client));
  EXPECT_TRUE(std::ranges::any_of(view.ranges.keys, [&](const KeyOfTickets& some) {
    return some.ids.contains(raw(late.client)) && ticket_of(late.client, some.key) == late.ticket;
  }));
}

TEST(AdviceToAnOldPool, NamesEachReleaseThatItMustPassThrough) {
  EXPECT_THAT(why_not_at(1, kLevels), testing::EndsWith("or stop it all"));
  EXPECT_THAT(why_not_at(2, kLevels), testing::EndsWith(kAdviceAtLevelTwo));
  for (const uint32_t level : {3U, 4U})
    EXPECT_THAT(why_not_at(level, kLevels),
                testing::EndsWith("'pagepool upgrade' with release 0.5.0 and then with release 0.6.0 first"));
  EXPECT_THAT(why_not_at(5, kLevels), testing::EndsWith("'pagepool upgrade' with release 0.6.0 first"));
}

TEST(StoredValues, AreStillWrittenAsTheProgramOfThisVersionReadsThem) {
  const auto values = read_values("every_field", kFormatVersion);
  const LogEntry entry = entry_of_every_change();
  std::string changes;
  for (const Change& change : entry.changes) changes += encode_change(change);
  EXPECT_EQ(encode_entry(entry.after, changes), values.at("entry"));
  EXPECT_EQ(encode_head(head_of_every_field()), values.at("head"));
}

TEST(StoredValues, WithAnUnknownChangeOrFieldAreRefusedWhole) {
  // Field 2 is a change: one of alternative 1000, and then a Pin with a field 15.
  for (const std::string_view unknown :
       {std::string_view("\x12\x03\xc2\x3e\x00", 5), {"\x12\x04\x62\x02\x78\x01"}}) {
    const KeyValue stored{"key", encode_entry({1, 1}, encode_change(Pin{1, true}).append(unknown))};
    EXPECT_FALSE(decode_entry(stored.value));
    EXPECT_THAT(why_unreadable(stored), HasSubstr("does not know: upgrade it"));
  }
  EXPECT_TRUE(decode_entry(encode_entry({1, 1}, "\x12\x04\x62\x02\x08\x01")));
}

}  // namespace
}  // namespace pagepool
