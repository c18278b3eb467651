// When a read of a sealed region needs no fresh word from the backup.
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class ReadsOfSealedPages : public ShardStage {
 protected:
  void SetUp() override {
    start(pair(kSelf, kSecond, epoch_));
    client_ = connect_client(1);
  }

  void hear_of_seal() {
    View view{.self = kSelf, .position = {1, 1}, .horizon = Epoch{epoch_}, .newest = kThird};
    view.newest_client = kNewestClient;
    view.sealed_regions = {region_of(kPage)};
    tell(directory(), view);
  }

  /// The backup's grants have no length, so that none is a lease.
  void grant() {
    for (const auto& [ping, none] : network_.take<Ping>(partner(kSecond)))
      tell(partner(kSecond), Pong{ping.number, ping.asked});
  }

  /// Either way the read has been answered, and so the shard has a grant, when this returns.
  bool read_waits_for_a_grant(bool has_cache_lease = true) {
    Access read = access(Operation::read, epoch_);
    read.has_cache_lease = has_cache_lease;
    tell(client_, read);
    const auto at_once = network_.take<Answer>(client_);
    grant();
    grant();
    EXPECT_EQ((at_once.empty() ? answer(client_) : at_once[0].message).verdict, Verdict::kDone);
    return at_once.empty();
  }

  uint64_t epoch_ = 1;
  LinkId client_{};
};

TEST_F(ReadsOfSealedPages, ACacheLeaseSparesNoGrantBeforeTheSeal) {
  EXPECT_TRUE(read_waits_for_a_grant());
  EXPECT_TRUE(read_waits_for_a_grant());
}

// An image of this shard from before the last write could hear of the seal too.
TEST_F(ReadsOfSealedPages, NeedOneGrantAfterTheSealAndNoMore) {
  ASSERT_TRUE(read_waits_for_a_grant());
  hear_of_seal();
  EXPECT_TRUE(read_waits_for_a_grant());
  EXPECT_FALSE(read_waits_for_a_grant());
  pass(2 * kStageSettings.read_lease);
  EXPECT_FALSE(read_waits_for_a_grant());
}

TEST_F(ReadsOfSealedPages, NeedAGrantEachWithoutACacheLease) {
  hear_of_seal();
  ASSERT_TRUE(read_waits_for_a_grant());
  ASSERT_FALSE(read_waits_for_a_grant());
  EXPECT_TRUE(read_waits_for_a_grant(false));
  EXPECT_TRUE(read_waits_for_a_grant(false));
}

// An image from before a move's pages came could hear that they are its own.
TEST_F(ReadsOfSealedPages, NeedAnotherGrantAfterTheirRunHasChanged) {
  hear_of_seal();
  ASSERT_TRUE(read_waits_for_a_grant());
  Placement later = pair(kSelf, kSecond, 1);
  later.epoch = Epoch{++epoch_};
  change(kRun, later);
  EXPECT_TRUE(read_waits_for_a_grant());
  EXPECT_FALSE(read_waits_for_a_grant());
}

TEST_F(ReadsOfSealedPages, NeedNoneAfterAChangeToAnotherRegion) {
  hear_of_seal();
  ASSERT_TRUE(read_waits_for_a_grant());
  Placement other = pair(kSecond, kSelf, 1);
  other.extent = page_key(2, 0);
  change({page_key(2, 0), page_key(2, 100)}, other);
  EXPECT_FALSE(read_waits_for_a_grant());
}

}  // namespace
}  // namespace pagepool
