// The windows that hold back the messages of moves and repairs which carry no page.
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

constexpr Instant kNow{1h};

TEST(Exchanges, AllShardsOfAServerHaveFourRevocationsUnanswered) {
  CopyBudget budget;
  std::vector<Exchanges::Place> places;
  while (auto place = budget.begin_revocation(kNow, kNow + 50ms)) places.push_back(std::move(place));
  EXPECT_EQ(places.size(), 4);
  places.back().reset();
  places.back() = budget.begin_revocation(kNow, kNow + 60ms);
  EXPECT_TRUE(places.back());
  EXPECT_FALSE(budget.begin_revocation(kNow + 49ms, kNever));
  EXPECT_TRUE(budget.begin_revocation(kNow + 50ms, kNever));
}

TEST(Exchanges, ADrainHoldsBackNoRepairAndNothingHoldsBackAMerge) {
  CopyBudget budget;
  std::vector<Exchanges::Place> places;
  for (const Priority priority :
       {Priority::kDrain, Priority::kRepair, Priority::kAwaited, Priority::kAwaited})
    EXPECT_TRUE(places.emplace_back(budget.begin_transfer(priority, kNow)));
  EXPECT_FALSE(budget.begin_transfer(Priority::kDrain, kNow));
  EXPECT_FALSE(budget.begin_transfer(Priority::kRepair, kNow));
}

/// A server that always has more transfers to begin, on a route of 2 ms.
class ManyBeginnings : public testing::Test {
 protected:
  /// How many may begin at once, after probes have taken so long for a second.
  size_t after(Duration round_trip) {
    for (const Instant end = now_ + 1s; now_ < end; now_ += 1ms) {
      std::ignore = at_once();
      if (budget_.take(Direction::kOut, {Priority::kDrain}, 1, booking_, now_) > 0)
        budget_.on_probe(round_trip, 2ms, 0s);
    }
    return at_once();
  }
  size_t at_once() {
    std::vector<Exchanges::Place> places;
    while (auto place = budget_.begin_transfer(Priority::kDrain, now_)) places.push_back(std::move(place));
    return places.size();
  }

  CopyBudget budget_;
  CopyBudget::Booking booking_;
  Instant now_ = kNow;
};

TEST_F(ManyBeginnings, GetMoreRoomOnlyWhileProbesMeetNoQueue) {
  EXPECT_EQ(after(4ms), 1);
  EXPECT_GT(after(2500us), 8);
  EXPECT_EQ(after(4ms), 1);
}

TEST_F(ManyBeginnings, StartFromOneAfterABreak) {
  ASSERT_GT(after(2ms), 1);
  now_ += 2s;
  EXPECT_EQ(at_once(), 1);
}

/// The shard is to copy three ranges to kThird.
class Beginnings : public ShardStage {
 protected:
  void SetUp() override {
    start(pair(kSelf, kSecond, 1));
    for (uint64_t page = 0; page < 3; ++page) {
      Placement moving = pair(kSelf, kSecond, 2 + page);
      moving.incoming = kThird;
      change(only(kRun.first + page), moving);
    }
  }
};

TEST_F(Beginnings, EachWaitsForTheFirstReceiptOfTheLast) {
  for (int move = 0; move < 3; ++move) {
    confirm_pages(kThird);
    EXPECT_EQ(network_.take<Filled>(directory()).size(), 1);
  }
}

TEST_F(Beginnings, ASilentReceiverHoldsUpTheNextOnlyForAWhile) {
  pass(49ms);
  EXPECT_EQ(network_.take<Ask>(bulk(kThird)).size(), 1);
  pass(2ms);
  EXPECT_EQ(network_.take<Ask>(bulk(kThird)).size(), 1);
}

/// The shard is to get a copy from kSecond.
class Arrivals : public ShardStage {
 protected:
  size_t leases_asked_of(ShardId shard) {
    return bulk(shard) != kNoLink ? network_.take<Ping>(partner(shard)).size() : 0;
  }
};

TEST_F(Arrivals, ATargetAsksForItsLeaseWithTheFirstChunk) {
  start(pair(kSecond, kSelf, 1));
  Placement intent = pair(kSecond, kThird, 1);
  intent.target = kSelf;
  intent.since = Epoch{2};
  intent.slice = 256;
  change(kRun, intent);
  EXPECT_EQ(leases_asked_of(kThird), 0);
  tell(connect_peer(kSecond), Pages{1, Purpose::kMove, Epoch{2}, kSecond, kRun});
  EXPECT_EQ(leases_asked_of(kThird), 1);
}

TEST_F(Arrivals, ANewBackupDoesNotDialTheOneThatItReplaces) {
  Placement moving = pair(kSecond, kThird, 1);
  moving.incoming = kSelf;
  start(moving);
  pass(kStageSettings.heartbeat);
  EXPECT_NE(bulk(kSecond), kNoLink);
  EXPECT_EQ(bulk(kThird), kNoLink);
}

}  // namespace
}  // namespace pagepool
