// Counts what the planner asks of each server while pages move, and what each has of each region afterwards.
#include <fmt/core.h>

#include "tests/directory/stage.h"

namespace pagepool {
namespace {

struct Shape {
  size_t servers = 0;
  uint32_t shards = 0;
};

/// Of a drain of s0 onto the others.
struct DrainCounts {
  double over_least_time = 0;  ///< Its time over what the rate allows.
  /// Parts of its primaries: the most that partners had at one time and had yet to send,
  double handed_over_early = 0;
  double handed_over =
      0;  ///< and what they had on average. Half of the copies can go before any: so a quarter.
  /// A server's part of the rate as a sender, in equal parts of all partners, in the worst tenth of the
  /// drain.
  double busiest_sender = 0;
  double busiest_receiver = 0;
  size_t split_extents = 0;
};

class LevelLoads : public Stage, public testing::WithParamInterface<Shape> {
 protected:
  static constexpr uint64_t kPagesOfShard = 600'000;

  DrainCounts count_drain(uint64_t rate) {
    const Usage& usage = server("s0").usage;
    const Usage before = usage;
    const size_t runs = table().runs().size();
    const auto part =
        static_cast<double>(before.copies) / 10 / static_cast<double>(server("s0").partners.size());
    std::vector<Range> primaries;
    for (const auto& [range, run] : all_runs()) {
      if (name_of(run.primary) == "s0") primaries.push_back(range);
    }
    admin({{"command", "rebalance"}, {"enabled", false}});
    admin({{"command", "drain"}, {"server", "s0"}, {"rate", rate * kPageSize}});
    DrainCounts counts;
    const Instant began = now;
    const Duration least = Duration{1s} * before.copies / rate;
    for (int tenth = 1; usage.copies > 0 && tenth <= 20; ++tenth) {
      std::map<std::string, double> sent;
      std::map<std::string, double> received;
      for (; usage.copies > 0 && now < began + least * tenth / 10; step()) {
        const auto of_primaries = [&](uint64_t pages) {
          return static_cast<double>(pages) / static_cast<double>(before.primaries);
        };
        counts.handed_over_early = std::max(counts.handed_over_early, of_primaries(swapped_in(primaries)));
        counts.handed_over += of_primaries(before.primaries - usage.primaries);
        tally_rates(sent, received);
      }
      for (const auto& [name, pages] : sent)
        counts.busiest_sender = std::max(counts.busiest_sender, pages / part);
      for (const auto& [name, pages] : received)
        counts.busiest_receiver = std::max(counts.busiest_receiver, pages / part);
    }
    counts.over_least_time = (now - began) / (1.0 * least);
    counts.handed_over /= static_cast<double>((now - began) / kStep);
    run_for(3 * settings.grace());
    counts.split_extents = table().runs().size() - runs;
    return counts;
  }

 private:
  uint64_t swapped_in(const std::vector<Range>& primaries) {
    uint64_t pages = 0;
    for (const Range keys : primaries) {
      table().runs().for_each(keys, [&](Range range, const Placement& run) {
        if (name_of(run.backup) == "s0") pages += range.size();
      });
    }
    return pages;
  }

  /// Adds one step of each sender's rate, which its moves share.
  void tally_rates(std::map<std::string, double>& sent, std::map<std::string, double>& received) {
    for (const FakeShard& one : shards) {
      std::vector<ShardId> receivers;
      table().shard(one.join.shard).moves.for_each(kEverything, [&](Range /*range*/, const Move& move) {
        if (move.sender == one.join.shard && !move.swaps) receivers.push_back(move.to);
      });
      for (const ShardId to : receivers) {
        const double pages = static_cast<double>(one.pages_per_second) * (kStep / 1.0s) /
                             static_cast<double>(receivers.size());
        sent[one.join.profile.server] += pages;
        received[name_of(to)] += pages;
      }
    }
  }
};

TEST_P(LevelLoads, ADrainOntoTheOthersKeepsToItsRateAndBurdensNoServerEarlyOrAlone) {
  const auto [servers, shards_each] = GetParam();
  start(servers, {.shards = shards_each});
  create("r", kPagesOfShard * servers * shards_each / 2);
  run_for(settings.heartbeat * 2);
  const DrainCounts counts = count_drain(100'000 * shards_each);
  RecordProperty("counts", fmt::format("{:.2f} {:.2f} {:.2f} {:.2f} {:.2f}", counts.over_least_time,
                                       counts.handed_over_early, counts.handed_over, counts.busiest_sender,
                                       counts.busiest_receiver));
  EXPECT_LT(counts.over_least_time, 1.05);
  EXPECT_LT(counts.handed_over, 0.4);
  EXPECT_LT(counts.handed_over_early, 0.2);
  EXPECT_LT(counts.busiest_sender, 1.25);
  EXPECT_LT(counts.busiest_receiver, 2.5);  // Two partners may send to one server.
  EXPECT_EQ(counts.split_extents, 0);
}

INSTANTIATE_TEST_SUITE_P(Shapes, LevelLoads, testing::Values(Shape{6, 1}, Shape{24, 1}, Shape{32, 2}));

using FastDrains = Stage;

TEST_F(FastDrains, SwapInSlicesThatKeepUpWithTheRate) {
  start(6);
  ASSERT_EQ(create("r", 1'800'000).status, Status::ok);
  run_for(settings.heartbeat * 2);
  const auto slice_at = [&](uint64_t rate) {
    EXPECT_EQ(admin({{"command", "drain"}, {"server", "s0"}, {"rate", rate * kPageSize}})["ok"], true);
    const Epoch asked = table().totals().horizon;
    uint32_t slice = 0;
    run_until([&] {
      for (const auto& [range, run] : all_runs())
        slice = run.swaps() && run.since > asked ? run.slice : slice;
      return slice > 0;
    });
    return slice;
  };
  EXPECT_EQ(slice_at(100'000), settings.move_slice_pages);
  EXPECT_EQ(slice_at(300'000), 3000);
}

using DrainsOntoFive = Stage;

TEST_F(DrainsOntoFive, TheServerSendsItsOwnPrimariesOnceAPartnerHasFailed) {
  start(6);
  ASSERT_EQ(create("r", 1'000'000).status, Status::ok);
  copying = false;
  admin({{"command", "drain"}, {"server", "s0"}});
  run_for(100ms);
  kill("s1");
  run_until([&] { return evictions() > 0; });
  copying = true;
  bool has_sent = false;
  run_until([&] {
    for (const auto& [range, move] : table().moves().entries(kEverything))
      has_sent = has_sent || (move.of_primary() && !move.swaps);
    return server("s0").usage.copies == 0;
  });
  EXPECT_TRUE(has_sent);
}

class Layouts : public Stage {
 protected:
  void make_regions(int count, uint64_t pages) {
    for (int index = 0; index < count; ++index)
      ASSERT_EQ(create(std::to_string(index), pages).status, Status::ok);
    run_for(settings.heartbeat * 2);
  }

  /// The runs a second that leave s0, or reach a new server, when no copy takes any time.
  double runs_a_second(const std::string& name, const Json& command, const std::function<bool()>& is_done) {
    const auto count = [&] {
      return std::ranges::count_if(all_runs(), [&](const auto& run) {
        return name_of(run.value.primary) == name || name_of(run.value.backup) == name;
      });
    };
    const auto before = count();
    admin(command);
    const Duration took = run_until(is_done);
    const double speed = static_cast<double>(std::abs(count() - before)) / (took / 1.0s);
    RecordProperty("runs_a_second", std::to_string(speed));
    return speed;
  }

  double drain() {
    return runs_a_second("s0", {{"command", "drain"}, {"server", "s0"}},
                         [&] { return server("s0").usage.copies == 0; });
  }

  double fill_new_server() {
    add_server("new");
    run_for(1s);
    const uint64_t share = 2 * table().pages() / table().servers().size();
    return runs_a_second("new", {{"command", "rebalance"}, {"now", true}},
                         [&] { return server("new").usage.planned_copies() > share * 9 / 10; });
  }

  /// A server's primaries of the regions `first` to `end`, in fair shares.
  double share_of(const std::string& name, int first, int end) {
    double own = 0;
    double all = 0;
    for (int index = first; index < end; ++index) {
      const Range keys = keys_of(*table().region_named(std::to_string(index)));
      table().runs().for_each(keys, [&](Range range, const Placement& run) {
        all += static_cast<double>(range.size());
        if (name_of(run.primary) == name) own += static_cast<double>(range.size());
      });
    }
    return own / all * static_cast<double>(table().servers().size());
  }

  void rebalance() {
    run_for(1s);
    admin({{"command", "rebalance"}, {"now", true}});
    run_until([&] { return status()["rebalance"]["active"] == false; });
  }
};

TEST_F(Layouts, ManySmallRegionsLeaveManyAtATime) {
  start(4);
  make_regions(600, 16);
  EXPECT_GT(drain(), 1500);
}

TEST_F(Layouts, SoDoLongRunsWithFewWrittenPages) {
  written = {};
  settings.move_slice_pages = 1U << 18U;  // A real shard counts only the written pages of a slice.
  start(4, {.overcommit = true});
  make_regions(1, 600U << 18U);
  EXPECT_GT(drain(), 1500);
}

TEST_F(Layouts, ManySmallRegionsReachANewServerManyAtATime) {
  start(4);
  make_regions(600, 16);
  EXPECT_GT(fill_new_server(), 750);
}

TEST_F(Layouts, ANewServerTakesItsShareOfEveryRegion) {
  start(16);
  make_regions(8, 16'384);
  add_server("new");
  rebalance();
  for (int region = 0; region < 8; ++region) EXPECT_NEAR(share_of("new", region, region + 1), 1, 0.65);
}

TEST_F(Layouts, AndOfRegionsThatHaveOneRunEach) {
  start(4);
  make_regions(600, 16);
  add_server("new");
  rebalance();
  for (const int first : {0, 200, 400}) EXPECT_NEAR(share_of("new", first, first + 200), 1, 0.4);
}

TEST_F(Layouts, AServerThatComesBackTakesPrimariesOfEveryRegion) {
  start(4);
  make_regions(4, 16'384);
  set_state("s0", FakeShard::State::kPaused);
  run_until([&] { return server("s0").members.empty(); });
  set_state("s0", FakeShard::State::kRunning);
  run_until_whole();
  ASSERT_EQ(server("s0").usage.primaries, 0);
  rebalance();
  for (int region = 0; region < 4; ++region) EXPECT_NEAR(share_of("s0", region, region + 1), 1, 0.5);
}

}  // namespace
}  // namespace pagepool
