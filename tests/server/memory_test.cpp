#include <gmock/gmock.h>

#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

/// The shard has written kPage, and kThird is then to get a copy of the run.
class FullIncoming : public ShardStage {
 protected:
  void SetUp() override {
    start(pair(kSelf, kSecond, 1));
    client_ = connect_client(1);
    write(client_, 1, 1, 1);
    confirm_writes(kSecond);
    ASSERT_EQ(answer(client_).verdict, Verdict::kDone);
  }

  void assign_beside(ShardId backup) {
    Placement placement = pair(kSelf, backup, 2);
    placement.primary_since = Epoch{1};
    placement.incoming = kThird;
    change(kRun, placement);
  }
  void hear_that_it_is_full() {
    pass(Settings{}.heartbeat);
    for (const auto& [ping, none] : network_.take<Ping>(partner(kThird)))
      tell(partner(kThird), Pong{ping.number, ping.asked, ping.lease, true});
  }

  LinkId client_{};
};

TEST_F(FullIncoming, IsSentNoWriteToAPageThatItMayLack) {
  assign_beside(kNoShard);
  hear_that_it_is_full();
  write(client_, 2, 2, 2);
  EXPECT_TRUE(network_.take<Replicate>(partner(kThird)).empty());
  EXPECT_EQ(answer(client_).verdict, Verdict::kFull);
}

TEST_F(FullIncoming, StillTakesWritesToAPageThatItHas) {
  assign_beside(kNoShard);
  write(client_, 2, 2, 2);
  confirm_writes(kThird);
  ASSERT_EQ(answer(client_).verdict, Verdict::kDone);
  hear_that_it_is_full();
  write(client_, 2, 3, 3);
  confirm_writes(kThird);
  EXPECT_EQ(answer(client_).verdict, Verdict::kDone);
}

TEST_F(FullIncoming, BesideAWholeBackupOnlyMakesTheWriteWait) {
  assign_beside(kSecond);
  hear_that_it_is_full();
  write(client_, 2, 2, 2);
  EXPECT_EQ(answer(client_).verdict, Verdict::kBusy);
}

using FullSuccessor = ShardStage;

TEST_F(FullSuccessor, CountsThePagesThatItsRetainedCopyPinsWhileARunNamesIt) {
  constexpr ShardId kSuccessor{4};
  constexpr Range kLarge{kRun.first, kRun.first + 10'000};
  start(pair(kSecond, kSelf, 1));
  change(kLarge, pair(kSecond, kSelf, 1));
  const LinkId primary = connect_peer(kSecond);
  for (PageKey key = kLarge.first; !shard_.context()->frames.full(); ++key) {
    ASSERT_TRUE(kLarge.contains(key));
    const uint64_t id = key - kLarge.first + 1;
    tell(primary, Replicate{id, id, Epoch{1}, {Epoch{1}, 1}, page_checksum(key, filled(1)), {key}},
         filled(1));
  }
  View view = evict_for(kSuccessor);
  Placement short_of_it = pair(kSecond, kNoShard, 2);
  short_of_it.lineage = {.former = kSelf, .survivor = kSecond};
  view.runs = {{kLarge, short_of_it}};
  tell(directory(), view);
  const LinkId link = connect(Role::kServer);
  tell(link, PeerHello{kSecond, kSuccessor});
  tell(link, Ping{1, now_});
  EXPECT_TRUE(network_.take_one<Pong>(link).full);

  // The rest was repaired while the shard was out of touch, so no View says so.
  view.runs = {{kRun, short_of_it}};
  tell(directory(), view);
  tell(link, Ping{2, now_});
  EXPECT_FALSE(network_.take_one<Pong>(link).full);
  const auto& retained = shard_.context()->retained_copies;
  EXPECT_EQ(retained.find(kRun.end - 1).size(), 1);
  EXPECT_TRUE(retained.find(kRun.end).empty());
}

using PlannedAbsence = ShardStage;

TEST_F(PlannedAbsence, IsNotLoggedAsAFailure) {
  start(pair(kSelf, kSecond, 1));
  tell(directory(), Evicted{.errand = Errand::kRestart});
  EXPECT_THAT(network_.lines(), testing::Contains(testing::HasSubstr("leaves as planned")));
}

}  // namespace
}  // namespace pagepool
