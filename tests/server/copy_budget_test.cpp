#include "server/scheduling/copy_budget.h"

#include <gtest/gtest.h>

#include "server/scheduling/reservations.h"

namespace pagepool {
namespace {

Claim claim_of(Priority priority) { return {priority, reservation_of({priority}, Calls::kPatient).share}; }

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
    return budget_.take(Direction::kIn, claim_of(priority), kMostChunkPages, booking_, now_);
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

/// A server with accesses, behind a link that shows no queue.
class Chunks : public testing::Test {
 protected:
  /// Raises the pace to about `pages` a millisecond, and returns the largest chunk.
  uint32_t speed_up_to(uint32_t pages, Priority priority) {
    uint32_t largest = 0;
    for (uint64_t lately = 0; lately < pages;) {
      lately = 0;
      for (const Instant end = now_ + 1ms; now_ < end; now_ += 10us) {
        meter_.set({.accesses = ++accesses_});
        const uint32_t taken =
            budget_.take(Direction::kOut, claim_of(priority), kMostChunkPages, booking_, now_);
        largest = std::max(largest, taken);
        lately += taken;
      }
    }
    return largest;
  }

  /// How many chunks of six pages may leave in `span`, if all have credit.
  int sent_in(Duration span, Priority priority) {
    constexpr int kCredits = 100;
    int sent = 0;
    for (const Instant end = now_ + span; now_ <= end && sent < kCredits; now_ += 1us)
      sent += budget_.send_at(claim_of(priority), 6, now_) == now_ ? 1 : 0;
    return sent;
  }

  CopyBudget budget_;
  Meter& meter_ = budget_.add_meter();
  CopyBudget::Booking booking_;
  uint64_t accesses_ = 0;
  Instant now_{1h};
};

TEST_F(Chunks, ADrainsHoldALinkOfTwoGigabitsForAboutATenthOfAMillisecond) {
  EXPECT_NEAR(speed_up_to(38, Priority::kDrain), 6, 1);
}

TEST_F(Chunks, ARepairsAreWhole) { EXPECT_EQ(speed_up_to(50, Priority::kRepair), kMostChunkPages); }

TEST_F(Chunks, SoAreADrainsOnAFastLink) { EXPECT_EQ(speed_up_to(120, Priority::kDrain), kMostChunkPages); }

TEST_F(Chunks, ADrainsLeaveEvenlyThoughTheirCreditComesAtOnce) {
  speed_up_to(38, Priority::kDrain);
  EXPECT_LE(sent_in(100us, Priority::kDrain), 3);
  EXPECT_NEAR(sent_in(6ms, Priority::kDrain), 50, 10);
  EXPECT_EQ(sent_in(100us, Priority::kRepair), 100);
}

}  // namespace
}  // namespace pagepool
