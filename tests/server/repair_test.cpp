#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

using Repairs = ShardStage;

TEST_F(Repairs, AFullWitnessIsReportedAndTriedAgain) {
  Placement short_of_a_copy = pair(kSelf, kNoNode, 1);
  short_of_a_copy.incoming = kThird;
  start(short_of_a_copy);
  give_credit(kThird);
  const auto chunk = network_.take_one<Pages>(bulk(kThird));
  tell(bulk(kThird), PagesReceived{chunk.transfer, chunk.range, 0, Receipt::kFull});
  EXPECT_TRUE(network_.take_one<Filled>(directory()).failed);

  pass(Settings{}.heartbeat);
  confirm_pages(kThird);
  EXPECT_FALSE(network_.take_one<Filled>(directory()).failed);
}

TEST(Remnant, AsAWitnessKeepsOnlyWhatItHeldUnderThatLineage) {
  HeapBlocks blocks;
  FramePool frames(blocks, 10);
  Remnant remnant{{PageStore(frames)}};
  const std::vector<std::byte> page(kPageSize);
  for (const PageKey key : {1, 2, 3}) ASSERT_TRUE(remnant.copies.pages.put(key, {}, page));
  remnant.runs.assign(only(1), {.lineage = {.elder = NodeId{7}}});
  remnant.runs.assign(only(2), {});

  remnant.keep_only_as_witness({0, 10}, NodeId{7});
  EXPECT_TRUE(remnant.copies.pages.find(1));
  EXPECT_EQ(frames.used(), 1U);
}

}  // namespace
}  // namespace pagepool
