#include <fmt/core.h>
#include <gmock/gmock.h>

#include <deque>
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

  /// The command for a member with an etcd that prints `version` when asked, and otherwise does `action`.
  [[nodiscard]] Words with_etcd(size_t member, const std::string& version, const std::string& action) const {
    write_text(folder() / "etcd",
               fmt::format("#!/bin/sh\n[ \"$1\" = --version ] && exec echo 'etcd Version: {}'\n{}\n", version,
                           action),
               0700);
    return with_etcd_in(folder(), member);
  }

  [[nodiscard]] nlohmann::json listed_members() const {
    return gateway(0).post("/v3/cluster/member/list", nlohmann::json::object()).value().at("members");
  }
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
  const Child old(unguarded_command(1));
  const Child lagging(unguarded_command(2));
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
  {
    const Child member(with_etcd(0, "3.5.16", "exit 1"));
    ASSERT_TRUE(eventually([&] { return member.err().find("waiting for d1") != std::string::npos; }));
    EXPECT_THAT(member.err(), testing::Not(HasSubstr("cannot start from")));
  }
  expect_the_commit_to_survive();
}

TEST_F(MemberGuard, AMemberKeepsItsIdentityAndDiskIfEtcdWouldNotStart) {
  put("key", "kept");
  const nlohmann::json members = listed_members();
  kill(2);
  const LogEnd end = read_stored_log(voter(2)).end;
  for (const auto& [version, message] :
       std::map<std::string, std::string>{{"3.5.16", "does not start even on an empty folder"},
                                          {"3.5.2", "etcd 3.5.2 is not supported"},
                                          {"3.5.5", "etcd 3.5.5 is not supported"},
                                          {"3.4.21", "etcd 3.4.21 is not supported"},
                                          {"3.3.25", "etcd 3.3.25 is not supported"},
                                          {"3.6.5", "etcd 3.6.5 is not supported"},
                                          {"3.7.0-rc.1", "etcd 3.7.0-rc.1 is not supported"},
                                          {"4.4.0", "etcd 4.4.0 is not supported"}}) {
    const Finished refused = Child(with_etcd(2, version, "echo flag not defined >&2; exit 2")).wait();
    EXPECT_EQ(refused.code, 2);
    EXPECT_THAT(refused.err, HasSubstr(message));
  }
  EXPECT_EQ(listed_members(), members);
  EXPECT_EQ(read_stored_log(voter(2)).end, end);
}

TEST_F(MemberGuard, AMemberKeepsItsIdentityIfEtcdsGatewayWouldNotWork) {
  const nlohmann::json members = listed_members();
  kill(2);
  const std::string without_gateway = fmt::format("PATH='{}' exec etcd \"$@\" --enable-grpc-gateway=false",
                                                  std::getenv("PATH"));  // NOLINT(concurrency-mt-unsafe)
  const Child member(with_etcd(2, "3.5.16", without_gateway));
  ASSERT_TRUE(eventually([&] { return member.err().find("serves no read") != std::string::npos; },
                         kLongestStart + 1min));
  EXPECT_EQ(listed_members(), members);
}

TEST_F(MemberGuard, MembersMoveToANewerSeriesOneAtATime) {
  const char* const newer = std::getenv("PAGEPOOL_NEWER_ETCD");  // NOLINT(concurrency-mt-unsafe)
  if (newer == nullptr) GTEST_SKIP() << "`make test-etcd` runs this";
  put("key", "kept");
  std::deque<Child> upgraded;
  for (size_t member = 0; member < 3; ++member) {
    kill(member);
    if (member == 2) {
      EXPECT_THAT(Child(start_command(member)).wait().err, HasSubstr("install 3.5 here too"));
      EXPECT_FALSE(read_stored_log(voter(member)).end.empty());
    }
    const Child& started = upgraded.emplace_back(with_etcd_in(newer, member));
    ASSERT_TRUE(all_serve()) << started.err();
  }
  EXPECT_TRUE(eventually([&] { return gateway(0).get("/version").value().at("etcdcluster") == "3.5.0"; }));
  EXPECT_EQ(get("key"), "kept");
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
  ASSERT_TRUE(all_serve());
  for (size_t member = 0; member < 3; ++member) kill(member);
  remove_all(disk(0));
  remove_all(disk(1));
  for (size_t member = 0; member < 3; ++member) start(member);
  ASSERT_TRUE(says(2, "most members have lost their disks"));
  kill(2);
  start(2, {"--alone"});
  ASSERT_TRUE(all_serve());
  // It was the last entry, so the disk did not yet say that it was committed.
  EXPECT_EQ(get("key"), "kept");
}

TEST_F(MemberGuard, RootLeavesOnlyFilesOfTheUserWhoOwnsTheDisk) {
  if (geteuid() != 0) GTEST_SKIP() << "it needs root";
  put("key", "kept");
  ASSERT_TRUE(all_serve());
  for (size_t member = 0; member < 3; ++member) kill(member);
  permissions(folder(), std::filesystem::perms::others_exec, std::filesystem::perm_options::add);
  ASSERT_EQ(Child({"chown", "-R", "65534:65534", disk(2)}).wait().code, 0);
  remove_all(disk(0));
  remove_all(disk(1));
  start(0);
  start(1);
  // The etcd under test may be in a folder that is closed to that user, who would then find another.
  ASSERT_EQ(Child({"sh", "-c", R"sh(install -m 755 "$(command -v etcd)" "$0")sh", folder()}).wait().code, 0);
  const TemporaryFolder roots_home;
  Words alone{"env", "-C", roots_home.path()};
  std::ranges::copy(with_etcd_in(folder(), 2), std::back_inserter(alone));
  alone.emplace_back("--alone");
  const Child member(alone);
  ASSERT_TRUE(all_serve()) << member.err();
  EXPECT_EQ(get("key"), "kept");
  EXPECT_EQ(Child({"find", disk(2), "!", "-uid", "65534"}).wait().out, "");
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
