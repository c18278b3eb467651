// An operator's order outlives processes, and its conditions hold at every step.
#include <gmock/gmock.h>

#include "tests/directory/mixed_stage.h"

namespace pagepool {
namespace {

using State = FakeShard::State;
using testing::HasSubstr;

/// A server's zone is the first letter of its name.
class Orders : public MixedStage {
 protected:
  void add(const std::string& name, uint64_t capacity = 8192) {
    add_server(name, {.capacity_pages = capacity, .zone = name.substr(0, 1), .overcommit = overcommit});
    run_for(500ms);
  }
  void start_with(const std::vector<std::string>& names, uint64_t pages) {
    if (processes.empty()) add_directory();
    for (const std::string& name : names) add(name);
    ASSERT_EQ(create("r", pages).status, Status::ok);
    run_for(1s);
  }
  void restart(const std::string& name) {
    kill(name);
    add(name);
  }
  Json drain(const std::string& name, Json fields = Json::object()) {
    fields.update({{"command", "drain"}, {"server", name}});
    return admin(fields);
  }
  /// As a server does on SIGTERM.
  Json drain_self(const std::string& name) { return drain(name, {{"process", shard(name).join.process}}); }
  void run_until_safe(const std::string& name) {
    run_until([&] { return status_of(name)["drain"]["safe_to_switch_off"] == true; });
  }
  void run_until_filled(const std::string& name) {
    run_until([&] { return server(name).usage.copies > 0; }, 60s);
  }
  void expect_stays_empty(const std::string& name) {
    run_for(2 * settings.rebalance_delay + 5s);
    EXPECT_EQ(server(name).usage.copies, 0);
    EXPECT_EQ(status_of(name)["state"], "drained");
  }
  /// With moves in flight, which finish if they are let.
  void expect_blocked(const std::string& name, const char* why) {
    run_for(1s);
    copying = true;
    const uint64_t copies = server(name).usage.copies;
    run_for(10s);
    EXPECT_GE(server(name).usage.copies, copies);
    EXPECT_THAT(status_of(name)["drain"]["blocked"].dump(), HasSubstr(why));
  }

  bool overcommit = false;
  const std::vector<std::string> four{"a0", "b0", "c0", "d0"};
  const std::vector<std::string> five{"a0", "b0", "c0", "d0", "e0"};
};

TEST_F(Orders, ADrainOutlivesACrashInItsMiddleAndOneAfterItsEnd) {
  start_with(four, 4096);
  drain("a0", {{"paused", true}});
  restart("a0");
  expect_stays_empty("a0");
  kill_leader();
  restart("a0");
  expect_stays_empty("a0");
  admin({{"command", "cancel_drain"}, {"server", "a0"}});
  run_until_filled("a0");
}

TEST_F(Orders, ADrainOutlivesAnyAbsence) {
  settings.host_retirement = 12s;
  start_with(four, 4096);
  drain("a0");
  run_until_safe("a0");
  set_state("a0", State::kPaused);
  run_for(3 * settings.host_retirement);
  ASSERT_EQ(admin({{"command", "declare_dead"}, {"server", "a0"}})["ok"], true);
  run_for(3 * settings.host_retirement);
  set_state("a0", State::kRunning);
  expect_stays_empty("a0");
}

TEST_F(Orders, ANameLeavesTheListOnceItIsDeadAndHasNoOrder) {
  settings.host_retirement = 12s;
  start_with(four, 4096);
  drain("a0");
  run_until_safe("a0");
  kill("a0");
  run_for(3s);
  admin({{"command", "declare_dead"}, {"server", "a0"}});
  admin({{"command", "cancel_drain"}, {"server", "a0"}});
  run_until([&] { return table().server_named("a0") == nullptr; });
}

TEST_F(Orders, TheDrainOfAServerThatStopsEndsWithItsProcess) {
  start_with(four, 4096);
  drain_self("a0");
  run_until_safe("a0");
  kill_leader();
  restart("a0");
  run_until_filled("a0");
}

TEST_F(Orders, UnlessAnOperatorHasOrderedItBeforeOrSince) {
  start_with(five, 4096);
  drain("a0");
  drain_self("a0");
  drain_self("b0");
  drain("b0");
  for (const char* name : {"a0", "b0"}) {
    run_until_safe(name);
    restart(name);
    expect_stays_empty(name);
  }
}

TEST_F(Orders, AServerThatIsDownIsMissingUnlessAnOperatorHasDrainedItOrGivenItUp) {
  settings.host_retirement = 12s;
  start_with(five, 1024);
  drain("a0");
  drain_self("b0");
  run_until_safe("a0");
  run_until_safe("b0");
  for (const char* name : {"a0", "b0", "c0"}) kill(name);
  for (const Duration later : {Duration{}, 3 * settings.host_retirement}) {
    run_for(later);
    EXPECT_EQ(status()["missing_servers"], Json::array({"b0", "c0"}));
  }
  admin({{"command", "declare_dead"}, {"server", "c0"}});
  add("b0");
  EXPECT_EQ(status()["missing_servers"], Json::array());
}

TEST_F(Orders, TheDrainOfAZoneTakesInAServerThatHasStalled) {
  start_with({"a0", "a1", "b0", "c0", "d0"}, 4096);
  set_state("a1", State::kPaused);
  run_until([&] { return server("a1").members.empty(); });
  EXPECT_EQ(admin({{"command", "drain"}, {"zone", "a"}})["drains"].size(), 2);
  set_state("a1", State::kRunning);
  expect_stays_empty("a1");
}

TEST_F(Orders, AServerThatIsBackShowsTheCopiesThatARepairMayNeed) {
  start_with(four, 4096);
  const uint64_t copies = server("a0").usage.copies;
  copying = false;
  drain("a0", {{"paused", true}});
  set_state("a0", State::kPaused);
  run_until([&] { return server("a0").members.empty(); });
  set_state("a0", State::kRunning);
  run_for(1s);
  ASSERT_FALSE(server("a0").members.empty());
  EXPECT_EQ(status_of("a0")["copies"], copies);
  copying = true;
  run_until([&] { return status_of("a0")["copies"] == 0; });
  EXPECT_EQ(status()["pages_short_of_copies"], 0);
}

TEST_F(Orders, ADrainStopsShortOfTheReserveWhenAnotherServerDies) {
  start_with(five, 10240);
  copying = false;
  ASSERT_EQ(drain("a0")["ok"], true);
  run_for(100ms);
  kill("b0");
  expect_blocked("a0", "--use-reserve");
  EXPECT_THAT(drain("a0", {{"dry_run", true}})["error"].dump(), HasSubstr("--use-reserve"));
  drain("a0", {{"use_reserve", true}, {"paused", true}});
  kill_leader();
  drain("a0", {{"paused", false}});
  run_until_safe("a0");
}

TEST_F(Orders, ADryRunOfADrainThatIsUnderWayChecksItAfresh) {
  start_with({"a0", "b0", "c0"}, 1024);
  drain("a0", {{"paused", true}});
  EXPECT_EQ(drain("a0", {{"dry_run", true}})["ok"], true);
  kill("b0");
  run_for(2s);
  EXPECT_EQ(drain("a0", {{"dry_run", true}})["code"], "no_space");
}

TEST_F(Orders, AReplacementThatDiesIsWaitedFor) {
  start_with(four, 4096);
  const uint64_t copies = server("a0").usage.copies;
  add("a1");
  copying = false;
  drain("a0", {{"replacement", "a1"}});
  run_for(100ms);
  kill("a1");
  expect_blocked("a0", "the replacement is down");
  add("a1");
  run_until_safe("a0");
  EXPECT_EQ(server("a1").usage.copies, copies);
}

TEST_F(Orders, AReplacementThatCannotTakeTheCopiesIsRefused) {
  start_with({"a0", "a1", "b0", "b1"}, 4096);
  admin({{"command", "rebalance"}, {"enabled", false}});
  add("a2", 1024);
  add("b2");
  EXPECT_EQ(drain("a0", {{"replacement", ""}})["code"], "invalid");
  EXPECT_EQ(drain("a0", {{"replacement", "c0"}})["code"], "not_found");
  const uint64_t copies = server("a0").usage.copies;
  for (const bool dry_run : {true, false}) {
    EXPECT_EQ(drain("a0", {{"replacement", "a2"}, {"dry_run", dry_run}})["missing_bytes"],
              (copies - 1024) * kPageSize);
    EXPECT_THAT(drain("a0", {{"replacement", "b2"}, {"dry_run", dry_run}}).dump(), HasSubstr("in zone b"));
  }
  drain("a0", {{"replacement", "b2"}, {"allow_same_zone", true}});
  run_until_safe("a0");
  EXPECT_EQ(server("b2").usage.copies, copies);
}

TEST_F(Orders, AReplacementThatComesBackTooSmallBlocksTheDrain) {
  start_with(four, 4096);
  admin({{"command", "rebalance"}, {"enabled", false}});
  const uint64_t copies = server("a0").usage.copies;
  add("a1");
  drain("a0", {{"replacement", "a1"}, {"paused", true}});
  kill("a1");
  add("a1", 1024);
  drain("a0", {{"paused", false}});
  expect_blocked("a0", "the replacement is full");
  EXPECT_EQ(server("a0").usage.copies, copies - 1024);
}

// On this stage every reserved page counts as written.
TEST_F(Orders, OvercommittedServersMustHaveMemoryForWhatIsWritten) {
  overcommit = true;
  start_with(four, 14336);
  admin({{"command", "rebalance"}, {"enabled", false}});
  EXPECT_EQ(drain("a0", {{"use_reserve", true}})["code"], "no_space");
  add("a1", 4096);
  add("e0");
  EXPECT_THAT(drain("a0", {{"replacement", "a1"}}).dump(), HasSubstr("needed on a1"));
  copying = false;
  ASSERT_EQ(drain("a0", {{"use_reserve", true}, {"paused", true}})["ok"], true);
  kill("e0");
  kill("a1");
  run_for(5s);
  drain("a0", {{"paused", false}});
  expect_blocked("a0", "cannot hold two copies");
}

TEST_F(Orders, UsingTheReserveDoesNotCoverALackOfMemory) {
  add_directory();
  overcommit = true;
  add("a0", 1024);
  overcommit = false;
  start_with({"b0", "c0", "d0"}, 10240);
  EXPECT_THAT(drain("d0", {{"use_reserve", true}}).dump(), HasSubstr("to hold two copies"));
}

TEST_F(Orders, ARequestToRebalanceOutlivesTheLeader) {
  start_with(four, 8192);
  admin({{"command", "rebalance"}, {"enabled", false}});
  add("e0");
  copying = false;
  admin({{"command", "rebalance"}, {"now", true}});
  run_for(100ms);
  kill_leader();
  copying = true;
  run_until([&] { return status()["rebalance"]["active"] == false; });
  EXPECT_GT(server("e0").usage.copies, 2 * 8192 / 5 * 9 / 10);
  EXPECT_FALSE(table().rebalance().now);
}

TEST_F(Orders, ALeaderThatStopsHandsOverASlowDrain) {
  start_with(four, 4096);
  add_directory();
  drain("a0", {{"rate", 10 * kPageSize}});
  run_for(1s);
  Directory& first = leader().directory;
  first.begin_stop();
  run_until([&] { return first.stopped(); }, 3s);
  run_until([&] { return find_leader() != nullptr; });
  drain("a0", {{"existing", true}, {"rate", 0}});
  run_until_safe("a0");
}

TEST_F(Orders, ACopyThatWasHeldUpDoesNotUndoALaterOrder) {
  start_with(four, 4096);
  const Json cancel{{"command", "cancel_drain"}, {"server", "a0"}};
  const LinkId abandoned = leader().connect(Role::kOperator, now);
  const LinkId watching = leader().connect(Role::kOperator, now);
  admin(cancel);
  drain("a0");
  run_until_safe("a0");
  deliver(leader().directory, abandoned, AdminCall{cancel.dump()}, now);
  expect_stays_empty("a0");
  EXPECT_FALSE(leader().network.is_open(abandoned));
  EXPECT_THAT(ask<AdminReply>(watching, AdminCall{R"({"command": "status"})"}).json, HasSubstr("drained"));
}

TEST_F(Orders, NorDoesOneThatWasHeldUpWithItsHandshakeEvenUnderANewLeader) {
  add_directory_with(kLevels);
  start_with(four, 4096);
  add_directory_with(kLevels);
  const Json cancel{{"command", "cancel_drain"}, {"server", "a0"}};
  const Instant connected = now;
  admin(cancel);
  drain("a0");
  run_until_safe("a0");
  for (const bool fails_over : {false, true}) {
    if (fails_over) {
      // Not kill_leader(), whose spare directory could win, and does not see `handshakes`.
      leader().running = false;
      run_until([&] { return find_leader() != nullptr; });
    }
    handshakes.caller_waited = now - connected;
    const LinkId late = leader().connect(Role::kOperator, now);
    handshakes.caller_waited = {};
    deliver(leader().directory, late, AdminCall{cancel.dump()}, now);
    expect_stays_empty("a0");
    EXPECT_FALSE(leader().network.is_open(late));
  }
}

TEST_F(Orders, AJoinThatWasHeldUpWithItsHandshakeDoesNotBuryItsSuccessor) {
  add_directory_with(kLevels);
  start_with(four, 4096);
  const Instant connected = now;
  Join first = shard("a0").join;
  first.shard = first.predecessor = kNoShard;
  run_for(kStep);
  restart("a0");
  const uint64_t successor = shard("a0").join.process;
  ASSERT_EQ(server("a0").record.process, successor);
  set_state("a0", State::kPaused);
  run_for(1s);
  handshakes.caller_waited = now - connected;
  const LinkId late = leader().connect(Role::kServer, now);
  handshakes.caller_waited = {};
  deliver(leader().directory, late, first, now);
  run_for(1s);
  EXPECT_EQ(server("a0").record.process, successor);
}

TEST_F(Orders, AYesCoversOnlyTheLossThatWasShown) {
  start_with(four, 4096);
  copying = false;
  set_state("a0", State::kPaused);
  run_for(1s);
  const auto shown = [&] {
    Json call = admin({{"command", "declare_dead"}, {"server", "a0"}, {"dry_run", true}});
    call.erase("ok");
    call.update({{"command", "declare_dead"}, {"server", "a0"}});
    return call;
  };
  const Json agreed = shown();
  ASSERT_EQ(agreed["lost"], Json::object());
  restart("b0");
  run_until([&] { return status()["pages_unavailable"] > 0; });
  ASSERT_EQ(admin({{"command", "declare_dead"}, {"server", "b0"}})["ok"], true);
  EXPECT_EQ(admin(agreed)["code"], "refused");
  EXPECT_EQ(status()["pages_lost"], 0);
  EXPECT_EQ(admin(shown())["ok"], true);
  EXPECT_GT(status()["pages_lost"], 0);
}

TEST_F(Orders, ACancelReachesAStopWhoseDrainWasRefused) {
  start_with({"a", "b"}, 1024);
  const Json stop{{"process", shard("a").join.process}, {"drain_cancels", status_of("a")["drain_cancels"]}};
  ASSERT_EQ(drain("a", stop)["code"], "no_space");
  admin({{"command", "cancel_drain"}, {"server", "a"}});
  add_directory();
  kill_leader();
  add("c");
  add("d");
  EXPECT_THAT(drain("a", stop).dump(), HasSubstr("cancelled"));
  EXPECT_FALSE(server("a").is_draining());
}

TEST_F(Orders, AShardThatSendsForTwoDrainsGetsARateForEach) {
  start_with({"a", "b", "c", "d", "e", "f"}, 8192);
  copying = false;
  drain("a", {{"rate", 64 * kPageSize}});
  drain("b");
  run_for(1s);
  size_t shared = 0;
  for (const FakeShard& each : shards) {
    for (const Pace& pace : each.paces) {
      EXPECT_EQ(pace, (Pace{raw(server("b").record.id), {shard("b").join.shard}, 0}));
      EXPECT_GT(each.pages_per_second, 0);
      ++shared;
    }
  }
  EXPECT_GT(shared, 0);
}

TEST_F(Orders, SendersHearWhichDrainHasAnOperatorsRate) {
  start_with({"a", "b", "c", "d", "e", "f"}, 8192);
  copying = false;
  const auto rated = [&] {
    run_for(1s);
    std::set<ShardId> all;
    for (const FakeShard& each : shards) all.insert(each.rated.begin(), each.rated.end());
    return all;
  };
  drain("a", {{"rate", 64 * kPageSize}});
  drain("b");
  EXPECT_EQ(rated(), std::set{shard("a").join.shard});
  drain("a", {{"rate", 0}});
  EXPECT_TRUE(rated().empty());
}

TEST_F(Orders, ADrainDoesNotWaitForASlowerOneToMoveTheOtherCopy) {
  start_with({"a", "b", "c", "d", "e", "f"}, 8192);
  copying = false;
  drain("a", {{"rate", kPageSize}});
  run_for(100ms);
  const auto [range, move] = table().moves().entries(kEverything).at(0);
  const Placement run = table().runs().find(range.first)->value;
  const std::string mate = name_of(move.of_primary() ? run.backup : run.primary);
  // Only the faster drain's moves come to an end.
  const auto finish_moves_from_mate = [&] {
    for (const auto& [part, each] : table().moves().entries(kEverything)) {
      if (name_of(each.from) != mate) continue;
      const FakeShard& sender = shard(name_of(each.sender));
      if (each.of_primary()) {
        deliver(leader().directory, sender.link, Publish{part, each.id}, now);
      } else {
        deliver(leader().directory, sender.link, Filled{part, each.id}, now);
      }
    }
  };
  drain(mate, {{"rate", kPageSize}});
  run_until([&] {
    finish_moves_from_mate();
    return server(mate).usage.leaving == 0 && status_of(mate)["drain"]["blocked"].is_string();
  });
  run_for(1s);
  EXPECT_THAT(status_of(mate)["drain"]["blocked"].dump(), HasSubstr("the other copy of its pages"));

  drain(mate, {{"rate", 0}});
  run_until([&] {
    finish_moves_from_mate();
    return server(mate).usage.copies == 0;
  });
  EXPECT_GT(server("a").usage.leaving, 0);
}

TEST_F(Orders, EachDrainCountsOnlyItsOwnPages) {
  start_with({"a", "b", "c", "d", "e", "f"}, 8192);
  copying = false;
  // In batches, or every other server would send for both.
  for (const char* name : {"a", "b"}) admin({{"command", "drain"}, {"server", name}, {"batch", 8192}});
  run_for(1s);
  const auto sends_for_a_alone = [&](const FakeShard& each) {
    const auto moves = table().moves().entries(kEverything);
    const auto sends_for = [&](const char* name) {
      return std::ranges::any_of(moves, [&](const auto& move) {
        return move.value.sender == each.join.shard && name_of(move.value.from) == name;
      });
    };
    return sends_for("a") && !sends_for("b");
  };
  const auto sender = std::ranges::find_if(shards, sends_for_a_alone);
  ASSERT_NE(sender, shards.end());
  sender->pages_sent += 100;
  run_for(1s);
  EXPECT_EQ(status_of("a")["drain"]["copies_sent"], 100);
  EXPECT_EQ(status_of("b")["drain"]["copies_sent"], 0);

  // Of the next hundred, 30 are for the other drain and 60 for a repair.
  Report report = sender->report;
  report.pages_sent = sender->pages_sent += 100;
  report.paced = {{raw(server("b").record.id), 30}, {0, 60}};
  deliver(leader().directory, sender->link, report, now);
  run_for(1s);
  EXPECT_EQ(status_of("a")["drain"]["copies_sent"], 110);
  EXPECT_EQ(status_of("b")["drain"]["copies_sent"], 30);
}

using StoppedPool = Stage;

TEST_F(StoppedPool, SaysThatItIsStoppedAndNotThatItLacksRoom) {
  keeping = {.outlives_process = true, .disk = 1, .free_bytes = 4000, .needed_bytes = 1000};
  start(4);
  create("r", 1024);
  run_for(1s);
  ASSERT_EQ(admin({{"command", "stop"}})["ok"], true);
  EXPECT_EQ(admin({{"command", "drain"}, {"server", "s0"}})["error"], "the pool is stopped");
  const RegionReply refusal = create("more", 1);
  EXPECT_EQ(refusal.status, Status::unavailable);
  EXPECT_EQ(refusal.message, "the pool is stopped");
}

}  // namespace
}  // namespace pagepool
