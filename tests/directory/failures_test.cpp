#include <gmock/gmock.h>

#include "directory/planning/drainer.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

using State = FakeShard::State;

class Failures : public Stage {
 protected:
  void start_with_region(size_t servers) {
    start(servers, {.shards = 2});
    create("r", 8192);
    run_for(3s);
  }
  void cut_from_directory(const std::set<std::string>& names) {
    for (FakeShard& one : shards) one.reaches_directory = !names.contains(one.join.profile.server);
  }
  /// Only small packets reach the shards of `name`, so they never get a View, and join again and again.
  void run_without_views(const std::string& name, Duration span) {
    cut_from_directory({name});
    for (const Instant end = now + span; now < end; run_for(settings.takeover)) join_without_views();
  }
  void join_without_views() {
    for (FakeShard& one : shards) {
      if (one.reaches_directory) continue;
      if (one.join.shard != kNoShard && table().member(one.join.shard) == nullptr)
        one.join.predecessor = std::exchange(one.join.shard, kNoShard);
      deliver(leader().directory, leader().connect(Role::kServer, now), one.join, now);
    }
  }
  ClientId enrol(uint64_t nonce) {
    return ask<Enrolled>(leader().connect(Role::kClient, now), Enrol{"task", nonce}).client;
  }
  bool fences(ClientId client) {
    return admin({{"command", "fence"}, {"host", raw(client)}})["done"] == true;
  }
  bool is_down(const std::string& name) { return server(name).members.empty(); }
  uint64_t pages_shared(const std::string& one, const std::string& other) {
    return server(one).partners.at(server(other).record.id);
  }
};

TEST_F(Failures, AKilledServerIsEvictedAtOnceAndAllItsRepairsAreAssigned) {
  start_with_region(4);
  copying = false;
  const uint64_t copies = server("s0").usage.copies;
  kill("s0");
  EXPECT_LE(run_until([&] { return is_down("s0"); }), 2 * kStep);
  EXPECT_EQ(status()["pages_short_of_copies"], copies);
  for (const auto& [range, run] : all_runs()) EXPECT_TRUE(run.backup != kNoShard || run.incoming != kNoShard);
  copying = true;
  run_until_whole();
  expect_views_agree();
  EXPECT_EQ(table().shards().size(), 6);
  EXPECT_EQ(status_of("s0")["state"], "down");
}

TEST_F(Failures, SurvivorsMakeMemoryReadyForTheNextFailureOnlyAfterTheRepair) {
  start_with_region(4);
  copying = false;
  const uint64_t ready = shard("s1").likely_pages;
  EXPECT_GT(ready, 2 * 8192 / 6) << "enough for this repair";
  kill("s0");
  run_for(3s);
  EXPECT_EQ(shard("s1").likely_pages, ready);
  copying = true;
  run_until_whole();
  EXPECT_EQ(shard("s1").likely_pages, ready);
  run_for(2s);
  EXPECT_GT(shard("s1").likely_pages, 2 * 8192 / 4);
}

TEST_F(Failures, APausedServerIsEvictedAfterTheSilenceAndRejoinsAsSuccessor) {
  start_with_region(4);
  copying = false;
  const ShardId former = shard("s0").join.shard;
  set_state("s0", State::kPaused);
  const Duration took = run_until([&] { return is_down("s0"); });
  EXPECT_GT(took, settings.silence);
  EXPECT_LT(took, 275ms);
  run_for(100ms);
  set_state("s0", State::kRunning);
  run_for(5s);
  EXPECT_EQ(table().shard(former).record.member.successor, shard("s0").join.shard);
  EXPECT_EQ(status_of("s0")["state"], "up");
  EXPECT_EQ(evictions(), 1);
}

TEST_F(Failures, APauseAndThenACrashLoseNothing) {
  start_with_region(4);
  copying = false;
  const uint64_t shared = pages_shared("s0", "s1");
  set_state("s0", State::kPaused);
  run_until([&] { return is_down("s0"); });
  kill("s1");
  add_server("s1", {.shards = 2});
  copying = true;
  run_for(2s);
  EXPECT_GE(status()["pages_unavailable"], shared);
  set_state("s0", State::kRunning);
  run_until_whole();
  EXPECT_EQ(status()["pages_lost"], 0);
  expect_views_agree();
}

TEST_F(Failures, TwoCrashesMakeExactlyTheSharedPagesUnavailableAndThenLost) {
  start_with_region(5);
  const uint64_t shared = pages_shared("s0", "s1");
  kill("s0");
  kill("s1");
  run_for(2s);
  EXPECT_EQ(status()["pages_unavailable"], shared);
  EXPECT_EQ(status()["unavailable_regions"], Json::array({"r"}));
  EXPECT_EQ(admin({{"command", "declare_dead"}, {"server", "s2"}})["code"], "refused");
  add_server("s0", {.shards = 2});
  run_for(1s);
  EXPECT_EQ(status()["pages_lost"], 0);
  EXPECT_EQ(admin({{"command", "declare_dead"}, {"server", "s1"}})["ok"], true);
  run_for(1s);
  EXPECT_EQ(status()["pages_lost"], 0);
  EXPECT_EQ(admin({{"command", "declare_dead"}, {"server", "s0"}})["ok"], true);
  EXPECT_EQ(status()["pages_lost"], shared);
  EXPECT_EQ(status()["lost_regions"], Json::array({"r"}));
  EXPECT_EQ(status()["pages_short_of_copies"], 0);
}

TEST_F(Failures, ANewLeaderFinishesTheRepairsOfAnEviction) {
  start(4, {.overcommit = true});
  create("r", 1ULL << 32U);  // So many runs that their repairs take several commits.
  copying = false;
  kill("s0");
  run_until([&] { return is_down("s0"); });
  run_until([&, commits = leader().directory.counters().commits] {
    return leader().directory.counters().commits > commits;
  });
  kill_leader();
  ASSERT_TRUE(is_down("s0"));
  ASSERT_GT(server("s0").usage.copies, 0);
  run_for(1s);
  EXPECT_EQ(server("s0").usage.copies, 0);
  for (const auto& [range, run] : all_runs()) ASSERT_FALSE(run.lineage.solo);
}

TEST_F(Failures, AServerThatOnlyLostTheDirectoryStaysForAWhileAndThenHoldsUpNothing) {
  start_with_region(4);
  cut_from_directory({"s0"});
  run_for(8s);
  EXPECT_EQ(evictions(), 0);
  EXPECT_EQ(admin({{"command", "declare_dead"}, {"server", "s0"}})["code"], "refused");
  run_until([&] { return is_down("s0"); }, 2s);
  run_until_whole();
  EXPECT_EQ(ask<RegionReply>(leader().connect(Role::kOperator, now), drop_of("r")).status, Status::ok);
  EXPECT_EQ(evictions(), 1);
}

TEST_F(Failures, AServerThatOnlyLostTheDirectoryStaysIfItsCopiesHaveNowhereToGo) {
  start_with_region(2);
  cut_from_directory({"s0"});
  run_for(30s);
  EXPECT_EQ(evictions(), 0);
  EXPECT_EQ(admin({{"command", "declare_dead"}, {"server", "s0"}})["code"], "refused");
}

TEST_F(Failures, AServerThatOnlyLostTheDirectoryHoldsUpNoFenceInAPoolWithNoRoom) {
  start_with_region(2);
  const ClientId client = enrol(1);
  cut_from_directory({"s0"});
  run_for(30s);
  run_until([&] { return fences(client); }, 2s);
  EXPECT_TRUE(is_down("s0"));
}

TEST_F(Failures, AServerThatOnlyLostTheDirectoryHoldsUpNoDropInAPoolWithNoRoom) {
  start_with_region(2);
  cut_from_directory({"s0"});
  run_for(30s);
  EXPECT_EQ(ask<RegionReply>(leader().connect(Role::kOperator, now), drop_of("r")).status, Status::ok);
}

TEST_F(Failures, AServerThatOnlyLostTheDirectoryHoldsUpNoFenceOfAJobInAPoolWithNoRoom) {
  start_with_region(2);
  const Enrolled task = ask<Enrolled>(leader().connect(Role::kClient, now), Enrol{"j/task", 1});
  cut_from_directory({"s0"});
  run_for(30s);
  const Json fence{{"command", "fence"}, {"job", "j"}, {"newest", raw(task.client)}};
  run_until([&] { return admin(fence)["done"] == true; }, 2s);
  EXPECT_TRUE(is_down("s0"));
}

TEST_F(Failures, AServerThatOnlyLostTheDirectoryHoldsUpNoTakeoverInAPoolWithNoRoom) {
  start_with_region(2);
  std::ignore = enrol(1);
  cut_from_directory({"s0"});
  run_for(30s);
  const LinkId link = leader().connect(Role::kClient, now);
  ask<Enrolled>(link, Enrol{"task", 2});
  EXPECT_EQ(ask<RegionReply>(link, RegionCall{1, RegionVerb::kTakeOver}).status, Status::ok);
  EXPECT_TRUE(is_down("s0"));
}

TEST_F(Failures, AServerThatJoinsButGetsNoViewIsKeptOutMostOfTheTime) {
  start_with_region(4);
  run_without_views("s0", 12s);
  int refused = 0;
  for (int round = 0; round < 100; ++round) {
    // Looks between its Joins and the judge's next turn.
    join_without_views();
    refused += is_down("s0") ? 1 : 0;
    run_for(settings.takeover);
  }
  EXPECT_GT(refused, 50);
}

TEST_F(Failures, AServerThatJoinsButGetsNoViewIsEvictedAndHoldsUpNoFence) {
  start_with_region(4);
  run_without_views("s0", 12s);
  EXPECT_EQ(server("s0").usage.copies, 0);
  for (uint64_t nonce = 1; nonce <= 10; ++nonce) {
    const ClientId client = enrol(nonce);
    for (const Instant end = now + 4s; !fences(client); run_without_views("s0", settings.takeover))
      ASSERT_LT(now, end);
    run_without_views("s0", 1s);
  }
  cut_from_directory({});
  run_until([&] { return status_of("s0")["state"] == "up"; }, 10s);
}

TEST_F(Failures, AServerThatOnlyLostTheDirectoryStaysIfItHasAnOnlyCopy) {
  start_with_region(4);
  ASSERT_GT(pages_shared("s0", "s1"), 0);
  cut_from_directory({"s0"});
  kill("s1");
  run_for(30s);
  EXPECT_TRUE(is_down("s1"));
  EXPECT_FALSE(is_down("s0"));
}

TEST_F(Failures, PartnersThatOnlyLostTheDirectoryStayAndMayComeBackOneByOne) {
  start_with_region(5);
  ASSERT_GT(pages_shared("s0", "s1"), 0);
  cut_from_directory({"s0", "s1"});
  run_for(30s);
  cut_from_directory({"s0"});
  run_for(3s);
  cut_from_directory({});
  run_for(30s);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(Failures, ADirectoryThatIsCutOffEvictsNobody) {
  start_with_region(4);
  for (FakeShard& one : shards) one.reaches_directory = false;
  run_for(30s);
  for (FakeShard& one : shards) {
    one.reaches_directory = true;
    run_for(100ms);
  }
  run_for(5s);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(Failures, AStallOfAllServersEvictsNobody) {
  start_with_region(4);
  for (const char* name : {"s0", "s1", "s2", "s3"}) set_state(name, State::kPaused);
  run_for(3s);
  for (const char* name : {"s0", "s1", "s2", "s3"}) {
    set_state(name, State::kRunning);
    run_for(100ms);
  }
  run_for(5s);
  EXPECT_EQ(evictions(), 0);
}

TEST_F(Failures, AOneWayCutEvictsOneOfThePairOnce) {
  start_with_region(4);
  for (FakeShard& one : shards) {
    if (one.join.profile.server == "s0") one.cannot_hear = {"s1"};
  }
  run_for(30s);
  EXPECT_EQ(evictions(), 1);
  EXPECT_FALSE(server("s0").partners.contains(server("s1").record.id));
  EXPECT_EQ(status()["pages_short_of_copies"], 0);
}

TEST_F(Failures, AServerThatHearsNobodyIsTheOneToGo) {
  start_with_region(4);
  const ShardId deaf = shard("s2").join.shard;
  shard("s2").cannot_hear = {"s0", "s1", "s3"};
  run_until([&] { return evictions() > 0; }, 2s);
  EXPECT_EQ(table().member(deaf), nullptr);
}

TEST_F(Failures, ADisputeNeverEvictsTheOnlyWholeCopy) {
  start_with_region(2);
  copying = false;
  for (FakeShard& one : shards) one.cannot_hear = {one.join.profile.server == "s0" ? "s1" : "s0"};
  run_for(60s);
  EXPECT_EQ(status()["pages_unavailable"], 0);
  EXPECT_LE(evictions(), 8);
  for (FakeShard& one : shards) one.cannot_hear.clear();
  copying = true;
  run_until_whole();
}

TEST_F(Failures, EmptyServersThatDieAreEvictedInTheEnd) {
  start(5);
  for (const char* name : {"s0", "s1", "s2"}) kill(name);
  EXPECT_GT(run_until([&] { return is_down("s0"); }), 2s);
}

TEST_F(Failures, ARepairLeavesNoCopyOnAFullServerWhileOthersHaveRoom) {
  start_with_region(4);
  for (FakeShard& one : shards) one.full = one.join.profile.server == "s3";
  const uint64_t copies = server("s3").usage.copies;
  kill("s0");
  run_until([&] { return is_down("s0"); });
  run_until_whole();
  EXPECT_EQ(server("s3").usage.copies, copies);
}

TEST_F(Failures, AFullBackupIsReplacedAndCountsAsNeededUntilTheRepairEnds) {
  start_with_region(3);
  for (FakeShard& one : shards) one.full = true;
  const uint64_t lost = server("s0").usage.copies;
  kill("s0");
  run_for(10s);
  EXPECT_EQ(status()["pages_short_of_copies"], lost);
  for (const auto& [range, run] : all_runs()) EXPECT_FALSE(has_vacancy(run));

  add_server("spare", {.shards = 2});
  run_until([&] { return table().server_named("spare") != nullptr && server("spare").usage.copies > 0; });
  copying = false;
  const auto runs = all_runs();
  const auto replaced = std::ranges::find_if(runs, [&](const auto& run) {
    return run.value.incoming != kNoShard && name_of(run.value.incoming) == "spare";
  });
  ASSERT_NE(replaced, runs.end());
  const ShardEntry& first = table().shard(replaced->value.lineage.partial_backups.front());
  EXPECT_NE(first.server->name(), "spare");
  EXPECT_GT(directory::copies_left_on(*first.server), first.server->usage.copies);

  copying = true;
  run_until_whole();
  EXPECT_EQ(server("spare").usage.copies, lost);
  expect_views_agree();
}

TEST_F(Failures, ANameInUseIsRefusedAtAnotherAddress) {
  start_with_region(3);
  add_server("s0", {.hostname = "elsewhere"});
  run_for(100ms);
  EXPECT_THAT(shard("s0").refusal, testing::HasSubstr("in use"));
  EXPECT_EQ(evictions(), 0);
}

TEST_F(Failures, AJoinThatWasLongUnderWayDisplacesNobody) {
  start_with_region(3);
  Join late = shard("s0").join;
  late.shard = kNoShard;
  const LinkId link = leader().connect(Role::kServer, now);
  kill("s0");
  add_server("s0", {.shards = 2});
  run_for(100ms);
  deliver(leader().directory, link, late, now);
  run_for(100ms);
  EXPECT_EQ(evictions(), 1);
  EXPECT_FALSE(leader().network.is_open(link));
}

TEST_F(Failures, ARepeatedJoinGetsTheSameShard) {
  start(1);
  const Join join{{"new", "zone", 0, 1, {"new", 1}, 100}, 99};
  const ShardId first = ask<View>(leader().connect(Role::kServer, now), join).self;
  EXPECT_EQ(ask<View>(leader().connect(Role::kServer, now), join).self, first);
  EXPECT_EQ(status_of("new")["state"], "joining");
}

}  // namespace
}  // namespace pagepool
