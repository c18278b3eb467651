#include <gmock/gmock.h>

#include "directory/serving/shard_service.h"
#include "protocol/agreement.h"
#include "protocol/heartbeat_count.h"
#include "tests/directory/mixed_stage.h"

namespace pagepool {
namespace {

class Absences : public Stage {
 protected:
  void SetUp() override {
    keeping = {.outlives_process = true, .disk = 1, .free_bytes = 4000, .needed_bytes = 1000};
    start(4, {.shards = 2});
    admin({{"command", "rebalance"}, {"enabled", false}});
    create("r", 8192);
    run_for(1s);
  }

  [[nodiscard]] AbsenceStep step_of(const std::string& name) { return server(name).record.absence.step; }
  void await_errand(const std::string& name, Errand errand) {
    run_until([&] { return shard(name).told.errand == errand; });
  }

  /// These shards would not wait for it, so they stop copying.
  void await_departure(const std::string& name) {
    run_until([&] { return step_of(name) == AbsenceStep::kAway; });
    copying = false;
    await_errand(name, Errand::kRestart);
  }

  /// Starts a process that finds the memory of the last one.
  void revive(const std::string& name, uint64_t parked_for = 0, bool is_unparked = false) {
    start_empty(name);
    for (auto heir = shards.end() - 2; heir != shards.end(); ++heir) {
      Join& join = heir->join;
      join.inherits = true;
      join.parked_for = parked_for;
      join.is_unparked = is_unparked;
      if (parked_for != 0 || is_unparked) join.heartbeats = kFinalCount;
      for (const ShardEntry* former : server(name).evicted) {
        if (former->record.shard_index == join.profile.shard_index)
          join.retained_copies.push_back(former->id());
      }
    }
  }
  void start_empty(const std::string& name) {
    kill(name);
    add_server(name, {.shards = 2});
  }

  [[nodiscard]] std::map<PageKey, std::pair<std::string, std::string>> layout() {
    std::map<PageKey, std::pair<std::string, std::string>> pairs;
    for (const auto& [range, run] : all_runs())
      pairs[run.extent] = {name_of(run.primary), name_of(run.backup)};
    return pairs;
  }

  void restart_all() {
    ASSERT_EQ(admin({{"command", "restart"}, {"all", true}, {"patience_ms", 8000}})["ok"], true);
  }

  void park_all() {
    ASSERT_EQ(admin({{"command", "stop"}})["stop"]["parking"].size(), 4);
    for (const char* name : kNames) {
      await_errand(name, Errand::kPark);
      revive(name, shard(name).told.stop);
    }
    run_until([&] { return status()["stop"]["parked"].size() == 4; });
  }

  /// The shards that were left unanswered ask again.
  void ask_again() {
    run_for(100ms);
    for (FakeShard& one : shards) one.process = nullptr;
    run_for(2s);
  }

  static constexpr std::array kNames{"s0", "s1", "s2", "s3"};
};

TEST_F(Absences, EachServerLeavesAloneWithNoPrimariesAndGetsThemBackUnderAnyLeader) {
  const auto before = layout();
  restart_all();
  for (const char* name : kNames) {
    run_until([&] { return server(name).usage.primaries == 0; });
    EXPECT_FALSE(server(name).members.empty());
    kill_leader();
    await_departure(name);
    kill_leader();
    run_for(4s);
    EXPECT_TRUE(server(name).evicted.at(0)->record.member.awaited);
    for (const auto& [range, run] : all_runs())
      EXPECT_THAT(run.phase(), testing::AnyOf(Phase::kWhole, Phase::kFilling));
    revive(name);
    run_until([&] { return step_of(name) == AbsenceStep::kReturning; });
    run_for(100ms);
    copying = true;
    run_until([&] { return step_of(name) == AbsenceStep::kRestarted; });
  }
  EXPECT_EQ(layout(), before);
  EXPECT_EQ(status()["restart"], Json({{"restarted", kNames}}));
}

TEST_F(Absences, ARestartPassesOverAServerThatWasDrainedAndSwitchedOff) {
  copying = false;
  ASSERT_EQ(admin({{"command", "drain"}, {"server", "s3"}})["ok"], true);
  ASSERT_EQ(admin({{"command", "restart"}, {"servers", {"s3"}}, {"force", true}})["ok"], true);
  shard("s3").stopping = Stopping::kUnlessCancelled;
  run_for(100ms);  // Or the drain could end before the leader has heard that.
  EXPECT_EQ(step_of("s3"), AbsenceStep::kQueued);
  copying = true;
  run_until([&] { return status_of("s3")["state"] == "drained"; });
  ASSERT_EQ(step_of("s3"), AbsenceStep::kQueued);
  kill("s3");
  run_until([&] { return step_of("s3") == AbsenceStep::kNone; });
}

TEST_F(Absences, NoServerLeavesUntilAllHaveAnsweredTheRollCall) {
  restart_all();
  run_until([&] { return step_of("s0") == AbsenceStep::kHandingOver; });
  shard("s3").follows_to = table().totals().index;
  run_for(5s);
  EXPECT_EQ(server("s0").usage.primaries, 0);
  EXPECT_EQ(step_of("s0"), AbsenceStep::kHandingOver);
  shard("s3").follows_to = UINT64_MAX;
  await_errand("s0", Errand::kRestart);
}

TEST_F(Absences, AKilledServerIsWaitedForOnlyIfSomethingWillStartItAgain) {
  copying = false;
  for (const auto& [name, is_supervised] : {std::pair("s0", false), std::pair("s1", true)}) {
    keeping.is_supervised = is_supervised;
    run_for(1s);
    const ShardId killed = shard(name).join.shard;
    kill(name);
    run_until([&] { return table().shard(killed).evicted(); });
    EXPECT_EQ(table().shard(killed).record.member.stalled, is_supervised);
  }
}

TEST_F(Absences, ARestartWaitsForARepair) {
  copying = false;
  kill("s3");
  run_until([&] { return server("s3").members.empty(); });
  restart_all();
  run_for(2s);
  EXPECT_EQ(status()["restart"]["queued"].size(), 3);
  EXPECT_THAT(status()["restart"]["blocked"].dump(), testing::HasSubstr("to be repaired"));
  copying = true;
  await_errand("s0", Errand::kRestart);
}

TEST_F(Absences, AServerThatMissedItsErrandIsToldAgain) {
  restart_all();
  await_errand("s0", Errand::kRestart);
  shard("s0").told = {};
  shard("s0").state = FakeShard::State::kRunning;
  await_errand("s0", Errand::kRestart);
  EXPECT_TRUE(server("s0").members.empty());
}

TEST_F(Absences, ARestartStopsAtAServerThatIsLateAndRepairsBegin) {
  restart_all();
  await_departure("s0");
  run_for(4s);
  kill_leader();
  EXPECT_LT(run_until([&] { return step_of("s0") == AbsenceStep::kFailed; }), 4s);
  EXPECT_EQ(status()["restart"], Json({{"failed", {"s0"}}}));
  for (const ShardEntry* former : server("s0").evicted) EXPECT_FALSE(former->record.member.stalled);
}

TEST_F(Absences, ARestartStopsAtAServerThatComesBackEmpty) {
  restart_all();
  await_departure("s0");
  start_empty("s0");
  run_for(2s);
  EXPECT_EQ(status()["restart"], Json({{"failed", {"s0"}}}));
}

TEST_F(Absences, ARestartIsRefusedIfItWouldLosePagesOrHoldUpWrites) {
  keeping.outlives_process = false;
  run_for(1s);
  const Json order{{"command", "restart"}, {"servers", {"s0"}}};
  EXPECT_THAT(admin(order)["error"].dump(), testing::HasSubstr("end with its process"));
  keeping.outlives_process = true;
  admin({{"command", "drain"}, {"servers", {"s2", "s3"}}});
  run_for(1s);
  EXPECT_THAT(admin(order)["error"].dump(), testing::HasSubstr("no second copy"));
}

TEST_F(Absences, ARestartIsRefusedIfPartnersCannotTakeOnTheLoadUnlessItIsForced) {
  Json order{{"command", "restart"}, {"servers", {"s0"}}};
  const auto answer_at = [&](Duration work, bool queues = false) {
    for (FakeShard& one : shards) {
      one.work_in_a_second = work;
      one.busy = queues;
    }
    run_for(8s);
    const Json reply = admin(order);
    admin({{"command", "restart"}, {"cancel", true}});
    return reply.value("error", "");
  };
  copying = false;
  EXPECT_THAT(answer_at(800ms), testing::HasSubstr("too busy to take on accesses from s0"));
  EXPECT_THAT(answer_at(0ms, true), testing::HasSubstr("too busy")) << "as behind a full link";
  EXPECT_EQ(answer_at(200ms), "");
  order["force"] = true;
  EXPECT_EQ(answer_at(800ms), "");
}

TEST_F(Absences, AStopCountsThePagesThatLackASecondCopy) {
  EXPECT_EQ(admin({{"command", "stop"}, {"dry_run", true}})["pages_short_of_copies"], 0);
  copying = false;
  const uint64_t copies = server("s3").usage.copies;
  kill("s3");
  run_for(2s);
  EXPECT_EQ(admin({{"command", "stop"}})["pages_short_of_copies"], copies);
}

TEST_F(Absences, AStopIsRefusedIfTheServersOfOneDiskDoNotFitThereTogether) {
  keeping.free_bytes = 3999;
  run_for(1s);
  EXPECT_EQ(admin({{"command", "stop"}})["code"], "no_space");
  EXPECT_EQ(evictions(), 0);
}

TEST_F(Absences, AStopGoesByTheRoomThatServersHaveReservedWhateverTheirDisksSeemToHave) {
  const auto answer_if = [&](Reservation reservation, uint64_t free_bytes) {
    keeping.reservation = reservation;
    keeping.free_bytes = free_bytes;
    run_for(1s);
    return admin({{"command", "stop"}}).value("code", "");
  };
  EXPECT_EQ(answer_if(Reservation::kNone, 4000), "busy");
  EXPECT_EQ(answer_if(Reservation::kRefused, 4000), "no_space");
  EXPECT_EQ(answer_if(Reservation::kHeld, 1000), "");
}

TEST_F(Absences, AStopDoesNotWaitForAnEmptyServerThatHasJustEnded) {
  keeping.free_bytes = 5000;
  add_server("empty");
  run_for(1s);
  kill("empty");
  run_for(100ms);
  ASSERT_FALSE(server("empty").members.empty());
  park_all();
  EXPECT_EQ(status()["may_switch_off"], true);
}

TEST_F(Absences, AStopWaitsForSilentServersWithCopies) {
  for (const char* name : {"s0", "s1"}) set_state(name, FakeShard::State::kPaused);
  run_for(2 * settings.grace());
  ASSERT_FALSE(server("s0").members.empty());
  EXPECT_EQ(admin({{"command", "stop"}})["stop"]["parking"], Json(kNames));
}

TEST_F(Absences, ARefusedStopNamesTheRoomThatAllServersOfADiskLack) {
  keeping.reservation = Reservation::kRefused;
  keeping.free_bytes = 900;
  run_for(1s);
  EXPECT_EQ(admin({{"command", "stop"}})["missing_bytes"], 3100);
}

TEST_F(Absences, AStoppedPoolAdmitsNobodyUntilAllAreBack) {
  park_all();
  kill_leader();
  start_empty("s0");
  for (const char* name : {"s1", "s2"}) revive(name, 0, true);
  add_server("new");
  run_for(10s);
  for (const auto& [id, listed] : table().servers()) EXPECT_TRUE(listed.members.empty());
  EXPECT_TRUE(directory::is_shut_out(table(), shard("s1").join)) << "or standbys would take over for it";
  revive("s3", 0, true);
  ask_again();
  EXPECT_EQ(status()["stop"], nullptr);
  run_until_whole();
  EXPECT_EQ(status()["pages_lost"], 0);
}

TEST_F(Absences, ASecondStopLetsThePowerBeCutOnlyIfAParkedServerKeepsThePoolFromGoingOn) {
  const auto stop_again = [&] {
    admin({{"command", "stop"}});
    ask_again();
    return status()["may_switch_off"];
  };
  park_all();
  EXPECT_EQ(status()["may_switch_off"], true);
  const uint64_t stop = shard("s3").join.parked_for;
  kill("s3");  // It may be reading its disk.
  for (const char* name : {"s0", "s1", "s2"}) revive(name, 0, true);
  ask_again();
  EXPECT_EQ(stop_again(), false);
  revive("s3", stop);
  EXPECT_EQ(stop_again(), true);
}

TEST_F(Absences, AStoppedPoolGoesOnWithoutAServerThatIsDeclaredDead) {
  park_all();
  kill("s0");
  for (const char* name : {"s1", "s2", "s3"}) revive(name, 0, true);
  run_for(1s);
  EXPECT_EQ(admin({{"command", "declare_dead"}, {"server", "s1"}})["code"], "refused");
  run_until(
      [&] {
        return admin({{"command", "declare_dead"}, {"server", "s0"}})["ok"] == true;
      },
      4 * settings.takeover);
  ask_again();
  run_until_whole();
  EXPECT_EQ(status()["pages_lost"], 0);
}

TEST_F(Absences, AStopOutlastsMachinesThatRunOnlyInTurn) {
  park_all();
  for (int round = 0; round < 3; ++round) {
    for (const char* name : kNames) {
      revive(name, 0, true);
      run_for(1s);
      kill(name);
    }
    if (round == 1) kill_leader();
    run_for(2s);
    ASSERT_EQ(status()["stop"]["unparked"].size(), 4);
    EXPECT_GE(status()["stop"]["silent"].size(), 3);
  }
  for (const char* name : kNames) revive(name, 0, true);
  run_for(1s);
  EXPECT_EQ(status()["stop"], nullptr);
}

TEST_F(Absences, AStopOutlastsRebootsOfOneMachineAfterAnother) {
  park_all();
  for (int round = 0; round < 2; ++round) {
    for (const char* name : kNames) {
      revive(name, 0, true);
      ask_again();
    }
    ASSERT_EQ(status()["stop"]["parked"].size(), 4);
    EXPECT_EQ(status()["may_switch_off"], true);
    kill_leader();
  }
  for (const char* name : kNames) revive(name, 0, true);
  ask_again();
  EXPECT_EQ(status()["stop"], nullptr);
}

TEST_F(Absences, AStopIsRefusedWhileAServerKeepsAFileOfAnotherHistory) {
  keeping.has_foreign_file = true;
  run_for(1s);
  EXPECT_EQ(status()["servers_with_foreign_files"], Json(kNames));
  EXPECT_EQ(admin({{"command", "stop"}})["code"], "refused");
}

TEST_F(Absences, ADeathEndsNoStopWhileAServerThatWasBackIsOff) {
  park_all();
  kill("s0");
  for (const char* name : {"s1", "s2", "s3"}) revive(name, 0, true);
  ask_again();
  kill("s1");
  run_for(4 * settings.takeover);
  ASSERT_EQ(admin({{"command", "declare_dead"}, {"server", "s0"}})["ok"], true);
  ask_again();
  EXPECT_EQ(status()["stop"]["silent"], Json({"s1"}));
}

TEST_F(Absences, MemoryThatWasReadBackCountsOnlyIfItsShardsTrustIt) {
  park_all();
  for (const char* name : kNames) {
    revive(name, 0, true);
    for (auto heir = shards.end() - 2; heir != shards.end(); ++heir) heir->join.retained_copies.clear();
  }
  ask_again();
  EXPECT_EQ(status()["stop"]["damaged"].size(), 4);
}

TEST_F(Absences, AServerThatWaitsForItsMemoryParksNothingOverIt) {
  for (const char* name : kNames) kill(name);
  run_for(2s);
  start_empty("s0");
  run_for(3s);
  ASSERT_EQ(server("s0").record.process, shard("s0").join.process);
  ASSERT_EQ(admin({{"command", "stop"}})["ok"], true);
  ask_again();
  EXPECT_EQ(status()["stop"]["emptied"], Json({"s0"}));
  EXPECT_EQ(shard("s0").told.errand, Errand::kNone);
}

TEST_F(Absences, NoRegionExpiresWhileThePoolIsStopped) {
  RegionCall expiry = drop_of("r");
  expiry.verb = RegionVerb::kSetExpiry;
  expiry.expiry_s = 15;
  ASSERT_EQ(ask<RegionReply>(leader().connect(Role::kOperator, now), expiry).status, Status::ok);
  park_all();
  run_for(20s);
  for (const char* name : kNames) revive(name, 0, true);
  ask_again();
  run_for(6s);
  EXPECT_NE(table().region_named("r"), nullptr);
}

TEST_F(Absences, OnlyAnOperatorStartsAPoolThatWouldLosePages) {
  park_all();
  for (const char* name : kNames) start_empty(name);
  ask_again();
  EXPECT_EQ(status()["stop"]["emptied"].size(), 4);
  EXPECT_EQ(admin({{"command", "stop"}, {"cancel", true}, {"servers", kNames}})["lost"]["r"], 8192);
  EXPECT_EQ(status()["stop"], nullptr);
  ask_again();
  EXPECT_EQ(status()["pages_lost"], 8192);
  EXPECT_TRUE(server("s0").is_complete());
}

TEST_F(Absences, ACancelLosesNoMoreThanItsDryRunSaid) {
  park_all();
  const Json agreed = admin({{"command", "stop"}, {"cancel", true}, {"dry_run", true}})["lost"];
  for (const char* name : kNames) start_empty(name);
  ask_again();
  EXPECT_EQ(admin({{"command", "stop"}, {"cancel", true}, {"lost", agreed}})["code"], "refused");
  EXPECT_EQ(status()["stop"]["emptied"].size(), 4);
}

TEST_F(Absences, ACancelGivesUpNoServerThatStartedEmptyAfterItsDryRun) {
  park_all();
  for (const char* name : {"s2", "s3"}) kill(name);
  for (const char* name : {"s0", "s1"}) start_empty(name);
  ask_again();
  const Json plan = admin({{"command", "stop"}, {"cancel", true}, {"dry_run", true}});
  ASSERT_EQ(plan.value("servers", Json()), Json({"s0", "s1"}));
  start_empty("s2");
  ask_again();
  EXPECT_EQ(admin({{"command", "stop"}, {"cancel", true}, {"servers", plan["servers"]}})["code"], "refused");
  EXPECT_EQ(admin({{"command", "stop"}, {"cancel", true}, {"waiting", Json::object()}})["code"], "refused");
  EXPECT_EQ(status()["stop"]["emptied"].size(), 3);
}

TEST_F(Absences, ACancelTakesAgreementToTheLossOfAnyNumberOfRegionsAndToNoMore) {
  for (int count = 0; count < 100; ++count) create(std::string(60, 'r') + std::to_string(count), 64);
  park_all();
  const auto agreed_order = [&] {
    Json order{{"command", "stop"}, {"cancel", true}, {"dry_run", true}};
    const Json plan = admin(order);
    for (const char* cost : {"lost", "waiting", "servers"})
      order[cost] = fingerprint_of_list(plan[cost].dump());
    order.erase("dry_run");
    return order;
  };
  for (const char* name : {"s0", "s1", "s2"}) start_empty(name);
  ask_again();
  Json early = agreed_order();
  start_empty("s3");
  ask_again();
  early["servers"] = kNames;
  EXPECT_EQ(admin(early)["code"], "refused");
  EXPECT_EQ(admin(agreed_order())["lost"].size(), 101);
  EXPECT_EQ(status()["stop"], nullptr);
}

TEST_F(Absences, ACancelThatNamesNoServerGivesUpNone) {
  park_all();
  for (const char* name : kNames) start_empty(name);
  ask_again();
  ASSERT_EQ(admin({{"command", "stop"}, {"cancel", true}})["ok"], true);
  ask_again();
  EXPECT_EQ(status()["stop"], nullptr);
  EXPECT_EQ(status()["pages_lost"], 0);
}

TEST_F(Absences, OnlyMemoryThatWasParkedForTheLatestErrandCounts) {
  park_all();
  const uint64_t earlier = shard("s0").join.parked_for;
  revive("s0");
  await_errand("s0", Errand::kPark);
  revive("s0", earlier);
  await_errand("s0", Errand::kPark);
  EXPECT_EQ(status()["stop"]["parking"], Json({"s0"}));
}

using BlockedRestart = Stage;

TEST_F(BlockedRestart, LetsTheRebalancerMakeTheRoomThatItWaitsFor) {
  const auto name = [](int index) { return "s" + std::to_string(index); };
  const auto add = [&](int index) {
    add_server(name(index), {.capacity_pages = 16384, .zone = name(index / 2)});
  };
  start(0);
  keeping = {.outlives_process = true};
  for (int index = 0; index < 6; ++index) add(index);
  run_for(2s);
  ASSERT_EQ(create("r", 34816).status, Status::ok);
  run_for(1s);
  copying = false;
  ASSERT_EQ(admin({{"command", "restart"}, {"servers", {"s0"}}})["ok"], true);
  const auto step_is = [&](AbsenceStep step) { return server("s0").record.absence.step == step; };
  run_until([&] { return step_is(AbsenceStep::kHandingOver); });
  for (const int index : {4, 5}) kill(name(index));
  run_for(100ms);
  copying = true;
  run_for(10s);
  for (const int index : {4, 5}) add(index);
  run_until([&] { return step_is(AbsenceStep::kAway); }, 60s);
  EXPECT_EQ(status()["restart"]["away"], Json({"s0"})) << status()["restart"];
}

}  // namespace
}  // namespace pagepool
