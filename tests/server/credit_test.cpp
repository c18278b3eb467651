#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class Credits : public ShardStage {
 protected:
  static constexpr uint32_t kMany = 100'000;

  void SetUp() override {
    start(pair(kSecond, kSelf, 1));
    second_ = connect_peer(kSecond);
    third_ = connect_peer(kThird);
  }

  /// How many credits a sender gets in `span`. One that `uses` them answers each with a chunk.
  std::map<LinkId, size_t> credits_in(Duration span, const std::set<LinkId>& uses) {
    std::map<LinkId, size_t> counts;
    for (const Instant end = now_ + span; now_ < end; pass(100us)) {
      for (const LinkId link : {second_, third_}) {
        for (const auto& [credit, none] : network_.take<Credit>(link)) {
          ++counts[link];
          if (uses.contains(link)) tell(link, Pages{.transfer = credit.transfer, .range = kRun});
        }
      }
    }
    return counts;
  }

  LinkId second_{};
  LinkId third_{};
};

TEST_F(Credits, NoMoreIsGivenThanWasAskedFor) {
  tell(second_, Ask{7, Priority::kDrain, 1});
  EXPECT_EQ(credits_in(50ms, {second_})[second_], 1U);
}

TEST_F(Credits, SendersOfOnePriorityTakeTurns) {
  tell(second_, Ask{1, Priority::kDrain, kMany});
  tell(third_, Ask{1, Priority::kDrain, kMany});
  auto counts = credits_in(50ms, {second_, third_});
  EXPECT_GT(counts[third_], 10U);
  EXPECT_LE(std::max(counts[second_], counts[third_]), std::min(counts[second_], counts[third_]) + 2);
}

TEST_F(Credits, ARepairGoesBeforeADrainThatAskedFirst) {
  tell(second_, Ask{1, Priority::kDrain, kMany});
  tell(third_, Ask{1, Priority::kRepair, kMany});
  credits_in(1ms, {second_, third_});
  auto counts = credits_in(50ms, {second_, third_});
  EXPECT_GT(counts[third_], 10U);
  EXPECT_EQ(counts[second_], 0U);
}

TEST_F(Credits, UnusedCreditStopsMoreUntilItExpires) {
  tell(second_, Ask{1, Priority::kDrain, kMany});
  EXPECT_GT(credits_in(10ms, {})[second_], 0U);
  tell(third_, Ask{1, Priority::kRepair, 1});
  EXPECT_TRUE(credits_in(5ms, {}).empty());
  EXPECT_EQ(credits_in(200ms, {})[third_], 1U);
  EXPECT_GT(network_.noted("credit_expired"), 0U);
}

TEST_F(Credits, ASenderThatLetsItExpireGetsNoMoreUntilItSends) {
  tell(second_, Ask{1, Priority::kDrain, kMany});
  EXPECT_GT(credits_in(50ms, {})[second_], 0U);
  EXPECT_TRUE(credits_in(200ms, {}).empty());
  tell(second_, Pages{.transfer = 1, .range = kRun});
  EXPECT_GT(credits_in(50ms, {second_})[second_], 10U);
}

TEST_F(Credits, AMalformedRequestClosesItsLink) {
  tell(second_, Ask{1, Priority::kDrain, 0});
  tell(third_, Ask{1, static_cast<Priority>(kPriorities), 1});
  EXPECT_FALSE(network_.is_open(second_));
  EXPECT_FALSE(network_.is_open(third_));
}

}  // namespace
}  // namespace pagepool
