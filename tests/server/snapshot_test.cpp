#include <cstring>

#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class ShardSnapshots : public ShardStage {
 protected:
  static constexpr uint64_t kId = 2;

  void SetUp() override {
    start(pair(kSelf, kSecond, 1));
    client_ = connect_client(1);
    ASSERT_EQ(store(kPage, 0xaa), Verdict::kDone);
  }

  static View next_view() {
    View view{.self = kSelf, .position = {1, kId}, .horizon = Epoch{1}, .newest = kThird};
    view.newest_client = kNewestClient;
    return view;
  }
  void announce(std::vector<SnapshotOrder> all) {
    View view = next_view();
    view.snapshots = {true, std::move(all)};
    tell(directory(), view);
  }
  void cut(Range kept = kRun) {
    announce({{kId, true, {kept}}});
    announce({{kId, false, {kept}}});
  }
  Report last_report() { return network_.take<Report>(directory()).back().message; }

  void begin_write(PageKey key, int byte) {
    Access message = access(Operation::write, 1);
    message.key = key;
    message.sequence = ++writes_;
    message.checksum = page_checksum(key, filled(byte));
    tell(client_, message, filled(byte));
  }
  Verdict store(PageKey key, int byte) {
    begin_write(key, byte);
    confirm_writes(kSecond);
    return answer(client_).verdict;
  }

  Sent<Answer> look(Operation operation, PageKey key, bool verify = false) {
    Access message = access(operation, 1);
    message.key = key;
    message.operand = kId;
    message.offset = static_cast<uint32_t>(kRun.size());
    message.verify = verify;
    tell(client_, message);
    grant_leases(kSecond);
    return network_.take<Answer>(client_).at(0);
  }
  uint64_t version_at_cut(PageKey key) { return look(Operation::read_snapshot, key).message.version; }
  bool shows_the_cut() { return look(Operation::scan_snapshot, kRun.first).message.version == kId; }

  void begin_move(ShardId target) {
    Placement intent = pair(kSelf, kSecond, 1);
    intent.target = target;
    intent.since = Epoch{2};
    intent.slice = 256;
    View view = next_view();
    view.runs.push_back({kRun, intent});
    tell(directory(), view);
    pass(Settings{}.revoke_deadline);
    give_credit(target);
  }

  LinkId client_{};
  uint64_t writes_ = 0;
};

TEST_F(ShardSnapshots, TheCutWaitsForAWriteUnderWayAndLaterOnesWaitForTheCut) {
  begin_write(kPage, 0xbb);
  announce({{kId, true, {kRun}}});
  pass(1ms);
  for (const auto& [report, none] : network_.take<Report>(directory())) EXPECT_LT(report.settled, kId);
  confirm_writes(kSecond);
  EXPECT_EQ(answer(client_).version, 2U);
  EXPECT_EQ(last_report().settled, kId);

  begin_write(kPage, 0xcc);
  EXPECT_EQ(shard_.stats().unfinished_writes, 0U);
  announce({{kId, false, {kRun}}});
  confirm_writes(kSecond);
  EXPECT_EQ(answer(client_).version, 3U);
  const auto [answer, page] = look(Operation::read_snapshot, kPage);
  EXPECT_EQ(answer.version, 2U);
  EXPECT_TRUE(std::ranges::equal(page, filled(0xbb)));
}

TEST_F(ShardSnapshots, AWriteWaitsOnlySoLongAndThenTheSnapshotIsSpoiled) {
  announce({{kId, true, {kRun}}});
  begin_write(kPage, 0xbb);
  pass(kLongestCut);
  confirm_writes(kSecond);
  EXPECT_EQ(answer(client_).verdict, Verdict::kDone);
  EXPECT_EQ(last_report().snapshots.at(0).spoil, Spoil::kLateCut);
  announce({{kId, false, {kRun}}});
  EXPECT_FALSE(shows_the_cut());
}

TEST_F(ShardSnapshots, AScanLeavesOutLaterWritesAndPagesThatWereUnwritten) {
  cut();
  for (const PageKey key : {kPage, kPage, kPage + 1}) ASSERT_EQ(store(key, 0xbb), Verdict::kDone);
  const auto [answer, page] = look(Operation::scan_snapshot, kRun.first);
  Scan scan;
  std::memcpy(static_cast<void*>(&scan), page.data(), sizeof scan);
  EXPECT_EQ(answer.version, kId);
  EXPECT_EQ(scan.sums, (PageSums{1, 1, page_checksum(kPage, filled(0xaa))}));
  EXPECT_EQ(version_at_cut(kPage + 1), 0U);
}

TEST_F(ShardSnapshots, WhatIsSavedOrEndedTakesNoMemoryAndShowsNoCut) {
  ASSERT_EQ(store(kPage + 1, 0xaa), Verdict::kDone);
  cut();
  for (const PageKey key : {kPage, kPage + 1}) ASSERT_EQ(store(key, 0xbb), Verdict::kDone);
  EXPECT_EQ(shard_.stats().pages_held, 4U);
  announce({{kId, false, {{kPage + 1, kRun.end}}}});
  ASSERT_EQ(store(kPage, 0xcc), Verdict::kDone);
  EXPECT_EQ(shard_.stats().pages_held, 3U);
  EXPECT_FALSE(shows_the_cut());
  EXPECT_EQ(version_at_cut(kPage + 1), 1U);
  announce({});
  EXPECT_EQ(shard_.stats().pages_held, 2U);
}

TEST_F(ShardSnapshots, ALackOfRoomCostsTheSnapshotAndNoWrite) {
  cut();
  ASSERT_EQ(store(kPage, 0xbb), Verdict::kDone);
  FramePool& frames = shard_.context()->frames;
  std::vector<FramedPage> taken;
  while (!frames.full()) taken.push_back({.frame = frames.take().value()});
  pass(Settings{}.heartbeat);
  EXPECT_EQ(last_report().snapshots.at(0).spoil, Spoil::kNoRoom);
  EXPECT_EQ(store(kPage + 1, 0xbb), Verdict::kDone);
  EXPECT_FALSE(shows_the_cut());
  frames.give_back(taken);
}

TEST_F(ShardSnapshots, ADamagedPreImageSpoilsIt) {
  cut();
  ASSERT_EQ(store(kPage, 0xbb), Verdict::kDone);
  const FramePool& frames = shard_.context()->frames;
  frames.data(frames.map().frames_that_hold(kNoShard, only(kPage)).at(0))[9] ^= std::byte{1};
  EXPECT_EQ(look(Operation::read_snapshot, kPage, true).message.version, 2U);
  EXPECT_EQ(last_report().snapshots.at(0).spoil, Spoil::kDamage);
}

TEST_F(ShardSnapshots, ASwapSendsThePreImagesThoughNoPage) {
  cut();
  for (const PageKey key : {kPage, kPage + 1}) ASSERT_EQ(store(key, 0xbb), Verdict::kDone);
  begin_move(kSecond);
  const auto [chunk, payload] = network_.take<Pages>(bulk(kSecond)).at(0);
  EXPECT_TRUE(chunk.pages.empty());
  EXPECT_EQ(chunk.pre_images.at(0).unwritten, std::vector{kPage + 1});
  EXPECT_EQ(chunk.pre_images.at(0).pages.at(0).key, kPage);
  EXPECT_TRUE(std::ranges::equal(payload, filled(0xaa)));
}

TEST_F(ShardSnapshots, AMoveTellsItsTargetOfASpoiledOne) {
  announce({{kId, true, {kRun}}});
  pass(kLongestCut);
  begin_move(kThird);
  EXPECT_TRUE(network_.take<Pages>(bulk(kThird)).at(0).message.pre_images.at(0).is_spoiled);
}

}  // namespace
}  // namespace pagepool
