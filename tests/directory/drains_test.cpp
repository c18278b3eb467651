#include <set>

#include "directory/planning/move_planner.h"
#include "protocol/beat.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class Drains : public Stage {
 protected:
  void SetUp() override {
    settings.move_slice_pages = 32;
    start(4, {.capacity_pages = 8192, .shards = 2});
    create("r", 16384);
    run_for(settings.heartbeat * 2);
  }

  Json drain(Json fields = Json::object()) {
    fields.update({{"command", "drain"}, {"server", "s0"}});
    return admin(fields);
  }
  void run_until_drained() {
    run_until([&] { return status_of("s0")["state"] == "drained"; }, 60s);
    EXPECT_EQ(server("s0").usage.copies, 0);
    expect_views_agree();
  }
};

TEST_F(Drains, BothKindsOfCopyLeaveEveryShardFromTheStartAndWithoutAPause) {
  copying = false;
  const uint64_t copies = drain()["copies"];
  run_for(100ms);
  for (const ShardEntry* shard : server("s0").members) {
    EXPECT_EQ(shard->usage.leaving_primaries, 4 * 128);
    EXPECT_GT(shard->usage.leaving, shard->usage.leaving_primaries);
  }
  EXPECT_EQ(status_of("s0")["drain"]["safe_to_switch_off"], false);
  copying = true;
  while (server("s0").usage.copies > 0) {
    ASSERT_TRUE(!table().moves().empty() || !leader().directory.is_settled());
    step();
  }
  run_until_drained();
  EXPECT_EQ(copies_moved, copies);
}

class LargeDrains : public Stage {
 protected:
  void SetUp() override {
    start(4, {.capacity_pages = 1U << 17U, .shards = 1});
    create("r", 1U << 17U);
    run_for(settings.heartbeat * 2);
  }
};

TEST_F(LargeDrains, MostBackupsLeaveBeforeThePrimaries) {
  const Usage& usage = server("s0").usage;
  const Usage before = usage;
  admin({{"command", "drain"}, {"server", "s0"}});
  run_until([&] { return usage.leaving_primaries > 0; }, 60s);
  EXPECT_LT(usage.copies - usage.primaries, (before.copies - before.primaries) / 2);
  run_until([&] { return usage.copies == 0; }, 60s);
}

class DrainsAmongMany : public Stage {
 protected:
  void SetUp() override {
    start(8, {.capacity_pages = 1U << 17U, .shards = 1});
    create("r", 1U << 18U);
    run_for(settings.heartbeat * 2);
  }

  /// Drains s0, and returns how many pages it was told to send itself.
  uint64_t sent_by_itself(Json command) {
    command.update({{"command", "drain"}, {"server", "s0"}});
    admin(command);
    std::set<PageKey> seen;
    uint64_t sent = 0;
    run_until(
        [&] {
          for (const auto& [range, move] : table().moves().entries(kEverything)) {
            if (move.of_primary() && !move.swaps && seen.insert(range.end).second) sent += range.size();
          }
          return server("s0").usage.copies == 0;
        },
        60s);
    expect_views_agree();
    return sent;
  }
};

TEST_F(DrainsAmongMany, EveryPartnerSendsAtOnce) {
  copying = false;
  admin({{"command", "drain"}, {"server", "s0"}});
  run_for(100ms);
  const ShardEntry& shard = *server("s0").members.front();
  ASSERT_EQ(shard.partners.size(), 7);
  for (const auto& [partner, pages] : shard.partners)
    EXPECT_GT(directory::moves_sent_by(table().shard(partner)), 0);
}

TEST_F(DrainsAmongMany, TheServerItselfSendsNextToNothing) {
  const uint64_t primaries = server("s0").usage.primaries;
  EXPECT_LT(sent_by_itself(Json::object()), primaries / 4);
}

TEST_F(DrainsAmongMany, InBatchesItSendsItsPrimaries) {
  const uint64_t primaries = server("s0").usage.primaries;
  EXPECT_EQ(sent_by_itself({{"batch", 4096}}), primaries);
}

TEST_F(Drains, ItIsNotSafeUntilThePrimariesHaveHeard) {
  drain();
  run_until([&] { return server("s0").usage.copies == 0; });
  EXPECT_EQ(Json::parse(leader().directory.status())["servers"][0]["state"], "draining");
  run_until_drained();
}

TEST_F(Drains, NorIfItIsEvictedBeforeTheyHave) {
  drain();
  run_until([&] { return server("s0").usage.copies == 0; });
  for (FakeShard& one : shards) one.reaches_directory = false;
  kill("s0");
  step();
  ASSERT_EQ(admin({{"command", "declare_dead"}, {"server", "s0"}})["ok"], true);
  EXPECT_EQ(status_of("s0")["drain"]["safe_to_switch_off"], false);
  for (FakeShard& one : shards) one.reaches_directory = true;
  run_until([&] { return status_of("s0")["drain"]["safe_to_switch_off"] == true; });
}

TEST_F(Drains, PageByPageTheTableEndsAsSmallAsItBegan) {
  const size_t runs = table().runs().size();
  drain({{"batch", 1}});
  size_t most = 0;
  run_until(
      [&] {
        most = std::max(most, table().runs().size());
        for (const auto& [range, move] : table().moves().entries(kEverything))
          EXPECT_TRUE(!move.of_primary() || range.size() == 1);
        return server("s0").usage.copies == 0;
      },
      60s);
  run_for(1s);
  EXPECT_EQ(table().runs().size(), runs);
  EXPECT_LT(most, runs + server("s0").record.drain.copies / 2);
}

TEST_F(Drains, AReplacementTakesEverything) {
  add_server("new", {.capacity_pages = 8192, .shards = 2});
  run_for(2s);
  const uint64_t copies = drain({{"replacement", "new"}})["copies"];
  run_until_drained();
  run_for(20s);
  EXPECT_EQ(server("new").usage.copies, copies);
  EXPECT_EQ(copies_moved, copies);
}

TEST_F(Drains, PausesResumesAndOutlivesTheLeader) {
  drain({{"batch", 64}});
  run_for(50ms);
  drain({{"paused", true}});
  const uint64_t left = server("s0").usage.copies;
  kill_leader();
  run_for(10s);
  EXPECT_EQ(server("s0").usage.copies, left);
  EXPECT_EQ(drain({{"paused", false}})["drain"]["batch"], 64);
  kill_leader();
  run_until_drained();
}

using ManyPartners = Stage;

TEST_F(ManyPartners, ShareAUsualRateUnlessTheOperatorGivesOne) {
  start(14, {.shards = 2});
  create("r", 400'000);
  copying = false;
  const auto total_after = [&](uint64_t rate) {
    admin({{"command", "drain"}, {"server", "s0"}, {"rate", rate * kPageSize}});
    run_for(200ms);
    double total = 0;
    for (const FakeShard& one : shards) {
      if (name_of(one.join.shard) != "s0") total += static_cast<double>(one.pages_per_second);
    }
    return total;
  };
  EXPECT_NEAR(total_after(0), 600'000, 26);
  EXPECT_NEAR(total_after(2'000'000), 2'000'000, 26);
}

TEST_F(Drains, KeepsToItsRate) {
  const uint64_t copies = drain({{"rate", 1024 * kPageSize}})["copies"];
  uint64_t limit = 0;
  const Duration took = run_until([&] {
    limit = std::max(limit, shard("s0").pages_per_second);
    return server("s0").usage.copies == 0;
  });
  EXPECT_NEAR(took / 1.0s, copies / 1024.0, 0.5);
  EXPECT_EQ(limit, 1024);
}

TEST_F(Drains, StatusSaysWhenItWillEndUnlessItIsPaused) {
  drain({{"rate", 1024 * kPageSize}});
  run_for(4500ms);
  const double forecast = status_of("s0")["drain"]["seconds_left"];
  EXPECT_NEAR(forecast, static_cast<double>(server("s0").usage.copies) / 1024, 2);
  drain({{"existing", true}, {"paused", true}});
  run_for(settings.heartbeat);
  EXPECT_TRUE(status_of("s0")["drain"]["seconds_left"].is_null());
}

TEST_F(Drains, TheTimeLeftCountsOnlyWrittenPages) {
  const PageKey first = all_runs().front().range.first;
  written = {first, first + 4096};
  run_for(settings.heartbeat * 2);
  const double held = status_of("s0")["pages_held"];
  ASSERT_LT(held, server("s0").usage.copies / 2);
  copying = false;
  drain();
  for (int tenth = 0; tenth < 50; ++tenth) {
    shard("s0").pages_sent += 10;
    run_for(100ms);
  }
  const Json forecast = status_of("s0")["drain"]["seconds_left"];
  ASSERT_TRUE(forecast.is_number());
  EXPECT_NEAR(forecast.get<double>(), held / 100, 2);
}

TEST_F(Drains, WhatIsLeftFallsAsPagesAreSentButNotToZeroBeforeTheirMovesEnd) {
  copying = false;
  drain();
  run_for(1s);
  const Usage usage = server("s0").usage;
  ASSERT_GT(usage.leaving, 100U);
  shard("s0").pages_sent += 100;
  run_for(1s);
  EXPECT_EQ(status_of("s0")["drain"]["copies_left"], usage.copies - 100);
  shard("s0").pages_sent += usage.copies;  // As when moves fail and begin again.
  run_for(1s);
  EXPECT_EQ(status_of("s0")["drain"]["copies_left"], usage.copies - usage.leaving + 1);
  EXPECT_EQ(status_of("s0")["copies"], usage.copies);
}

TEST_F(Drains, ADropInTheMiddleLetsServersGiveMemoryBack) {
  admin({{"command", "rebalance"}, {"enabled", false}});
  const uint64_t ready = shard("s1").likely_pages;
  copying = false;
  drain();
  run_for(2s);
  EXPECT_EQ(shard("s1").likely_pages, ready);
  const PageKey first = all_runs().front().range.first;
  written = {first, first + 1024};  // As after a drop, which leaves another region's moves running.
  run_for(2s);
  ASSERT_FALSE(table().moves().empty());
  EXPECT_LT(shard("s1").likely_pages, ready / 4);
}

TEST_F(Drains, StatusNamesTheLimitAndFollowsItToTheReceiver) {
  copying = false;
  add_server("spare", {.capacity_pages = 8192, .shards = 2});
  run_for(settings.heartbeat);
  drain({{"replacement", "spare"}});
  const auto limit_after = [&](Bottleneck sending) {
    for (FakeShard& each : shards) {
      each.sending = sending;
      each.receiving = Bottleneck::kMemory;
    }
    run_for(4s);
    return status_of("s0")["drain"];
  };
  EXPECT_EQ(limit_after(Bottleneck::kAccesses)["limit"], "accesses");
  const Json waiting = limit_after(Bottleneck::kReceiver);
  EXPECT_EQ(waiting["limit"], "memory");
  EXPECT_EQ(waiting["limit_server"], "spare");
  EXPECT_TRUE(waiting["seconds_left"].is_null());
  EXPECT_TRUE(limit_after(Bottleneck::kNone)["limit"].is_null());
}

TEST_F(Drains, ADryRunAndARefusalChangeNothing) {
  const uint64_t index = table().position().index;
  EXPECT_EQ(drain({{"dry_run", true}})["copies"], server("s0").usage.copies);
  EXPECT_EQ(drain({{"existing", true}, {"paused", true}})["code"], "refused");
  EXPECT_EQ(drain({{"replacement", "nobody"}})["code"], "not_found");
  EXPECT_EQ(table().position().index, index);
  create("more", 256);
  EXPECT_EQ(drain()["missing_bytes"], 512 * kPageSize);
  EXPECT_FALSE(server("s0").is_draining());
}

TEST_F(Drains, ADrainedServerStaysEmptyUntilItsDrainIsCancelled) {
  drain();
  run_until_drained();
  kill("s1");
  run_for(20s);
  EXPECT_EQ(server("s0").usage.copies, 0);
  kill("s0");
  add_server("s0", {.capacity_pages = 8192, .shards = 2});
  run_for(20s);
  EXPECT_EQ(server("s0").usage.copies, 0);
  admin({{"command", "cancel_drain"}, {"server", "s0"}});
  run_until([&] { return server("s0").usage.copies > 0; });
}

TEST_F(Drains, ACancelledDrainStopsAtOnce) {
  copying = false;
  drain();
  run_for(100ms);
  admin({{"command", "cancel_drain"}, {"server", "s0"}});
  EXPECT_TRUE(table().moves().empty());
  EXPECT_EQ(status_of("s0")["state"], "up");
}

TEST_F(Drains, SurvivesTheDeathOfATarget) {
  drain();
  run_for(30ms);
  kill("s2");
  run_until_drained();
  EXPECT_EQ(status()["pages_short_of_copies"], 0);
}

TEST_F(Drains, SlicesAndOperatorsCallsThatComeBetweenTwoBeatsShareOneCommit) {
  copying = false;
  drain();
  run_for(100ms);
  const auto moves = server("s0").members[0]->moves.entries(kEverything);
  const auto [range, move] =
      *std::ranges::find_if(moves, [](const auto& entry) { return entry.value.of_primary(); });
  FakeProcess& process = leader();
  const auto pass = [&](Duration time) {
    now += time;
    for (int turn = 0; turn < 4; ++turn) process.step(etcd, now);
  };
  pass(next_beat({}, now) - now);
  const uint64_t commits = process.directory.counters().commits;
  const LinkId watcher = process.connect(Role::kOperator, now);
  constexpr Duration kAhead = 7h + 3ms;  // The source's clock.
  for (PageKey key = range.first; key < range.first + 4; ++key) {
    pass(2ms);
    deliver(process.directory, shard("s0").link, Publish{only(key), move.id, now + kAhead}, now);
    deliver(process.directory, watcher, AdminCall{R"({"command": "status"})"}, now);
  }
  pass(1ms);
  EXPECT_EQ(table().runs().find(range.first)->value.primary, move.from);
  pass(1ms);
  EXPECT_EQ(table().runs().find(range.first + 3)->value.primary, move.to);
  EXPECT_EQ(process.directory.counters().commits, commits + 1);
  EXPECT_EQ(process.network.take<AdminReply>(watcher).size(), 4U);
  EXPECT_EQ(process.network.take<View>(shard("s0").link).back().message.beat, now + kAhead);
}

TEST_F(Drains, AnAbandonedMoveIsTriedAgainAndAStalePublishIgnored) {
  copying = false;
  drain();
  run_for(100ms);
  const auto moves = server("s0").members[0]->moves.entries(kEverything);
  const auto [range, move] =
      *std::ranges::find_if(moves, [](const auto& entry) { return entry.value.of_primary(); });
  deliver(leader().directory, shard("s0").link, Abandon{range, move.id}, now);
  deliver(leader().directory, shard("s0").link, Publish{range, move.id}, now);
  run_for(2 * kBeat);
  EXPECT_EQ(table().runs().find(range.first)->value.primary, move.from);
  EXPECT_GT(table().runs().find(range.first)->value.epoch, move.id);
  copying = true;
  run_until_drained();
}

}  // namespace
}  // namespace pagepool
