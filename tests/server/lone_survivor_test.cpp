#include <ctime>

#include "protocol/view_part.h"
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class LoneSurvivor : public ShardStage {
 protected:
  static constexpr ShardId kReturned{4};

  static Placement alone(ShardId former, ShardId survivor, uint64_t epoch,
                         std::vector<uint64_t> adopted = {}) {
    Placement placement = pair(survivor, kNoShard, epoch);
    placement.primary_since = Epoch{2};
    placement.lineage = {.former = former, .survivor = survivor, .solo = true};
    placement.lineage.adopted_writes = std::move(adopted);
    return placement;
  }

  void tell_view(ShardId self, std::vector<pagepool::Run> runs, Epoch horizon, bool complete = false) {
    View view{
        .complete = complete, .self = self, .position = {1, 1}, .horizon = horizon, .newest = kReturned};
    view.newest_client = kNewestClient;
    view.runs = std::move(runs);
    if (complete) {
      view.members = {{kSelf, address_of(kSelf), true, kReturned},
                      {kSecond, address_of(kSecond)},
                      {kThird, address_of(kThird)},
                      {kReturned, address_of(kSelf)}};
    }
    tell(directory(), view);
  }

  /// As primary, the shard orders writes 1, 2 and 3 to the page and finishes none.
  void be_evicted_with_unfinished_writes() {
    start(pair(kSelf, kSecond, 1));
    for (const int id : {1, 2, 3}) write(connect_client(id), 1, 1, id);
    ASSERT_EQ(shard_.stats().unfinished_writes, 3);
    tell(directory(), Evicted{});
    pass(1s);
  }

  void pull_for_merge(uint64_t epoch) {
    const LinkId merger = connect(Role::kServer);
    tell(merger, PeerHello{kThird, kReturned});
    tell(merger, Pull{Purpose::kMerge, Epoch{epoch}, kSelf, kRun});
    pass(10ms);
  }

  void expect_merge_to_get_two_writes() {
    pull_for_merge(3);
    ASSERT_NE(bulk(kThird), kNoLink);
    give_credit(kThird);
    const auto sent = network_.take<Pages>(bulk(kThird));
    ASSERT_EQ(sent.size(), 1);
    const Pages& chunk = sent[0].message;
    ASSERT_EQ(chunk.pages.size(), 1);
    EXPECT_EQ(chunk.pages[0].version, (Version{Epoch{1}, 2}));
    EXPECT_EQ(chunk.pages[0].checksum, page_checksum(kPage, filled(2)));
    EXPECT_FALSE(chunk.pages[0].damaged);
    EXPECT_EQ(chunk.records.size(), 2);
  }
};

TEST_F(LoneSurvivor, ReadsUnderItsWitnessesGrant) {
  Placement witnessed = alone(ShardId{9}, kSelf, 2);
  witnessed.lineage.solo = false;
  witnessed.lineage.witness = kThird;
  start(witnessed);
  const LinkId client = connect_client(1);
  read(client, 2);
  ASSERT_TRUE(is_unanswered(client));
  grant_leases(kThird);
  EXPECT_EQ(answer(client).verdict, Verdict::kDone);
}

TEST_F(LoneSurvivor, ShowsAnUnfinishedWriteOnceItIsAdopted) {
  start(pair(kSecond, kSelf, 1));
  const LinkId primary = connect_peer(kSecond);
  for (const uint64_t id : {5, 6}) {
    const WriteRecord record{kPage, ClientId{id}, 1, id};
    tell(primary, Replicate{id, 1, Epoch{1}, {Epoch{1}, id}, page_checksum(kPage, filled(1)), record},
         filled(1));
  }
  change(kRun, alone(kSecond, kSelf, 2), kSecond);
  EXPECT_EQ(network_.take_one<Adopt>(directory()).writes, std::vector<uint64_t>{6});
  pass(kStageSettings.heartbeat);
  EXPECT_EQ(network_.take_one<Adopt>(directory()).epoch, Epoch{2});
  EXPECT_EQ(network_.take<Report>(directory()).back().message.withheld.size(), 1);

  tell_view(kSelf, {{kRun, alone(kSecond, kSelf, 3, {6})}}, Epoch{3});
  const LinkId client = connect_client(2);
  read(client, 3);
  EXPECT_EQ(answer(client).version, 6U);
}

TEST_F(LoneSurvivor, AdoptsAWriteForWhichItsNewBackupHasNoRoom) {
  start(pair(kSecond, kSelf, 1));
  const WriteRecord record{kPage, ClientId{1}, 1, 1};
  tell(connect_peer(kSecond),
       Replicate{5, 1, Epoch{1}, {Epoch{1}, 1}, page_checksum(kPage, filled(1)), record}, filled(1));
  Placement filling = alone(kSecond, kSelf, 2);
  filling.incoming = kThird;
  filling.lineage.partial_backups = {kThird};
  change(kRun, filling, kSecond);
  tell_view(kSelf, {}, Epoch{2});
  give_credit(kThird);
  EXPECT_TRUE(network_.take<Adopt>(directory()).empty());
  for (const auto& [chunk, pages] : network_.take<Pages>(bulk(kThird)))
    tell(bulk(kThird), PagesReceived{chunk.transfer, chunk.range, 0, Receipt::kFull});
  pass(kStageSettings.heartbeat);
  EXPECT_EQ(network_.take_one<Adopt>(directory()).writes, std::vector<uint64_t>{5});
  EXPECT_EQ(network_.take<Report>(directory()).back().message.withheld.size(), 1);
}

TEST_F(LoneSurvivor, GoesOnWatchingADismissedBackup) {
  Placement dismissed = alone(ShardId{9}, kSelf, 2);
  dismissed.lineage.partial_backups = {kThird};
  start(dismissed);
  for (int beat = 0; beat < 60; ++beat) pass(kStageSettings.heartbeat);
  EXPECT_EQ(network_.take<Report>(directory()).back().message.suspects, std::vector{kThird});
}

TEST_F(LoneSurvivor, TheFormerReplicaGivesAMergeTheAdoptedWritesAndNoLaterOne) {
  be_evicted_with_unfinished_writes();
  tell_view(kReturned, {{kRun, alone(kSelf, kSecond, 3, {2})}}, Epoch{3}, true);
  expect_merge_to_get_two_writes();
}

TEST_F(LoneSurvivor, ItHearsOfThemFromAViewThatComesInParts) {
  be_evicted_with_unfinished_writes();
  tell(directory(), ViewPart{kEverything, {{kRun, alone(kSelf, kSecond, 3, {2})}}, kReturned});
  tell_view(kReturned, {}, Epoch{3}, true);
  expect_merge_to_get_two_writes();
}

TEST_F(LoneSurvivor, ItSendsNothingToAMergeThatKnowsOfLaterChanges) {
  be_evicted_with_unfinished_writes();
  tell_view(kReturned, {{kRun, alone(kSelf, kSecond, 2)}}, Epoch{2}, true);
  pull_for_merge(3);
  ASSERT_EQ(bulk(kThird), kNoLink);
  tell_view(kReturned, {{kRun, alone(kSelf, kSecond, 3, {2})}}, Epoch{3});
  expect_merge_to_get_two_writes();
}

/// The CPU time that a retained copy takes to follow a large table, whose last run has its unfinished writes.
std::clock_t time_to_follow_many_runs(uint64_t writes) {
  constexpr ShardId kEvicted{1};
  constexpr PageKey kRuns = 100'000;
  HeapBlocks blocks;
  FramePool frames(blocks, 1);
  std::vector<UnfinishedWrite> unfinished;
  for (uint64_t id = 1; id <= writes; ++id) {
    UnfinishedWrite& write = unfinished.emplace_back();
    write.id = id;
    write.record.key = kRuns + id;
    write.record.conflict = true;
    EXPECT_TRUE(frames.drafts().add(kEvicted, write, {}));
  }
  RetainedCopies retained;
  retained.retain(kEvicted, Copies(frames), {}, std::move(unfinished));

  const std::clock_t began = std::clock();
  for (PageKey key = 0; key < kRuns; ++key) retained.follow({only(key), {}});
  const std::clock_t taken = std::clock() - began;
  EXPECT_FALSE(retained.catch_up(kEvicted, kEverything, false)) << "the writes are kept";
  retained.follow({{kRuns, kEverything.end}, {}});
  EXPECT_TRUE(retained.catch_up(kEvicted, kEverything, false));
  return taken;
}

// A search of them all for each run would take a thousand times as long as with one.
TEST(UnfinishedWrites, DoNotSlowTheFreeingOfOtherRuns) {
  EXPECT_LT(time_to_follow_many_runs(kMostAdoptedWrites),
            (20 * time_to_follow_many_runs(1)) + (CLOCKS_PER_SEC / 4));
}

}  // namespace
}  // namespace pagepool
