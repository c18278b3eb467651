// A shard's cells run short while the system has no memory.
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

TEST(Cells, SpentRecordsLeaveANewProcessTheReserve) {
  HeapBlocks blocks;
  blocks.is_exhausted = true;
  for (const ShardId id : {ShardId{1}, ShardId{2}}) {
    FramePool frames(blocks, 1000);
    RetainedCopies retained;
    ASSERT_EQ(recover_memory(frames, retained, {}).loss, "");
    Copies copies(frames, id);
    ASSERT_TRUE(frames.ledger().grow_to(100));
    copies.notes.set_standing({});
    for (uint64_t client = 1; client <= 2000 && id == ShardId{1}; ++client) {
      ASSERT_TRUE(copies.keep({client, ClientId{client}, 1, 1}));
      while (client % 100 == 0 && copies.records.sweep([](const WriteRecord& /*record*/) { return true; })) {
      }
    }
  }
}

using ShortOfCells = ShardStage;

TEST_F(ShortOfCells, ABackupThatDropsAWriteSaysSoForAWhile) {
  blocks_.is_exhausted = true;
  start(pair(kSecond, kSelf, 1));
  const auto says_so_after = [&](Duration span) {
    pass(span);
    return network_.take<Report>(directory()).back().message.drops_writes;
  };
  EXPECT_FALSE(says_so_after(kStageSettings.heartbeat));
  const WriteRecord record{kPage, ClientId{1}, 1, 1};
  tell(connect_peer(kSecond),
       Replicate{1, 1, Epoch{1}, {Epoch{1}, 1}, page_checksum(kPage, filled(1)), record}, filled(1));
  EXPECT_TRUE(says_so_after(kStageSettings.heartbeat));
  change(kRun, pair(kSecond, kSelf, 1));
  EXPECT_FALSE(says_so_after(kStageSettings.grace()));
}

TEST_F(ShortOfCells, AShardPutsOffAViewUntilThereIsMemory) {
  blocks_.is_exhausted = true;
  start(pair(kSelf, kSecond, 1));
  Placement repairing = pair(kSelf, kNoShard, 2);
  repairing.lineage.former = kThird;
  View view{.self = kSelf, .position = {1, 2}, .horizon = Epoch{2}, .newest = kThird};
  for (const ShardId shard : {kSelf, kSecond, kThird}) view.members.push_back({shard, address_of(shard)});
  for (PageKey page = 0; page < 1000; ++page) view.runs.push_back({only(kRun.end + 2 * page), repairing});
  tell(directory(), view);
  EXPECT_FALSE(shard_.stats().joined);
  EXPECT_EQ(shard_.stats().seen.position.index, 1);

  blocks_.is_exhausted = false;
  pass(2s);
  view.complete = true;
  tell(directory(), view);
  EXPECT_TRUE(shard_.stats().joined);
  EXPECT_EQ(shard_.stats().runs, 1000);
}

}  // namespace
}  // namespace pagepool
