// A shard is killed, and a new one starts with its memory.
#include <gmock/gmock.h>

#include "protocol/heartbeat_count.h"
#include "server/copying/comparison.h"
#include "server/replication/replicator.h"
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

constexpr ShardId kHeir{4};

class Kill : public ShardStage {
 public:
  static constexpr Pull kMergePull{Purpose::kMerge, Epoch{3}, kSelf, kRun};

  void start_again() {
    std::destroy_at(&shard_);
    std::construct_at(&shard_, network_, blocks_,
                      ShardConfig{kStageSettings, {.capacity_pages = 1000}, {{"directory", 1}}, 2});
    pass(0s);
  }
  void welcome(const Placement& placement, bool is_dead = false) {
    View view{.complete = true, .self = kHeir, .position = {1, 2}, .horizon = Epoch{3}, .newest = kHeir};
    view.members = {{.id = kSelf, .evicted = true, .successor = is_dead ? kNoShard : kHeir, .dead = is_dead},
                    {kThird, address_of(kThird)},
                    {kHeir, address_of(kSelf)}};
    view.runs = {{kRun, placement}};
    tell(directory(), view);
  }
  void back_up_a_write(const Placement& placement = pair(kSecond, kSelf, 1)) {
    start(placement);
    tell(
        connect_peer(kSecond),
        Replicate{1, 1, Epoch{1}, {Epoch{1}, 1}, page_checksum(kPage, filled(1)), {kPage, ClientId{1}, 1, 1}},
        filled(1));
  }
  static Placement without(ShardId former, ShardId survivor) {
    Placement placement = pair(survivor, kNoShard, 2);
    placement.lineage = {former, survivor};
    return placement;
  }
  Pages answer_to(const Pull& pull) {
    const LinkId link = connect(Role::kServer);
    tell(link, PeerHello{kThird, kHeir});
    tell(link, pull);
    if (bulk(kThird) == kNoLink) return {};
    give_credit(kThird);
    return network_.take_one<Pages>(bulk(kThird));
  }
  size_t pages_sent_to_merge() { return answer_to(kMergePull).pages.size(); }
  /// Whether the inherited copy has kPage, and its record, for a merge that has that former replica.
  std::pair<bool, bool> vouched_for(ShardId former) {
    FramePool frames(blocks_, 1000);
    RetainedCopies retained;
    EXPECT_EQ(recover_memory(frames, retained, {}).loss, "");
    const auto copies = retained.lend(kSelf, kRun, former).value().copies.lock();
    return {copies->pages.find(kPage).has_value(), copies->records.size() > 0};
  }
};

/// A stage for each store at which a handler can be killed.
class KillInHandler : public Kill {
 public:
  void TestBody() override {}

  /// The old backup never got the write, so the pool has dropped it.
  bool is_killed_as_it_starts_afresh(int stores) {
    Placement placement = pair(kSecond, kThird, 1);
    placement.incoming = kSelf;
    back_up_a_write(placement);
    placement = without(kSecond, kThird);
    placement.incoming = kSelf;
    placement.lineage.partial_backups = {kSelf};
    View view{.self = kSelf, .position = {1, 2}, .horizon = placement.epoch, .newest = kThird};
    view.runs = {{kRun, placement}};
    const bool is_killed = blocks_.kill_after(stores, [&] { deliver(shard_, directory(), view, now_); });
    EXPECT_EQ(vouched_for(kSecond), std::pair(false, false)) << "after " << stores;
    return is_killed;
  }

  bool is_killed_as_it_is_filled(int stores) {
    Placement placement = without(kThird, kSecond);
    placement.incoming = kSelf;
    placement.lineage.partial_backups = {kSelf};
    start(placement);
    const LinkId link = connect_peer(kSecond);
    Pages chunk{1, Purpose::kFill, Epoch{2}, kSecond, kRun};
    chunk.pages = {{kPage, {Epoch{1}, 1}, page_checksum(kPage, filled(1))}};
    chunk.records = {{kPage, ClientId{1}, 1, 1}};
    const bool is_killed = blocks_.kill_after(stores, [&] { deliver(shard_, link, chunk, now_, filled(1)); });
    const auto [has_page, has_record] = vouched_for(kThird);
    EXPECT_EQ(has_page, has_record) << "after " << stores;
    EXPECT_TRUE(has_page || is_killed);
    return is_killed;
  }
};

TEST(KillInHandler, ADroppedWriteNeverComesBack) {
  int stores = 0;
  while (KillInHandler().is_killed_as_it_starts_afresh(stores)) ++stores;
  EXPECT_GT(stores, 10);
}

TEST(KillInHandler, AFillStoresEachPageWithItsRecords) {
  int stores = 0;
  while (KillInHandler().is_killed_as_it_is_filled(stores)) ++stores;
  EXPECT_GT(stores, 2);
}

TEST_F(Kill, MemoryShowsThatItsIdLeftForAnErrand) {
  back_up_a_write();
  shard_.leave({Errand::kPark, 1}, now_);
  const Vintage parked = shard_.stats().vintage;
  start_again();
  EXPECT_EQ(network_.take_one<Join>(directory()).heartbeats, kFinalCount);
  EXPECT_EQ(shard_.stats().vintage.heartbeats, parked.heartbeats);
}

TEST_F(Kill, AtLevel7ThatMarkKeepsTheCount) {
  format_level_ = kLevel7;
  back_up_a_write();
  tell(directory(), Evicted{Errand::kPark, 1});
  start_again();
  EXPECT_EQ(network_.take_one<Join>(directory()).heartbeats, 1 | kFinalBit);
}

TEST_F(Kill, AnErrandThatASiblingHadOnlyByJoiningLeavesNoSuchMark) {
  const ShardConfig config{kStageSettings, {.capacity_pages = 1000}, {{"directory", 1}}, 1};
  std::destroy_at(&shard_);
  std::construct_at(&shard_, network_, blocks_, config);
  back_up_a_write();
  FakeNetwork network;
  HeapBlocks blocks;
  Shard sibling(network, blocks, config);
  sibling.on_turn(now_);
  deliver(sibling, network.link_to({"directory", 1}), Evicted{Errand::kPark, 1}, now_);
  shard_.leave(sibling.errand(), now_);
  start_again();
  EXPECT_EQ(network_.take_one<Join>(directory()).heartbeats, 1);
}

TEST_F(Kill, HeartbeatsCountOnlyWhileTheLeaderAnswers) {
  back_up_a_write();
  const auto reported = [&] { return network_.take<Report>(directory()).back().message.heartbeats; };
  for (int count = 1; count < 8; ++count) pass(kStageSettings.heartbeat);
  EXPECT_EQ(reported(), 1);
  change(kRun, pair(kSecond, kSelf, 1));
  pass(kStageSettings.heartbeat);
  EXPECT_EQ(reported(), 9);
  for (int count = 0; count < 8; ++count) pass(kStageSettings.heartbeat);
  start_again();
  EXPECT_EQ(network_.take_one<Join>(directory()).heartbeats, 9);
}

TEST_F(Kill, AnyOtherEvictionLeavesItsCountOfHeartbeats) {
  back_up_a_write();
  change(kRun, pair(kSecond, kSelf, 1));  // A reported count rises only after an answer.
  pass(kStageSettings.heartbeat);
  tell(directory(), Evicted{});
  pass(1s);
  EXPECT_EQ(network_.take<Join>(directory()).back().message.heartbeats, 2);
  start_again();
  EXPECT_EQ(network_.take_one<Join>(directory()).heartbeats, 2);
}

TEST_F(Kill, TheNewProcessOffersItsCopiesUnderANewId) {
  back_up_a_write();
  change(kRun, pair(kSecond, kSelf, 1));  // A reported count rises only after an answer.
  pass(kStageSettings.heartbeat);
  EXPECT_EQ(network_.take<Report>(directory()).back().message.heartbeats, 2);
  start_again();
  const auto join = network_.take_one<Join>(directory());
  EXPECT_EQ(join.heartbeats, 2);
  EXPECT_EQ(join.shard, kNoShard);
  EXPECT_EQ(join.retained_copies, std::vector{kSelf});
  EXPECT_EQ(join.position.index, 1);
  EXPECT_TRUE(join.inherits);
}

TEST_F(Kill, AMergeGetsNothingUntilTheLongestLeaseHasRunOut) {
  back_up_a_write();
  start_again();
  welcome(without(kSelf, kSecond));
  pass(kStageSettings.read_lease - 1ms);
  ASSERT_EQ(pages_sent_to_merge(), 0);
  pass(1ms);
  EXPECT_EQ(pages_sent_to_merge(), 1);
}

/// As primary, the shard has finished one write to kPage. It has sent a small one, a whole one and another
/// small one, which make versions 2 to 4.
class KilledPrimary : public Kill {
 public:
  KilledPrimary() {
    start(pair(kSelf, kSecond, 1));
    write(connect_client(1), 1, 1, 1);
    confirm_writes(kSecond);
    write_first_byte(2);
    write(connect_client(3), 1, 1, 3);
    write_first_byte(4);
  }
  void TestBody() override {}

  void write_first_byte(int client) {
    std::vector<std::byte> steps;
    Step{Operation::write_range, 0, Bytes(filled(client)).first(1)}.append_to(steps);
    Access message = access(Operation::write_range, 1);
    message.sequence = 1;
    message.checksum = page_checksum(kPage, steps);
    tell(connect_client(client), message, steps);
  }
  void come_back(std::vector<uint64_t> adopted) {
    start_again();
    Placement placement = without(kSelf, kSecond);
    placement.lineage.adopted_writes = std::move(adopted);
    welcome(placement);
    pass(kStageSettings.read_lease);
  }
  /// Returns the number of records that come with the page.
  size_t expect_version(uint64_t count, const Pull& pull = kMergePull) {
    const Pages sent = answer_to(pull);
    std::vector<std::byte> page = filled(count < 3 ? 1 : 3);
    page[0] = static_cast<std::byte>(count);
    EXPECT_THAT(sent.pages, testing::ElementsAre(testing::AllOf(
                                testing::Field(&PageHeader::checksum, page_checksum(kPage, page)),
                                testing::Field(&PageHeader::damaged, false))));
    return sent.records.size();
  }
  bool is_killed_as_it_goes_on(int stores) {
    const LinkId backup = partner(kSecond);
    return blocks_.kill_after(stores, [&] {
      deliver(shard_, backup, Replicated{2, kPage, Epoch{1}}, now_);
      deliver(shard_, directory(), Evicted{}, now_);
    });
  }
};

TEST_F(KilledPrimary, GivesAMergeTheAdoptedWritesAndNoLaterOne) {
  come_back({2});
  EXPECT_EQ(expect_version(2), 2);
}

class ResentDraft : public KilledPrimary {
 protected:
  auto joins_after_a_new_link() {
    std::ignore = network_.take<Join>(directory());
    shard_.on_close(partner(kSecond), CloseReason::kBroken, now_);
    pass(1ms);
    return network_.take<Join>(directory());
  }
};

TEST_F(ResentDraft, KeepsItsShardInThePoolIfItIsSound) { EXPECT_TRUE(joins_after_a_new_link().empty()); }

TEST_F(ResentDraft, MakesItsShardLeaveIfItIsDamagedAndOutdatesNoSoundPage) {
  shard_.replicator()->first_to(kPage)->next->page->back() ^= std::byte{1};
  const auto joins = joins_after_a_new_link();
  ASSERT_EQ(joins.size(), 1);
  EXPECT_EQ(joins[0].message.predecessor, kSelf);
  welcome(without(kSelf, kSecond));
  pass(kStageSettings.read_lease);
  EXPECT_EQ(expect_version(1), 1);
}

TEST_F(KilledPrimary, GivesAMergeNoWriteThatWasNotAdopted) {
  come_back({});
  EXPECT_EQ(expect_version(1), 1);
}

TEST_F(KilledPrimary, MendsAPageThatOnlyItsUnfinishedWritesCanMake) {
  come_back({});
  expect_version(4, {.purpose = Purpose::kMend,
                     .epoch = Epoch{2},
                     .origin = kSelf,
                     .range = only(kPage),
                     .version = {Epoch{1}, 4}});
}

TEST(KillInHandler, NoWriteThatWasSentIsLost) {
  int stores = 0;
  for (bool is_killed = true; is_killed; ++stores) {
    KilledPrimary stage;
    is_killed = stage.is_killed_as_it_goes_on(stores);
    stage.start_again();
    stage.come_back({4});
    ASSERT_EQ(stage.expect_version(4), 4) << "after " << stores;
  }
  EXPECT_GT(stores, 10);
}

TEST_F(Kill, AReturnTakesNoChunkForUnwrittenKeys) {
  back_up_a_write();
  const PageStore& pages = shard_.context()->copies.pages;
  const Range gibibyte{kRun.first, kRun.first + (1U << 18U)};
  const PageKey cut = Differences().prefix(pages, gibibyte, 1).range.end;
  EXPECT_LT(cut, gibibyte.end);
  EXPECT_EQ(Differences().prefix(pages, {cut, gibibyte.end}, 1).range.end, gibibyte.end);
}

TEST_F(Kill, AnUnwrittenRunReturnsWithNoCredit) {
  start(pair(kSecond, kSelf, 1));
  start_again();
  welcome(without(kSelf, kSecond));
  pass(kStageSettings.read_lease);
  const LinkId link = connect(Role::kServer);
  tell(link, PeerHello{kThird, kHeir});
  tell(link, Pull{Purpose::kMerge, Epoch{3}, kSelf, kRun, kNoShard, true});
  const auto versions = network_.take<Versions>(bulk(kThird));
  ASSERT_EQ(versions.size(), 1);
  tell(bulk(kThird), PagesReceived{versions[0].message.transfer, kRun, 0, Receipt::kStored});
  EXPECT_EQ(network_.take_one<Pages>(bulk(kThird)).range, kRun);
  EXPECT_TRUE(network_.take<Ask>(bulk(kThird)).empty());
}

TEST_F(Kill, CopiesThatThePoolHasBuriedAreFreed) {
  back_up_a_write();
  start_again();
  welcome(without(kSelf, kSecond), true);
  EXPECT_EQ(shard_.stats().pages_held, 0);
}

TEST_F(Kill, MemoryOfAnotherLifeOfThePoolIsRefusedAndKept) {
  back_up_a_write();
  start_again();
  tell(directory(), Disowned{"the pool was made again"});
  EXPECT_THAT(shard_.refusal(), testing::StartsWith("its memory is from before the pool was made again."));
  start_again();
  EXPECT_EQ(shard_.stats().pages_held, 1);
}

TEST_F(Kill, SuchMemoryIsForgottenIfItHasNoPage) {
  start(pair(kSecond, kSelf, 1));
  start_again();
  tell(directory(), Disowned{"the pool was made again"});
  pass(2 * kStageSettings.takeover);
  const auto join = network_.take_one<Join>(directory());
  EXPECT_TRUE(join.retained_copies.empty());
  EXPECT_EQ(join.position.index, 0);
}

}  // namespace
}  // namespace pagepool
