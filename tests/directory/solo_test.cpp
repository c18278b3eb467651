#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class LoneServer : public Stage {
 protected:
  Placement run() { return all_runs().back().value; }
  /// It says nothing until the test has it speak.
  LinkId add_client(ClientId earlier = {}) {
    const LinkId link = leader().connect(Role::kClient, now);
    client = ask<Enrolled>(link, Enrol{"reader", 1, earlier}).client;
    return link;
  }
  bool heals() {
    run_for(10s);
    return run().condition == Condition::kServed;
  }

  ClientId client{};
};

/// s1 has gone on alone, with no other server to be its backup.
class Solo : public LoneServer {
 protected:
  void SetUp() override {
    start(2);
    create("r", 100);
    copying = false;
    set_state("s0", FakeShard::State::kPaused);
    run_until([&] { return run().lineage.solo; });
    run_for(1s);
  }

  void add_backup() {
    add_server("s2");
    run_until([&] { return run().incoming != kNoShard; });
    run_for(1s);
  }
};

TEST_F(Solo, EndsWithANewBackupSoThatAPauseAndACrashHeal) {
  add_client();
  add_backup();
  kill("s1");
  set_state("s0", FakeShard::State::kRunning);
  run_until([&] { return run().condition == Condition::kMerging; });
  copying = true;
  run_until([&] { return run().backup != kNoShard; });
}

TEST_F(Solo, StatusNamesTheServerThatAMergeWaitsFor) {
  add_client();
  kill("s1");
  set_state("s0", FakeShard::State::kRunning);
  run_until([&] { return run().condition == Condition::kMerging; });
  run_for(1s);
  EXPECT_EQ(status()["pages_unavailable"], 100);
  EXPECT_EQ(status()["awaited_servers"], Json::array({"s1"}));
}

TEST_F(Solo, StatusCountsThePagesThatTheSurvivorWithholds) {
  EXPECT_EQ(status()["awaited_servers"], Json::array());
  Report report = shard("s1").report;
  report.withheld = {{region_of(all_runs().front().range.first), 7}};
  deliver(leader().directory, shard("s1").link, report, now);
  const Json told = Json::parse(leader().directory.status());
  EXPECT_EQ(told["pages_unavailable"], 7);
  EXPECT_EQ(told["unavailable_regions"], Json::array({"r"}));
  EXPECT_EQ(told["awaited_servers"], Json::array({"s0"}));
}

TEST_F(Solo, LastsUntilTheSurvivorHasHeardOfThatBackup) {
  shard("s1").follows_to = table().position().index;
  add_backup();
  EXPECT_TRUE(run().lineage.solo);
  kill_leader();
  run_for(1s);
  EXPECT_TRUE(run().lineage.solo);
  shard("s1").follows_to = UINT64_MAX;
  run_until([&] { return !run().lineage.solo; });
}

TEST_F(Solo, BeginsAgainWhileTheOnlyPlaceForABackupIsOutOfReach) {
  add_backup();
  const ShardId unreached = run().incoming;
  ASSERT_FALSE(run().lineage.solo);
  shard("s1").cannot_hear.insert("s2");
  run_until([&] { return run().incoming == kNoShard; }, 2s);
  EXPECT_TRUE(run().lineage.solo);
  EXPECT_TRUE(run().lineage.is_partial_backup(unreached));
  const Epoch dismissed = run().epoch;
  run_for(1min);
  EXPECT_EQ(run().epoch, dismissed);
  shard("s1").cannot_hear.clear();
  copying = true;
  run_until([&] { return run().backup != kNoShard; });
}

TEST_F(Solo, OnlyTheSurvivorAdoptsWritesAndOnlyOnce) {
  const auto adopt = [&](Epoch epoch, std::vector<uint64_t> writes) {
    const Adopt request{all_runs().back().range, epoch, std::move(writes)};
    deliver(leader().directory, shard("s1").link, request, now);
    run_for(100ms);
    return run().lineage.adopted_writes;
  };
  EXPECT_TRUE(adopt(Epoch{1}, {4}).empty());
  EXPECT_TRUE(adopt(run().epoch, {7, 4}).empty());
  const std::vector<uint64_t> writes{4, 7};
  EXPECT_EQ(adopt(run().epoch, writes), writes);
  EXPECT_EQ(adopt(run().epoch, {9}), writes);
  kill_leader();
  EXPECT_EQ(run().lineage.adopted_writes, writes);
}

/// Then it falls silent, and may be just cut off. s0 is back, and there is room for a merge.
class LostSoloSurvivor : public Solo {
 protected:
  LostSoloSurvivor() { settings.host_retirement = 1min; }

  void lose_it() {
    set_state("s1", FakeShard::State::kPaused);
    set_state("s0", FakeShard::State::kRunning);
    add_server("s2");
    copying = true;
    run_until([&] { return run().condition == Condition::kMerging; });
  }
  void follow(LinkId link, uint64_t index) {
    deliver(leader().directory, link, Presence{.followed = index}, now);
  }
  uint64_t eviction() { return table().totals().last_eviction; }
  void time_out() {
    run_until([&] { return table().timed_out().contains(client); }, 2min);
    run_for(1s);
  }
};

TEST_F(LostSoloSurvivor, IsDoneWithoutOnceEveryClientHasHeardOfItsEviction) {
  const LinkId link = add_client();
  lose_it();
  run_for(1s);
  follow(link, eviction() - 1);
  EXPECT_FALSE(heals());
  follow(link, eviction());
  EXPECT_TRUE(heals());
}

TEST_F(LostSoloSurvivor, OrHasLeft) {
  const LinkId link = add_client();
  lose_it();
  EXPECT_FALSE(heals());
  deliver(leader().directory, link, Leave{}, now);
  EXPECT_TRUE(heals());
}

TEST_F(LostSoloSurvivor, OrHadTimedOutWhileItStillListened) {
  add_client();
  time_out();
  lose_it();
  EXPECT_TRUE(heals());
}

TEST_F(LostSoloSurvivor, MayServeAClientThatTimesOutLaterUntilThatIsBack) {
  add_client();
  lose_it();
  time_out();
  kill_leader();
  EXPECT_FALSE(heals());
  follow(add_client(client), eviction());
  EXPECT_TRUE(heals());
}

TEST_F(LostSoloSurvivor, MayServeAClientThatIsFencedLaterUntilItIsDeclaredDead) {
  add_client();
  lose_it();
  admin({{"command", "fence"}, {"host", raw(client)}});
  kill_leader();
  EXPECT_FALSE(heals());
  EXPECT_EQ(status()["awaited_servers"], Json::array({"s1"}));
  ASSERT_EQ(admin({{"command", "declare_dead"}, {"server", "s1"}})["ok"], true);
  EXPECT_TRUE(heals());
}

/// s1 goes on beside s2, which has no room. A client is silent throughout, and so may be wherever s1 is.
class Witness : public LoneServer {
 protected:
  void SetUp() override {
    start(2);
    create("fills-s2", 1);
    create("r", 100);
    add_client();
    add_witness();
    set_state("s0", FakeShard::State::kPaused);
    run_until([&] { return run().backup == kNoShard; });
    ASSERT_EQ(run().lineage.witness, shard("s2").join.shard);
    run_for(1s);
  }

  void add_witness() {
    add_server("s2", {.capacity_pages = 1});
    run_for(1s);
  }
  void restart_witness() {
    kill("s2");
    run_until([&] { return run().lineage.solo; });
    add_witness();
    run_until([&] { return run().lineage.witness == shard("s2").join.shard; });
    run_for(1s);
  }
  void lose_survivor() {
    kill("s1");
    set_state("s0", FakeShard::State::kRunning);
    add_server("s3");
    run_until([&] { return run().condition == Condition::kMerging; });
  }
};

TEST_F(Witness, LetsAPauseAndACrashHealOnceItsGrantsHaveRunOut) {
  shard("s2").follows_to = table().position().index;
  lose_survivor();
  run_for(10s);
  EXPECT_EQ(run().condition, Condition::kMerging);
  EXPECT_TRUE(run().sources.empty());
  shard("s2").follows_to = UINT64_MAX;
  run_until([&] { return run().backup != kNoShard; }, 2s);
}

TEST_F(Witness, IsDismissedIfTheSurvivorCannotReachIt) {
  shard("s1").cannot_hear.insert("s2");
  run_until([&] { return run().lineage.witness == kNoShard; }, 200ms);
  lose_survivor();
  run_for(10s);
  EXPECT_EQ(run().condition, Condition::kMerging) << "the survivor may be reading under no grant";
}

TEST_F(Witness, GoesOnceTheSurvivorHasHeardOfANewBackup) {
  copying = false;
  shard("s1").follows_to = table().position().index;
  add_server("s3");
  run_until([&] { return run().incoming != kNoShard; });
  run_for(1s);
  EXPECT_NE(run().lineage.witness, kNoShard);
  shard("s1").follows_to = UINT64_MAX;
  run_until([&] { return run().lineage.witness == kNoShard; });
  EXPECT_FALSE(run().lineage.solo);
}

TEST_F(Witness, IsReplaced) {
  restart_witness();
  lose_survivor();
  EXPECT_TRUE(heals());
}

TEST_F(Witness, CountsForNothingIfTheSurvivorHasNotHeardOfIt) {
  shard("s1").follows_to = table().position().index;
  restart_witness();
  lose_survivor();
  EXPECT_FALSE(heals());
}

TEST_F(Witness, IsNotNamedAgainUntilTheSurvivorReachesIt) {
  shard("s1").cannot_hear.insert("s2");
  kill("s2");
  run_until([&] { return run().lineage.solo; });
  add_witness();
  const Epoch dismissed = run().epoch;
  run_for(10s);
  EXPECT_EQ(run().epoch, dismissed);
  shard("s1").cannot_hear.clear();
  run_until([&] { return !run().lineage.solo; }, 10min);
}

TEST_F(Witness, ThatIsToldToStopMayDoSoOnlyOnceTheSurvivorReadsWithoutIt) {
  // The drain is accepted only with the room of s3, which goes again before the survivor has heard of it.
  copying = false;
  shard("s1").follows_to = table().position().index;
  add_server("s3");
  run_for(100ms);
  ASSERT_EQ(admin({{"command", "drain"}, {"server", "s2"}, {"use_reserve", true}})["ok"], true);
  kill("s3");
  run_for(5s);
  shard("s1").follows_to = UINT64_MAX;
  ASSERT_EQ(ask<RegionReply>(leader().connect(Role::kOperator, now), drop_of("fills-s2")).status, Status::ok);
  ASSERT_EQ(run().lineage.witness, shard("s2").join.shard) << "for want of any other";
  shard("s2").stopping = Stopping::kForGood;
  shard("s1").follows_to = table().position().index;
  run_for(1s);
  EXPECT_EQ(status_of("s2")["state"], "draining");
  shard("s1").follows_to = UINT64_MAX;
  run_until([&] { return status_of("s2")["state"] == "drained"; });
  ASSERT_EQ(run().phase(), Phase::kAlone);
  EXPECT_EQ(shard("s1").runs.entries(kEverything).back().value.lineage.witness, kNoShard);
}

TEST_F(LoneServer, WhosePartnerHasCrashedDependsOnNoDrainedServer) {
  start(3);
  ASSERT_EQ(admin({{"command", "drain"}, {"server", "s2"}})["ok"], true);
  create("r", 100);
  kill("s0");
  run_until([&] { return run().backup == kNoShard; });
  for (const Instant end = now + 5s; now < end; step()) ASSERT_EQ(run().lineage.witness, kNoShard);
}

/// s2 is drained, and is the witness because there is no other.
class DrainedWitness : public Witness {
 protected:
  void SetUp() override {
    start(3);
    ASSERT_EQ(admin({{"command", "drain"}, {"server", "s2"}})["ok"], true);
    create("r", 100);
    add_client();
    set_state("s0", FakeShard::State::kPaused);
    run_until([&] { return run().backup == kNoShard; });
    ASSERT_EQ(run().lineage.witness, shard("s2").join.shard);
    run_for(1s);
  }
};

TEST_F(DrainedWitness, LetsAPauseAndACrashHeal) {
  lose_survivor();
  EXPECT_TRUE(heals());
}

TEST_F(DrainedWitness, GivesWayToAServerThatStays) {
  add_server("s3", {.capacity_pages = 1});
  run_until([&] { return run().lineage.witness > shard("s2").join.shard && !run().lineage.solo; });
}

using WitnessOfManyRuns = Stage;

TEST_F(WitnessOfManyRuns, IsDismissedFromAllOfThemAtOnce) {
  const auto witnessed = [&] {
    return std::ranges::count_if(all_runs(),
                                 [](const auto& run) { return run.value.lineage.witness != kNoShard; });
  };
  start(2, {.overcommit = true});
  ASSERT_EQ(create("r", uint64_t{1} << 31U).status, Status::ok);
  add_server("s2", {.capacity_pages = 1});
  run_for(1s);
  const ptrdiff_t runs = std::ssize(all_runs());
  ASSERT_GE(runs, 8192);
  kill("s0");
  run_until([&] { return witnessed() == runs; });
  kill("s2");
  run_until([&] { return witnessed() < runs; });
  EXPECT_LT(run_until([&] { return witnessed() == 0; }), 2 * settings.heartbeat);
}

}  // namespace
}  // namespace pagepool
