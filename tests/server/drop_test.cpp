#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

using ClosedRegions = ShardStage;

TEST_F(ClosedRegions, AShardReportsTheClosingAtOnceAndRefusesUntilItEnds) {
  start(pair(kSelf, kSecond, 1));
  const LinkId client = connect_client(1);
  View view{.self = kSelf, .position = {1, 2}, .horizon = Epoch{1}, .newest = kThird};
  view.closed_region = region_of(kPage);
  tell(directory(), view);
  EXPECT_EQ(network_.take<Report>(directory()).back().message.settled, 2U);
  read(client, 1);
  EXPECT_EQ(answer(client).verdict, Verdict::kUnavailable);
  write(client, 1, 1, 0xaa);
  EXPECT_EQ(answer(client).verdict, Verdict::kUnavailable);

  view.closed_region = 0;
  tell(directory(), view);
  write(client, 1, 1, 0xaa);
  confirm_writes(kSecond);
  EXPECT_EQ(answer(client).verdict, Verdict::kDone);
}

TEST_F(ClosedRegions, AGoneClientsUnfinishedWriteHoldsUpAFenceAndItsRegionsSealButNoDrop) {
  start(pair(kSelf, kSecond, 1));
  write(connect_client(1), 1, 1, 0xaa);
  View view{.self = kSelf, .position = {1, 2}, .horizon = Epoch{1}, .newest = kThird};
  view.newest_client = kNewestClient;
  view.retired = {ClientId{1}};
  view.closed_region = region_of(kPage);
  tell(directory(), view);
  const Report report = network_.take<Report>(directory()).back().message;
  EXPECT_EQ(report.followed, 2U);
  EXPECT_LT(report.settled, 2U);
  EXPECT_EQ(report.retired_writers, std::vector{ClientId{1}});

  view.position.index = 3;
  view.closed_to_seal = true;
  tell(directory(), view);
  EXPECT_EQ(network_.take<Report>(directory()).back().message.followed, 2U);
}

}  // namespace
}  // namespace pagepool
