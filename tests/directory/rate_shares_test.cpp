#include "directory/planning/rate_shares.h"

#include <gtest/gtest.h>

namespace pagepool::directory {
namespace {

class SharedRate : public testing::Test {
 protected:
  static constexpr uint64_t kRate = 30'000;
  static constexpr ShardId kHeld{1};

  /// Each sender sends its share, or the most that it can. Returns all that as a share of the rate.
  double send_for(Duration length, uint64_t most_of_held, uint64_t most_of_others = kRate) {
    constexpr int kStepsPerSecond = 20;
    uint64_t sent = 0;
    for (const Instant end = now_ + length; now_ < end; now_ += 1000ms / kStepsPerSecond) {
      uint64_t granted = 0;
      for (const ShardId sender : senders_) granted += grants_[sender].rate = share_of(sender);
      EXPECT_LE(granted, kRate);
      shares_.on_granted(grants_, now_);
      for (auto& [sender, grant] : grants_) {
        const uint64_t pages =
            std::min(grant.rate, sender == kHeld ? most_of_held : most_of_others) / kStepsPerSecond;
        grant.pages_sent += pages;
        sent += pages;
      }
    }
    return static_cast<double>(sent) / seconds(length) / kRate;
  }
  [[nodiscard]] uint64_t share_of(ShardId sender) const { return shares_.share_of(sender, senders_, kRate); }

  const absl::btree_set<ShardId> senders_{kHeld, ShardId{2}, ShardId{3}};
  absl::btree_map<ShardId, RateShares::Grant> grants_;
  RateShares shares_;
  Instant now_{1h};
};

TEST_F(SharedRate, SendersThatKeepUpHaveEvenShares) {
  EXPECT_EQ(send_for(5s, kRate), 1);
  EXPECT_EQ(share_of(kHeld), kRate / 3);
}

TEST_F(SharedRate, TheOthersGetWhatOneCannotSend) {
  send_for(2s, kRate / 20);
  EXPECT_GT(send_for(5s, kRate / 20), 0.98);
}

TEST_F(SharedRate, OneThatCanSendAgainGetsItsShareBack) {
  send_for(1min, 20);
  EXPECT_GT(share_of(kHeld), kRate / 100);
  EXPECT_GT(send_for(20s, kRate), 0.99);
  EXPECT_GT(share_of(kHeld), kRate * 3 / 10);
}

TEST_F(SharedRate, HoldingAllBackCostsNothingAfterwards) {
  send_for(1min, 20, 20);
  EXPECT_EQ(send_for(1s, kRate), 1);
}

TEST_F(SharedRate, AShareIsNeverZeroWhichWouldMeanNoLimit) {
  EXPECT_EQ(shares_.share_of(kHeld, senders_, 0), 1U);
}

}  // namespace
}  // namespace pagepool::directory
