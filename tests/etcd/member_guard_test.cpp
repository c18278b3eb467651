#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>

#include "runtime/links/sockets.h"
#include "service/etcd/disk_check.h"
#include "service/etcd/log_end.h"
#include "service/etcd/member_process.h"
#include "tests/etcd/etcd_trio.h"

namespace pagepool {
namespace {

using testing::HasSubstr;

class MemberGuard : public EtcdTrio {
 protected:
  /// Leaves all three down. Only members 0 and 1 have seen "new", and member 1's saved disk has not.
  void commit_behind_the_back_of_member_2() {
    put("key", "old");
    ASSERT_TRUE(all_serve());
    save_disk(1);
    kill(2);
    put("key", "new");
    kill(0);
    kill(1);
  }

  void expect_the_commit_to_survive() {
    start(1);
    start(2);
    ASSERT_TRUE(says(1, "waiting for d0") && says(2, "waiting for d0"));
    EXPECT_EQ(client().read({{"a", "z"}}).outcome, StoreOutcome::kUnknown);
    start(0);
    ASSERT_TRUE(all_serve());
    EXPECT_EQ(get("key"), "new");
    kill(0);
    EXPECT_EQ(get("key"), "new");
  }

  void overwrite(size_t member, const std::string& file, std::streamoff offset, size_t size) const {
    std::fstream stream(voter(member) / file, std::ios::in | std::ios::out);
    ASSERT_TRUE(stream.seekp(offset) << std::string(size, 'x'));
  }

  [[nodiscard]] std::filesystem::path voter(size_t member) const { return MemberFolders(disk(member)).voter; }
};

TEST_F(MemberGuard, AnOldDiskAndALaggingMemberCannotOutvoteTheLeader) {
  commit_behind_the_back_of_member_2();
  restore_disk(1);
  expect_the_commit_to_survive();
}

TEST_F(MemberGuard, KeepsTheShellsSettingsFromEtcd) {
  kill(2);
  Words words{"env", "ETCD_NAME=other", "ETCD_CONFIG_FILE=" + (folder() / "missing").string()};
  std::ranges::copy(start_command(2), std::back_inserter(words));
  const Child member(words);
  EXPECT_TRUE(all_serve()) << member.err();
}

TEST_F(MemberGuard, DoesNotTakeItsOwnDiskForAnothers) {
  kill(0);
  Config config = load_config(folder() / "pool.toml");
  config.directories[1].etcd_client = {kLoopback, config.directories[0].etcd_client.port};
  write_text(folder() / "pool.toml", format_config(config));
  start(0);
  EXPECT_TRUE(says(0, "d1's etcd_client leads to another member"));
}

TEST_F(MemberGuard, AnEmptyDiskAndALaggingMemberCannotOutvoteTheLeader) {
  commit_behind_the_back_of_member_2();
  remove_all(disk(1));
  expect_the_commit_to_survive();
}

// Shows that the two tests above set a real trap.
TEST_F(MemberGuard, WithoutTheGuardAnOldDiskLosesTheCommit) {
  commit_behind_the_back_of_member_2();
  restore_disk(1);
  const auto unguarded = [this](size_t member) {
    return Child(voter_command(cluster(), cluster().members.at(member)));
  };
  const Child old = unguarded(1);
  const Child lagging = unguarded(2);
  EXPECT_EQ(get("key"), "old");
}

TEST_F(MemberGuard, ADamagedDatabaseBesideTheNewestLogDoesNotStopAColdStart) {
  commit_behind_the_back_of_member_2();
  overwrite(1, "member/snap/db", 0, 8192);
  expect_the_commit_to_survive();
  EXPECT_TRUE(says(1, "etcd cannot start from"));
}

TEST_F(MemberGuard, ADatabaseThatBreaksOnlyWhenTheLogIsAppliedIsDamaged) {
  // etcd applies the entry that sets the cluster's version at every start, once its log shows it as
  // committed.
  ASSERT_TRUE(
      eventually([&] { return gateway(0).get("/version").value().at("etcdcluster") != "not_decided"; }));
  for (const char* value : {"first", "second"}) put("key", value);
  ASSERT_TRUE(all_serve());
  // A clean stop writes the database, and closes the peer port after that.
  signal(0, SIGTERM);
  ASSERT_TRUE(eventually([&] { return !is_listening({kLoopback, cluster().members[0].etcd_peer.port}); }));
  kill(0);
  EXPECT_FALSE(is_disk_damaged(cluster(), cluster().members[0]));
  // In bbolt, a bucket's only key follows its 16-byte entry, whose second word says where the key is.
  const std::string database = file_contents(voter(0) / "member/snap/db");
  for (size_t at = 0; (at = database.find("clusterVersion", at + 1)) != std::string::npos;) {
    overwrite(0, "member/snap/db", static_cast<std::streamoff>(at - 12), 4);
  }
  EXPECT_TRUE(is_disk_damaged(cluster(), cluster().members[0]));
}

TEST_F(MemberGuard, ADamagedEndOfTheNewestLogDoesNotStopAColdStart) {
  commit_behind_the_back_of_member_2();
  const std::string segment = "member/wal/0000000000000000-0000000000000000.wal";
  const size_t end = file_contents(voter(1) / segment).find_last_not_of('\0');
  overwrite(1, segment, static_cast<std::streamoff>(end), 64);
  expect_the_commit_to_survive();
}

TEST_F(MemberGuard, ADiskIsDamagedIfEtcdHangsOnIt) {
  kill(0);
  const std::string path = std::getenv("PATH");  // NOLINT(concurrency-mt-unsafe)
  // An etcd that does `misdeed` on any folder that has a log.
  const auto is_damaged_if = [&](const std::string& misdeed) {
    write_text(folder() / "etcd",
               fmt::format("#!/bin/sh\nPATH='{}'\nif [ -d '{}' ]; then {}; fi\nexec etcd \"$@\"\n", path,
                           (MemberFolders(MemberFolders(disk(0)).trial).voter).string(), misdeed));
    permissions(folder() / "etcd", std::filesystem::perms::owner_all);
    setenv("PATH", (folder().string() + ":" + path).c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
    const bool damaged = is_disk_damaged(cluster(), cluster().members[0], 3s);
    setenv("PATH", path.c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
    return damaged;
  };
  EXPECT_FALSE(is_damaged_if("true"));
  EXPECT_TRUE(is_damaged_if("exec sleep 100"));
}

TEST_F(MemberGuard, ADamagedDiskIsNotOutvotedByTwoThatLackItsCommits) {
  save_disk(0);
  kill(2);
  for (const char* value : {"first", "second", "third"}) put("key", value);
  kill(0);
  kill(1);
  restore_disk(0);
  overwrite(1, "member/snap/db", 0, 8192);
  for (size_t member = 0; member < 3; ++member) start(member);
  for (size_t member = 0; member < 3; ++member) EXPECT_TRUE(says(member, "only the damaged disk of d1"));
}

TEST_F(MemberGuard, AGoodDiskIsNotBlamedForAnEtcdThatCannotRun) {
  commit_behind_the_back_of_member_2();
  restore_disk(1);
  write_text(folder() / "etcd", "#!/bin/sh\nexit 1\n");
  permissions(folder() / "etcd", std::filesystem::perms::owner_all);
  Words words{"sh", "-c", R"(PATH="$0:$PATH" exec "$@")", folder()};
  std::ranges::copy(start_command(0), std::back_inserter(words));
  {
    const Child member(words);
    ASSERT_TRUE(eventually([&] { return member.err().find("waiting for d1") != std::string::npos; }));
    EXPECT_THAT(member.err(), testing::Not(HasSubstr("cannot start from")));
  }
  expect_the_commit_to_survive();
}

TEST_F(MemberGuard, AnOldDiskDoesNotJoinALaggingMemberThatStillRuns) {
  put("key", "old");
  save_disk(1);
  signal(2, SIGSTOP);
  // More than a paused member's socket buffers hold.
  for (int i = 0; i < 12; ++i) put("padding", std::string(1 << 20, 'x'));
  put("key", "new");
  kill(0);
  kill(1);
  restore_disk(1);
  signal(2, SIGCONT);
  start(1);
  ASSERT_TRUE(says(1, "waiting for d0"));
  start(0);
  ASSERT_TRUE(says(1, "rejoining as a learner") && all_serve());
  EXPECT_EQ(get("key"), "new");
}

TEST_F(MemberGuard, EachMemberInTurnComesBackFromAWipedDisk) {
  for (size_t member = 0; member < 3; ++member) {
    kill(member);
    remove_all(disk(member));
    put(name(member), "written while away");
    start(member);
    ASSERT_TRUE(all_serve());
  }
  EXPECT_EQ(read({{"d0", "d3"}, 3}).found.size(), 3);
}

TEST_F(MemberGuard, AllThreeComeBackFromBeingKilledAtAnyPointOfARejoin) {
  for (size_t round = 0; round < 6; ++round) {
    put("round", std::to_string(round));
    kill(round % 3);
    start(round % 3);
    ASSERT_TRUE(says(round % 3, "rejoining"));
    std::this_thread::sleep_for(round * round * 4ms);
    for (size_t member = 0; member < 3; ++member) kill(member);
    for (size_t member = 0; member < 3; ++member) start(member);
    ASSERT_TRUE(all_serve());
    ASSERT_EQ(get("round"), std::to_string(round));
  }
}

TEST_F(MemberGuard, AMemberThatIsKilledWithAChildHasBothPortsFreeForItsNextStart) {
  const Address peer{kLoopback, cluster().members[0].etcd_peer.port};
  for (size_t member = 0; member < 3; ++member) kill(member);
  for (int round = 0; round < 10; ++round) {
    start(0);
    ASSERT_TRUE(says(0, "checking this disk"));
    // The etcd that does so is the guard's child, and dies only after it. A slow test may miss its short
    // life.
    std::ignore = eventually([&] { return is_listening(peer); }, 2s);
    kill(0);
    ASSERT_NO_THROW(std::ignore = listen_on(peer));
  }
}

TEST_F(MemberGuard, AllThreeComeBackFromBeingKilledRightAfterAPromotion) {
  put("key", "kept");
  kill(2);
  put("key", "written while away");
  start(2);
  ASSERT_TRUE(says(2, "starting etcd"));
  for (size_t member = 0; member < 3; ++member) kill(member);
  for (size_t member = 0; member < 3; ++member) start(member);
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get("key"), "written while away");
}

TEST_F(MemberGuard, AfterTwoDisksAreLostOnlyAnOperatorRestartsTheCluster) {
  put("key", "kept");
  put("other", "etcd keeps only the entries that this disk knows to be committed, so this one may go");
  ASSERT_TRUE(all_serve());
  for (size_t member = 0; member < 3; ++member) kill(member);
  remove_all(disk(0));
  remove_all(disk(1));
  for (size_t member = 0; member < 3; ++member) start(member);
  ASSERT_TRUE(says(2, "most members have lost their disks"));
  kill(2);
  start(2, {"--alone"});
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get("key"), "kept");
}

TEST_F(MemberGuard, AloneIsRefusedWhileOthersRun) {
  kill(0);
  start(0, {"--alone"});
  EXPECT_TRUE(says(0, "d1 is running"));
}

TEST_F(MemberGuard, StartingARunningMemberAgainLeavesItAlone) {
  const Finished second = Child(start_command(0)).wait();
  EXPECT_EQ(second.code, 2);
  EXPECT_THAT(second.err, HasSubstr("in use"));
  EXPECT_TRUE(all_serve());
}

TEST_F(MemberGuard, ALogEndsWhereEtcdSaysAndBeforeATornEntry) {
  put("key", "the last value");
  ASSERT_TRUE(all_serve());
  const auto status = gateway(0).post("/v3/maintenance/status", nlohmann::json::object()).value();
  kill(0);
  const LogEnd end = read_stored_log(voter(0)).end;
  EXPECT_EQ(std::to_string(end.term), status.at("raftTerm"));
  EXPECT_EQ(std::to_string(end.index), status.at("raftIndex"));

  const auto segment = voter(0) / "member/wal/0000000000000000-0000000000000000.wal";
  const auto torn = static_cast<std::streamoff>(file_contents(segment).find("the last value"));
  std::fstream(segment, std::ios::in | std::ios::out).seekp(torn).put('\0');
  EXPECT_LT(read_stored_log(voter(0)).end.index, end.index);
}

TEST_F(MemberGuard, OldRevisionsAreCompactedAway) {
  put("key", "first");
  put("key", "second");
  EXPECT_TRUE(eventually([this] {
    EtcdGateway member = gateway(0);
    return !member.post("/v3/kv/range", {{"key", to_base64("key")}, {"revision", 2}}) &&
           member.problem().find("compacted") != std::string::npos;
  }));
}

}  // namespace
}  // namespace pagepool
