#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class Repairs : public ShardStage {
 protected:
  /// As kSecond, the primary at epoch 1, finishes a write to each page.
  void replicate(const std::vector<PageKey>& keys) {
    const LinkId primary = connect_peer(kSecond);
    for (uint64_t id = 1; const PageKey key : keys) {
      const WriteRecord record{key, HostId{1}, id, 1};
      tell(primary, Replicate{id++, 1, Epoch{1}, {Epoch{1}, 1}, page_checksum(key, filled(1)), record},
           filled(1));
    }
    tell(primary, Ping{1, now_, 100ms, keys.size() + 1});
  }

  static Placement kept_by(NodeId keeper, NodeId incoming, std::vector<NodeId> witnesses, uint64_t epoch) {
    Placement placement = pair(keeper, kNoNode, epoch);
    placement.incoming = incoming;
    placement.lineage = {.elder = NodeId{9}, .keeper = keeper, .witnesses = std::move(witnesses)};
    return placement;
  }

  void refuse_pages(NodeId receiver) {
    give_credit(receiver);
    for (const auto& [chunk, pages] : network_.take<Pages>(bulk(receiver)))
      tell(bulk(receiver), PagesReceived{chunk.transfer, chunk.range, 0, Receipt::kFull});
  }
};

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

TEST_F(Repairs, WhatAFullWitnessHasTakenIsReportedAsWhole) {
  start(pair(kSecond, kSelf, 1));
  replicate({kPage, kPage + 1});
  change(kRun, kept_by(kSelf, kThird, {kThird}, 2), kSecond);
  pass(100ms);
  const uint64_t transfer = network_.take<Ask>(bulk(kThird)).at(0).message.transfer;
  tell(bulk(kThird), Credit{transfer, 1});
  pass(10ms);
  tell(bulk(kThird), Credit{transfer, 1});
  std::ignore = network_.take<Ask>(bulk(kThird));
  const auto chunks = network_.take<Pages>(bulk(kThird));
  const Pages& first = chunks.at(0).message;
  tell(bulk(kThird), PagesReceived{first.transfer, first.range, 1, Receipt::kStored});
  tell(bulk(kThird), PagesReceived{first.transfer, chunks.at(1).message.range, 0, Receipt::kFull});

  const auto reports = network_.take<Filled>(directory());
  ASSERT_EQ(reports.size(), 2);
  EXPECT_EQ(reports[0].message.range, first.range);
  EXPECT_FALSE(reports[0].message.failed);
  EXPECT_TRUE(reports[1].message.failed);

  // The verdict on the first part does not end the rest.
  change(first.range, pair(kSelf, kThird, 3));
  pass(Settings{}.heartbeat);
  confirm_pages(kThird);
  const auto rest = network_.take_one<Filled>(directory());
  EXPECT_EQ(rest.range, (Range{first.range.end, kRun.end}));
  EXPECT_FALSE(rest.failed);
}

TEST_F(Repairs, ThoseThatFindTheirWitnessFullLetOthersGoAhead) {
  start(pair(kSelf, kSecond, 1));
  for (uint64_t index = 0; index < 8; ++index)
    change(only(kRun.first + index), kept_by(kSelf, kThird, {kThird}, 2 + index));
  change(only(kRun.end - 1), kept_by(kSelf, kSecond, {kSecond}, 10));
  for (int round = 0; round < 6; ++round) {
    refuse_pages(kThird);
    pass(Settings{}.heartbeat);
    confirm_pages(kSecond);
  }
  const auto reports = network_.take<Filled>(directory());
  EXPECT_EQ(std::ranges::count(reports, false, [](const auto& report) { return report.message.failed; }), 1);
}

TEST_F(Repairs, ARelievedWitnessKeepsItsWritesForAMergeAndOutwaitsItsGrant) {
  start(kept_by(kSecond, kSelf, {kSelf}, 1));
  replicate({kPage});
  change(kRun, kept_by(kSecond, kThird, {kSelf, kThird}, 2));
  const LinkId merger = connect_peer(kThird);
  const Pull pull{Purpose::kMerge, Epoch{3}, kSelf, kRun, NodeId{9}};
  tell(merger, pull);
  EXPECT_EQ(network_.noted("member_pulled_for_merge"), 0);

  Placement merging = kept_by(kSecond, kNoNode, {kSelf, kThird}, 3);
  merging.condition = Condition::kMerging;
  merging.primary = kThird;
  change(kRun, merging, kSecond);
  tell(merger, pull);
  pass(90ms);
  EXPECT_EQ(bulk(kThird), kNoLink);
  pass(10ms);
  give_credit(kThird);
  EXPECT_EQ(network_.take_one<Pages>(bulk(kThird)).pages.at(0).key, kPage);

  change(kRun, pair(kThird, NodeId{4}, 4));
  EXPECT_EQ(shard_.stats().pages_held, 0);
}

TEST_F(Repairs, AWitnessThatIsAppointedAgainKeepsItsWritesButOnlyWithinOneLineage) {
  start(kept_by(kSecond, kSelf, {kSelf}, 1));
  replicate({kPage});
  change(kRun, kept_by(kSecond, kThird, {kSelf, kThird}, 2));
  change(kRun, kept_by(kSecond, kSelf, {kSelf, kThird}, 3));
  EXPECT_EQ(shard_.stats().pages_held, 1);

  Placement later = kept_by(kSecond, kThird, {kSelf, kThird}, 9);
  later.lineage.elder = NodeId{10};
  change(kRun, later);
  EXPECT_EQ(shard_.stats().pages_held, 0);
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
