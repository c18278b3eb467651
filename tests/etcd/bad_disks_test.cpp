// Disks that etcd starts from without complaint, and that would still spoil the others.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <deque>
#include <fstream>

#include "directory/log/format.h"
#include "runtime/links/sockets.h"
#include "runtime/system.h"
#include "service/etcd/alarms.h"
#include "service/etcd/damaged_leader.h"
#include "tests/etcd/etcd_trio.h"

namespace pagepool {
namespace {

constexpr const char* kKey = "pagepool/key";

class BadDisks : public EtcdTrio {
 protected:
  /// Leaves all three down. Member 2 has the oldest log, and in member 0's database "sound" has become
  /// "round".
  void flip_a_bit_on_member_0() {
    put(kKey, "sound value");
    ASSERT_TRUE(all_serve());
    kill(2);
    put("other", "written while member 2 is away");
    ASSERT_TRUE(eventually([&] { return gateway(0).has_quorum(); }));
    // A clean stop writes the database, and closes the peer port after that.
    signal(0, SIGTERM);
    ASSERT_TRUE(eventually([&] { return !is_listening({kLoopback, cluster().members[0].etcd_peer.port}); }));
    kill(0);
    kill(1);
    flip_in_database(0);
  }

  void flip_in_database(size_t member) const {
    std::string database = file_contents(voter(member) / "member/snap/db");
    ASSERT_NE(database.find("sound value"), std::string::npos);
    for (size_t at = 0; (at = database.find("sound value")) != std::string::npos;) database[at] ^= 1;
    write_text(voter(member) / "member/snap/db", database);
  }

  void start_all() {
    for (size_t member = 0; member < 3; ++member) start(member);
  }

  void kill_all() {
    for (size_t member = 0; member < 3; ++member) kill(member);
  }

  [[nodiscard]] bool comes_to_differ(size_t member, bool differs) const {
    return eventually([&] {
      const MemberHealth health = health_of(cluster(), cluster().members.at(member), all_pool_keys());
      return health.in_quorum && (differs ? !health.differs_from.empty() : health.is_seconded);
    });
  }
};

TEST_F(BadDisks, AMemberThatDiffersIsNotBelievedAndFailsItsHealthCheck) {
  flip_a_bit_on_member_0();
  std::deque<Child> unguarded;
  for (size_t member = 0; member < 3; ++member) unguarded.emplace_back(unguarded_command(member));
  ASSERT_TRUE(all_serve());
  // A new client asks member 0 first.
  EXPECT_EQ(EtcdClient(cluster()).read({all_pool_keys()}).outcome, StoreOutcome::kUnknown);
  EXPECT_EQ(get(kKey), "sound value");
  EXPECT_TRUE(comes_to_differ(0, true));
  EXPECT_TRUE(comes_to_differ(1, false));
  EXPECT_EQ(EtcdClient(cluster()).commit({kKey, "round value", {{kKey, "on one disk only"}}}).outcome,
            StoreOutcome::kUnknown);
  EXPECT_EQ(get(kKey), "sound value");
}

TEST_F(BadDisks, AMemberThatHasStoppedApplyingCommitsIsNotBelieved) {
  flip_a_bit_on_member_0();
  std::deque<Child> unguarded;
  for (size_t member = 0; member < 3; ++member) unguarded.emplace_back(unguarded_command(member));
  ASSERT_TRUE(all_serve());
  commit({kKey, "sound value", {{"pagepool/later", "on two disks"}}});
  ASSERT_EQ(get("pagepool/later"), "on two disks");
  EXPECT_EQ(EtcdClient(cluster()).read({{"pagepool/later", "pagepool/later!"}}).outcome,
            StoreOutcome::kUnknown);
}

TEST_F(BadDisks, TheThirdKeepsItsDiskWhileTwoDifferAndARestartCuresTheDamagedOne) {
  flip_a_bit_on_member_0();
  start_all();
  ASSERT_TRUE(says(2, "differ: starting from this disk"));
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get(kKey), "sound value");
  kill(0);
  start(0);
  ASSERT_TRUE(says(0, "rejoining as a learner"));
  EXPECT_TRUE(comes_to_differ(0, false));
}

TEST_F(BadDisks, OneWithALaterTableThanTheQuorumsIsKeptAndCanStartTheClusterAnew) {
  const std::string key = StoreKeys(cluster().pool).head();
  const std::string later = encode_head({.commits = 2});
  put(key, later);
  ASSERT_TRUE(all_serve());
  signal(2, SIGTERM);  // A clean stop writes the database.
  process(2).wait();
  put(key, encode_head({.commits = 1}));
  start(2);
  ASSERT_TRUE(says(2, "has a later table"));
  kill_all();
  start(2, {"--alone"});
  ASSERT_TRUE(eventually([&] { return gateway(2).has_quorum(); }));
  start(0);
  start(1);
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get(key), later);
}

TEST_F(BadDisks, AComparisonReachesTheLastOfManyKeys) {
  for (int commits = 0; commits < 25; ++commits) {
    StoreTransaction many{"never"};
    for (int key = 0; key < 100; ++key)
      many.puts.push_back({fmt::format("pagepool/a/{}/{}", commits, key), "v"});
    commit(many);
  }
  flip_a_bit_on_member_0();
  std::deque<Child> unguarded;
  for (size_t member = 0; member < 3; ++member) unguarded.emplace_back(unguarded_command(member));
  EXPECT_TRUE(comes_to_differ(0, true));
  EXPECT_TRUE(comes_to_differ(1, false));
}

TEST_F(BadDisks, AComparisonThatGetsNoAnswerIsNoAgreement) {
  EtcdCluster cut_off = cluster();
  cut_off.members[1].etcd_client.port = cut_off.members[2].etcd_client.port = spare_port();
  MemberHealth health;
  ASSERT_TRUE(eventually(
      [&] { return (health = health_of(cut_off, cut_off.members[0], all_pool_keys())).in_quorum; }));
  EXPECT_FALSE(health.is_seconded);
}

class FarBehind : public BadDisks {
 protected:
  /// Starts members 0 and 1. Each then lacks the log from before its last few entries.
  void start_the_others() {
    for (const size_t member : {0, 1}) {
      Words command = unguarded_command(member);
      command.insert(command.end(), {"--snapshot-count=2", "--backend-batch-interval=10ms"});
      others_.emplace_back(command);
    }
    ASSERT_TRUE(eventually([&] { return gateway(0).has_quorum() && gateway(1).has_quorum(); }));
  }

  void SetUp() override {
    take_member_2_away();
    kill(0);
    kill(1);
    start_the_others();
    put(head_, sound_);
    for (int count = 0; count < 10; ++count) put("other", "written while member 2 is away");
    ASSERT_TRUE(eventually([&] { return gateway(0).has_quorum() && gateway(1).has_quorum(); }));
    for (const size_t member : {0, 1}) {
      ASSERT_TRUE(eventually([&] {
        return file_contents(voter(member) / "member/snap/db").find("written while") != std::string::npos;
      }));
    }
    others_.clear();
    kill(0);
    kill(1);
  }

  virtual void take_member_2_away() { kill(2); }

  /// As it has it, whatever the others have.
  [[nodiscard]] std::string head_at(size_t member) const {
    const auto reply =
        gateway(member).post("/v3/kv/range", {{"key", to_base64(head_)}, {"serializable", true}});
    return reply && reply->contains("kvs") ? from_base64(reply->at("kvs").at(0).at("value")) : "";
  }

  [[nodiscard]] bool member_0_takes_the_lead() const {
    const auto status = gateway(0).post("/v3/maintenance/status", nlohmann::json::object());
    if (!status) return false;
    const nlohmann::json& id = status->at("header").at("member_id");
    std::ignore = gateway(1).post("/v3/maintenance/transfer-leadership", {{"targetID", id}});
    return status->value("leader", "") == id;
  }

  /// Of each copy of `text`, in place.
  void flip_while_member_0_runs(const std::string& text) const {
    const auto file = voter(0) / "member/snap/db";
    others_.front().signal(SIGSTOP);
    const std::string database = file_contents(file);
    for (size_t at = 0; (at = database.find(text, at + 1)) != std::string::npos;)
      std::fstream(file).seekp(static_cast<std::streamoff>(at)).put(static_cast<char>(text[0] ^ 1));
    others_.front().signal(SIGCONT);
  }

  void catch_up_while_member_0_leads() {
    start_the_others();
    ASSERT_TRUE(eventually([&] { return member_0_takes_the_lead(); }));
    start(2);
    ASSERT_TRUE(all_serve());
  }

  const PoolId pool_ = cluster().pool;
  const std::string head_ = StoreKeys(pool_).head();
  const std::string sound_ = encode_head({.leader = "sound value"});
  std::deque<Child> others_;
};

TEST_F(FarBehind, AMemberIsNotSentADamagedDatabase) {
  flip_in_database(0);
  catch_up_while_member_0_leads();
  EXPECT_EQ(get(head_), sound_);
  EXPECT_TRUE(comes_to_differ(0, true));
}

TEST_F(FarBehind, AMemberKeepsItsDiskThoughTwoAgreeOnTheDamage) {
  flip_in_database(0);
  flip_in_database(1);
  start_the_others();
  start(2);
  ASSERT_TRUE(says(2, "is damaged): starting from this disk"));
  ASSERT_TRUE(says(2, "refusing the leader's database"));
  EXPECT_FALSE(exists(MemberFolders(disk(2)).used));
}

// Member 1 serves no client until member 2 has taken its database.
TEST_F(FarBehind, ADiskWhoseTableDoesNotLoadIsLeftOutOfAColdStart) {
  flip_in_database(0);
  start_all();
  ASSERT_TRUE(says(0, "the pool's table does not load"));
  ASSERT_TRUE(all_serve());
  for (size_t member = 0; member < 3; ++member) EXPECT_EQ(head_at(member), sound_) << member;
}

TEST_F(FarBehind, ATableOfALaterReleaseIsNotTakenForDamage) {
  start_the_others();
  put(head_, encode_head({.level = kLevels.newest + 1}));
  start(2);
  EXPECT_TRUE(says(2, "upgrade this program): waiting"));
}

class PausedFarBehind : public FarBehind {
 protected:
  void take_member_2_away() override {
    signal(2, SIGSTOP);
    ::kill(front_of(2), SIGSTOP);
  }

  void wake_member_2_while_only_member_0_runs() {
    start_the_others();
    others_.pop_back();
    // With no commit in its next term, it serves no linearizable read.
    ASSERT_TRUE(eventually([&] {
      const auto status = gateway(0).post("/v3/maintenance/status", nlohmann::json::object());
      return status && !status->contains("leader");
    }));
    ::kill(front_of(2), SIGCONT);
    signal(2, SIGCONT);
  }
};

TEST_F(PausedFarBehind, ASoundDatabaseIsTakenWithNoSecondOpinion) {
  wake_member_2_while_only_member_0_runs();
  ASSERT_TRUE(eventually([&] { return gateway(2).has_quorum(); }));
  EXPECT_EQ(head_at(2), sound_);
}

TEST_F(PausedFarBehind, ADamagedOneIsRefusedAndTheThirdThenStartsFromItsDisk) {
  flip_in_database(0);
  wake_member_2_while_only_member_0_runs();
  ASSERT_TRUE(eventually(
      [&] { return process(2).err().find("refusing") != std::string::npos || !head_at(2).empty(); }));
  ASSERT_EQ(head_at(2), "");
  kill(1);
  start(1);
  ASSERT_TRUE(says(1, "the data of d0 is damaged: starting from this disk"));
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(head_at(2), sound_);
  EXPECT_EQ(get(head_), sound_);
  EXPECT_TRUE(comes_to_differ(0, true));
}

TEST_F(FarBehind, ALeaderIsDeposedForAKeyThatFlipsWhileItRuns) {
  start_the_others();
  const std::string key = StoreKeys(pool_).log(0);
  put(key, encode_entry({}, ""));
  EXPECT_TRUE(eventually([&] {
    if (!member_0_takes_the_lead()) return false;
    flip_while_member_0_runs(key.substr(key.find("log/")));
    return depose_damaged_leader(cluster(), cluster().members[2]) == LeaderVerdict::kDeposed;
  }));
}

TEST_F(BadDisks, ALongerLogOfADiscardedPoolCountsAsEmpty) {
  for (int election = 0; election < 3; ++election) {
    const size_t deposed = leader();
    signal(deposed, SIGSTOP);
    for (int i = 0; i < 20; ++i) put(kKey, "of the discarded pool");
    signal(deposed, SIGCONT);
    ASSERT_TRUE(all_serve());
  }
  save_disk(2);
  kill_all();
  for (size_t member = 0; member < 3; ++member) remove_all(disk(member));
  start_all();
  put(kKey, "of the new pool");
  ASSERT_TRUE(all_serve());
  kill_all();
  restore_disk(2);
  start_all();
  ASSERT_TRUE(says(2, "rejoining as a learner"));
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get(kKey), "of the new pool");
}

TEST_F(BadDisks, ACopyOfAnotherMembersDiskCountsAsDamaged) {
  kill(2);
  put(kKey, "kept");
  kill(0);
  kill(1);
  remove_all(voter(0));
  copy(voter(1), voter(0), std::filesystem::copy_options::recursive);
  start_all();
  ASSERT_TRUE(says(0, "this disk is a copy of d1's"));
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get(kKey), "kept");
}

// Root may have tried it, and the member's unit could not open root's files.
TEST_F(BadDisks, AloneOnAnEmptyDiskIsRefusedAndLeavesNoFile) {
  kill(0);
  remove_all(disk(0));
  start(0, {"--alone"});
  EXPECT_THAT(process(0).wait().err, testing::HasSubstr("there is no etcd log"));
  EXPECT_FALSE(exists(disk(0)));
}

TEST_F(BadDisks, AMemberWhoseRemovalWasCommittedGivesUpItsDiskWithNoQuorum) {
  put(kKey, "kept");
  const auto status = gateway(2).post("/v3/maintenance/status", nlohmann::json::object()).value();
  kill(2);
  const nlohmann::json removal{{"ID", status.at("header").at("member_id")}};
  ASSERT_TRUE(eventually([&] {
    std::ignore = gateway(0).post("/v3/cluster/member/remove", removal);
    const auto list = gateway(0).post("/v3/cluster/member/list", nlohmann::json::object());
    return list && list->at("members").size() == 2;
  }));
  kill(1);
  start(2);
  ASSERT_TRUE(says(2, "the others have removed this member"));
  start(1);
  ASSERT_TRUE(all_serve());
  EXPECT_EQ(get(kKey), "kept");
}

TEST_F(BadDisks, ALearnerThatDiedDoesNotKeepARestartedMemberOut) {
  const nlohmann::json learner{{"peerURLs", {url_of({kLoopback, spare_port()})}}, {"isLearner", true}};
  ASSERT_TRUE(eventually([&] {
    std::ignore = gateway(0).post("/v3/cluster/member/add", learner);
    const auto list = gateway(0).post("/v3/cluster/member/list", nlohmann::json::object());
    return list && list->at("members").size() == 4;
  }));
  kill(2);
  start(2);
  EXPECT_TRUE(all_serve());
}

}  // namespace
}  // namespace pagepool
