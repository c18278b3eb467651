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
  view.ranges.retired = {1, 1};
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

/// A region that moves have cut into a run for each page.
class ManyRuns : public ShardStage {
 protected:
  static constexpr Range kCut{kRun.first, kRun.first + 40 * kItemsInSlice};

  void SetUp() override {
    start(pair(kSelf, kSecond, 1));
    client_ = connect_client(1);
    write(client_, 1, 1, 0xaa);
    confirm_writes(kSecond);
    ASSERT_EQ(answer(client_).verdict, Verdict::kDone);
    for (PageKey key = kCut.first; key < kCut.end; ++key)
      change(only(key), pair(kSelf, kSecond, 2 + key % 2));
  }

  /// Gives the shard no turn afterwards.
  uint64_t work_for(View view) {
    view.self = kSelf;
    view.position = {1, 2};
    view.horizon = Epoch{9};
    view.newest = kThird;
    view.newest_client = kNewestClient;
    const uint64_t before = items_worked_on;
    deliver(shard_, directory(), view, now_);
    return items_worked_on - before;
  }

  uint64_t work_for_complete_view_without_them() {
    shard_.on_close(directory(), CloseReason::kBroken, now_);
    pass(kStageSettings.heartbeat);
    View view{.complete = true, .kept_client_parts = UINT64_MAX};
    for (const ShardId shard : {kSelf, kSecond, kThird}) view.members.push_back({shard, address_of(shard)});
    return work_for(view);
  }

  LinkId client_{};
};

TEST_F(ManyRuns, ADropHidesThemAtOnceAndFreesThemInSlices) {
  EXPECT_LT(work_for({.runs = {{kCut, {}}}}), 4 * kItemsInSlice);
  const LocalTable& table = shard_.context()->table;
  EXPECT_EQ(table.placement_of(kCut.end - 2), nullptr);
  EXPECT_EQ(table.runs.first_from(0), nullptr);
  EXPECT_EQ(table.runs.last_before(kEverything.end), nullptr);
  EXPECT_EQ(table.runs.gaps(kCut), std::vector{kCut});
  pass(1us);
  EXPECT_EQ(shard_.stats().runs, 0U);
  EXPECT_EQ(shard_.stats().pages_held, 0U);
}

TEST_F(ManyRuns, ADropThatTheShardMissedTakesNoLongTurnEither) {
  EXPECT_LT(work_for_complete_view_without_them(), 4 * kItemsInSlice);
  EXPECT_EQ(shard_.context()->table.runs.first_from(0), nullptr);
  pass(1us);
  EXPECT_EQ(shard_.stats().pages_held, 0U);
}

TEST_F(ManyRuns, OneThatComesBackBeforeItsSliceStays) {
  work_for_complete_view_without_them();
  // Its neighbours had this very placement, and must not come back with it.
  const Range back = only(kCut.end - 9);
  work_for({.runs = {{back, pair(kSelf, kSecond, 2)}}});
  pass(1us);
  const std::vector<Range> rest{{kCut.first, back.first}, {back.end, kCut.end}};
  EXPECT_EQ(shard_.context()->table.runs.gaps(kCut), rest);
}

}  // namespace
}  // namespace pagepool
