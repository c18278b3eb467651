#include "server/scheduling/copy_budget.h"

#include <gtest/gtest.h>

namespace pagepool {
namespace {

/// A server whose accesses keep messages waiting for a millisecond on average.
class BusyThreads : public testing::Test {
 protected:
  /// Gives a repair credit for a second, and returns the pages for each access. A chunk comes `late` after
  /// its credit.
  double pages_for_access(Duration probe, Duration late) {
    constexpr uint64_t kAccesses = 20'000;
    const uint64_t before = stored_;
    for (uint64_t accesses = 0; accesses < kAccesses; ++accesses, now_ += 50us) {
      receive(accesses);
      if (budget_.claim_probe(now_)) budget_.on_probe(probe, 50us, 1ms);
      if (const uint32_t pages = give_credit(Priority::kRepair)) credits_.emplace_back(now_ + late, pages);
    }
    return static_cast<double>(stored_ - before) / kAccesses;
  }

  /// Before it has accesses, the server finds that its link carries this many pages a second.
  void try_link(double capacity) {
    budget_.plan_trial();
    for (Instant free_at = now_; budget_.continues_trial(now_); now_ += 50us) {
      receive(0);
      free_at = std::max(free_at, now_);
      if (budget_.claim_probe(now_)) budget_.on_probe(100us + (free_at - now_), 50us, 0s);
      if (const uint32_t pages = give_credit(Priority::kRebalance))
        credits_.emplace_back(free_at += time_for(pages, capacity), pages);
    }
  }

  static bool are_all_that_is_full(Duration round_trip, Duration shortest) {
    DelayGauge gauge;
    for (int round = 0; round < 2; ++round) {
      gauge.on_probe(round_trip, shortest, 1ms);
      gauge.end_round(Instant{1h}, false);
    }
    return gauge.only_threads_are_full();
  }

 private:
  void receive(uint64_t accesses) {
    for (; !credits_.empty() && credits_.front().first <= now_; credits_.pop_front()) {
      budget_.settle(credits_.front().second);
      stored_ += credits_.front().second;
    }
    meter_.set({.foreground_out = accesses * kPageSize, .copies_in = stored_, .accesses = accesses});
  }
  uint32_t give_credit(Priority priority) {
    return budget_.take(Direction::kIn, priority, kMostChunkPages, {}, booking_, now_);
  }

  CopyBudget budget_;
  Meter& meter_ = budget_.add_meter();
  CopyBudget::Booking booking_;
  std::deque<std::pair<Instant, uint32_t>> credits_;
  uint64_t stored_ = 0;
  Instant now_{1h};
};

TEST_F(BusyThreads, LeaveARepairAThirdOfTheirTime) { EXPECT_GT(pages_for_access(100us, 3ms), 2.8); }

TEST_F(BusyThreads, DoNotLetARepairFillAKnownLink) {
  try_link(60'000);
  const double share_of_link = pages_for_access(100us, 3ms) / 3;
  EXPECT_GT(share_of_link, 0.3);
  EXPECT_LT(share_of_link, 0.85);
}

TEST_F(BusyThreads, DoNotExplainAQueueAtThePort) {
  EXPECT_TRUE(are_all_that_is_full(3ms, 50us));
  EXPECT_FALSE(are_all_that_is_full(20ms, 50us));
  // The link has never been without it.
  EXPECT_FALSE(are_all_that_is_full(20ms, 20ms));
}

/// The largest chunk on a server with accesses, up to a pace of about 100,000 pages a second.
uint32_t largest_chunk(Priority priority, int shards) {
  CopyBudget budget;
  while (--shards > 0) std::ignore = budget.add_meter();
  Meter& meter = budget.add_meter();
  CopyBudget::Booking booking;
  uint32_t largest = 0;
  Instant now{1h};
  for (uint64_t accesses = 0, lately = 0; lately < 100;) {
    lately = 0;
    for (const Instant end = now + 1ms; now < end; now += 10us) {
      meter.set({.accesses = ++accesses});
      const uint32_t pages = budget.take(Direction::kOut, priority, kMostChunkPages, {}, booking, now);
      largest = std::max(largest, pages);
      lately += pages;
    }
  }
  return largest;
}

TEST(Chunks, ADrainsAreShorterThanARepairs) {
  EXPECT_EQ(largest_chunk(Priority::kDrain, 8), 8U);
  EXPECT_EQ(largest_chunk(Priority::kRepair, 8), kMostChunkPages);
}

TEST(Chunks, UnlessOneShardGetsThemAll) { EXPECT_EQ(largest_chunk(Priority::kDrain, 1), kMostChunkPages); }

/// A shard behind an endless link, which takes 4 us for each page that it sends.
class LoadedShard : public testing::Test {
 protected:
  static constexpr Duration kPageWork = 4us;

  /// Returns the share of its time that copies took, while accesses took `percent`.
  double copy_for(Duration length, int percent, Priority priority = Priority::kDrain) {
    constexpr Duration kStep = 20us;
    Duration copying{};
    for (const Instant end = now_ + length; now_ < end; now_ += kStep) {
      meter_.set({.accesses = ++accesses_});
      account_.count_work(worked_, now_);
      const Duration work =
          kPageWork * budget_.take(Direction::kOut, priority, kMostChunkPages, account_, booking_, now_);
      copying += work;
      worked_ += work + kStep * percent / 100;
    }
    return seconds(copying) / seconds(length);
  }

  CopyBudget budget_;
  Meter& meter_ = budget_.add_meter();
  CopyBudget::Booking booking_;
  TimeAccount account_;
  uint64_t accesses_ = 0;
  Duration worked_{};
  Instant now_{1h};
};

TEST_F(LoadedShard, GivesADrainOnlyWhatLeavesItSomeSlack) {
  copy_for(2s, 10);
  EXPECT_GT(copy_for(100ms, 10), 0.45);
  EXPECT_NEAR(0.6 + copy_for(100ms, 60), 0.66, 0.03);
}

TEST_F(LoadedShard, StillDrainsWhenItHasNoSlack) {
  copy_for(2s, 100);
  EXPECT_NEAR(copy_for(100ms, 100), 0.032, 0.002);
}

TEST_F(LoadedShard, KeepsNoSlackFromARepair) {
  copy_for(2s, 70, Priority::kRepair);
  EXPECT_GT(copy_for(100ms, 70, Priority::kRepair), 0.3);
}

TEST_F(LoadedShard, SoonForgetsAPauseInTheMiddleOfItsWork) {
  copy_for(2s, 10);
  worked_ += 1min;
  EXPECT_GT(copy_for(100ms, 10), 0.42);
}

}  // namespace
}  // namespace pagepool
