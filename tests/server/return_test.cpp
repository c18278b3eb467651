#include <numeric>

#include "protocol/setting_entries.h"
#include "server/copying/comparison.h"
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

constexpr ShardId kSuccessor{4};

class Return : public ShardStage {
 protected:
  static Placement short_of(ShardId former, ShardId survivor, ShardId incoming, uint64_t epoch) {
    Placement placement = pair(survivor, kNoShard, epoch);
    placement.incoming = incoming;
    placement.lineage = {.former = former, .survivor = survivor, .partial_backups = {incoming}};
    return placement;
  }

  void start_as_backup(const std::vector<PageKey>& keys) {
    start(pair(kSecond, kSelf, 1));
    back_up_writes(keys);
  }

  void tell_view(ShardId self, std::vector<Member> members, std::vector<pagepool::Run> runs,
                 bool complete = false) {
    View view{
        .complete = complete, .self = self, .position = {1, 1}, .horizon = Epoch{9}, .newest = kSuccessor};
    view.members = std::move(members);
    view.runs = std::move(runs);
    tell(directory(), view);
  }

  /// The shard learns of its eviction, rejoins, and is appointed at epoch 3. Returns kSecond's link to it.
  LinkId come_back(const Placement& placement = short_of(kSelf, kSecond, kSuccessor, 3)) {
    tell(directory(), Evicted{});
    pass(1s);
    tell_view(kSuccessor,
              {{kSelf, address_of(kSelf), true, kSuccessor},
               {kSecond, address_of(kSecond)},
               {kSuccessor, address_of(kSelf)}},
              {{kRun, placement}}, true);
    const LinkId link = connect(Role::kServer);
    tell(link, PeerHello{kSecond, kSuccessor});
    return link;
  }

  const Copies& own() { return shard_.context()->copies; }
  const Copies& old() {
    return *shard_.context()
                ->retained_copies.lend(kSelf, kRun, kNoShard)
                .value_or(RetainedCopies::Loan{})
                .copies.lock();
  }
};

/// Each of 100 clients has left a record of 4 KiB on each of ten pages.
class LargeRecords : public Return {
 protected:
  void SetUp() override {
    start(pair(kSecond, kSelf, 1));
    const LinkId primary = connect_peer(kSecond);
    for (uint64_t id = 0; id < 1000; ++id) {
      const PageKey key = kPage + id * 3 % 10;
      const uint64_t client = 1 + id / 10;
      const WriteRecord record{key, ClientId{client}, id + 1, client, Findings(512)};
      tell(primary, Replicate{id + 1, 1, Epoch{1}, {Epoch{1}, client}, page_checksum(key, filled(1)), record},
           filled(1));
    }
    tell(primary, Ping{1, now_, 0ms, 1001});
  }
};

TEST_F(LargeRecords, AreSpreadOverChunks) {
  change(kRun, short_of(kSecond, kSelf, kThird, 2), kSecond);
  // A new sender asks for one page at a time, and a credit for each would spread them anyway.
  Credit credit;
  for (int round = 0; round < 5; ++round) {
    pass(10ms);
    for (const auto& [ask, none] : network_.take<Ask>(bulk(kThird)))
      credit = {ask.transfer, credit.pages + ask.pages};
  }
  ASSERT_GT(credit.pages, 1);
  tell(bulk(kThird), credit);
  std::vector<size_t> counts;
  for (int round = 0; round < 5; ++round) {
    give_credit(kThird);
    for (const auto& [chunk, pages] : network_.take<Pages>(bulk(kThird))) {
      if (!chunk.records.empty()) counts.push_back(chunk.records.size());
      tell(bulk(kThird), PagesReceived{chunk.transfer, chunk.range, 1, Receipt::kStored});
    }
  }
  EXPECT_EQ(counts, std::vector<size_t>(10, 100));
  EXPECT_EQ(network_.take_one<Filled>(directory()).range, kRun);
}

TEST_F(LargeRecords, AreReusedOverSeveralTurns) {
  Versions versions = pack_versions(own().pages, kRun);
  versions.epoch = Epoch{3};
  const LinkId primary = come_back();
  deliver(shard_, primary, versions, now_);
  std::ignore = shard_.on_turn(now_);
  EXPECT_LT(own().records.size(), 1000);
  pass(1us);
  EXPECT_EQ(own().records.size(), 1000);
  EXPECT_TRUE(network_.take_one<PagesReceived>(primary).lacking.empty());
}

TEST_F(Return, ASuccessorKeepsOnlyThePagesWhoseWholeVersionsMatch) {
  start_as_backup({kPage, kPage + 1, kPage + 2, kPage + 3});
  const LinkId primary = come_back();
  // The same, a later write of the same epoch, the same count at a later epoch, one that the primary never
  // finished, and one that the successor never had.
  tell(primary, Versions{1, Epoch{3}, kRun, {7, 0, 0, 1}, {1, 0, 3, 0}, {1, 2, 1, 1}});
  const auto answer = network_.take_one<PagesReceived>(primary);
  EXPECT_EQ(answer.receipt, Receipt::kStored);
  EXPECT_EQ(answer.lacking, (std::vector<uint32_t>{8, 9, 11}));
  EXPECT_EQ(own().pages.versions_in(kRun).size(), 1);
  EXPECT_TRUE(own().pages.find(kPage).value_or(StoredPage{}).intact());
  EXPECT_EQ(old().pages.versions_in(kRun).size(), 3);
  EXPECT_TRUE(own().records.find_from(kPage, ClientId{1}, 1));
  EXPECT_FALSE(old().records.find_from(kPage, ClientId{1}, 1));
  EXPECT_FALSE(own().records.find_from(kPage + 3, ClientId{1}, 4));
  EXPECT_EQ(shard_.stats().pages_held, 4);

  const PageHeader newer{kPage + 1, {Epoch{1}, 2}, page_checksum(kPage + 1, filled(2))};
  tell(primary, Pages{2, Purpose::kFill, Epoch{3}, kSecond, kRun, {newer}}, filled(2));
  EXPECT_EQ(shard_.stats().pages_held, 4);
  EXPECT_FALSE(old().pages.find(kPage + 1));
}

TEST_F(Return, AChunkOfVersionsIsMatchedOverSeveralTurnsAndAnsweredOnce) {
  constexpr Range kLong{kRun.first, kRun.first + 4096};
  Versions chunk{1, Epoch{3}, kLong};
  chunk.gaps.assign(kLong.size(), 0);
  chunk.epoch_changes.assign(kLong.size(), 0);
  chunk.epoch_changes.front() = 1;
  chunk.counts.assign(kLong.size(), 1);
  std::vector<uint32_t> lacking(kLong.size());
  std::iota(lacking.begin(), lacking.end(), 0);
  std::erase(lacking, kPage - kLong.first);
  start_as_backup({kPage});
  const LinkId primary = come_back();
  tell_view(kSuccessor, {}, {{kLong, short_of(kSelf, kSecond, kSuccessor, 3)}});
  deliver(shard_, primary, chunk, now_, {});
  std::ignore = shard_.on_turn(now_);
  EXPECT_TRUE(network_.take<PagesReceived>(primary).empty());
  pass(1us);
  EXPECT_EQ(network_.take_one<PagesReceived>(primary).lacking, lacking);

  deliver(shard_, primary, chunk, now_, {});
  std::ignore = shard_.on_turn(now_);
  tell_view(kSuccessor, {}, {{kLong, short_of(kSelf, kSecond, kSuccessor, 4)}});
  EXPECT_EQ(network_.take_one<PagesReceived>(primary).receipt, Receipt::kWrongEpoch);
}

// kSecond moves its backup here, and dies with an addition that only this shard has taken. This shard is made
// a partial backup of kThird, the old backup, and is evicted before it hears of that.
TEST_F(Return, APartialBackupThatNeverHeardOfItsAppointmentPassesOnNoWriteRecord) {
  Placement moving = pair(kSecond, kThird, 1);
  moving.incoming = kSelf;
  start(moving);
  const WriteRecord unfinished{kPage, ClientId{1}, 1, 1};
  tell(connect_peer(kSecond),
       Replicate{1, 1, Epoch{1}, {Epoch{1}, 1}, page_checksum(kPage, filled(1)), unfinished}, filled(1));

  tell(directory(), Evicted{});
  pass(1s);
  Placement refilled = short_of(kSecond, kThird, kSuccessor, 4);
  refilled.lineage.partial_backups = {kSelf, kSuccessor};
  tell_view(kSuccessor,
            {{kSelf, address_of(kSelf), true, kSuccessor},
             {kThird, address_of(kThird)},
             {kSuccessor, address_of(kSelf)}},
            {{kRun, refilled}}, true);
  const LinkId survivor = connect(Role::kServer);
  tell(survivor, PeerHello{kThird, kSuccessor});
  const PageHeader other{kPage, {Epoch{2}, 1}, page_checksum(kPage, filled(2))};
  tell(survivor, Pages{1, Purpose::kFill, Epoch{4}, kThird, kRun, {other}}, filled(2));

  EXPECT_EQ(network_.take_one<PagesReceived>(survivor).receipt, Receipt::kStored);
  EXPECT_FALSE(own().records.find_from(kPage, ClientId{1}, 1));
}

class Resume : public Return {
 protected:
  /// The shard was the survivor, and kSecond is where the former replica's server is now.
  static Placement merge(ShardId primary, ShardId incoming, std::vector<ShardId> sources) {
    Placement placement = pair(primary, kNoShard, 3);
    placement.condition = Condition::kMerging;
    placement.incoming = incoming;
    placement.since = placement.epoch;
    placement.lineage = {kThird, kSelf, {kSecond, kSuccessor}, false, {kSuccessor}};
    placement.sources = std::move(sources);
    return placement;
  }
};

TEST_F(Resume, ASourceSendsItsVersionsAndThenOnlyWhatThePrimaryLacks) {
  start_as_backup({kPage, kPage + 1});
  const LinkId primary = come_back(merge(kSecond, kSuccessor, {kSelf, kSuccessor}));
  tell(primary, Pull{Purpose::kMerge, Epoch{3}, kSelf, kRun, kNoShard, true});
  give_credit(kSecond);
  const auto versions = network_.take_one<Versions>(bulk(kSecond));
  EXPECT_EQ(versions.gaps, (std::vector<uint32_t>{7, 0}));
  tell(bulk(kSecond), PagesReceived{versions.transfer, versions.range, 1, Receipt::kStored, {8}});
  give_credit(kSecond);
  const auto chunk = network_.take_one<Pages>(bulk(kSecond));
  ASSERT_EQ(chunk.pages.size(), 1);
  EXPECT_EQ(chunk.pages[0].key, kPage + 1);
  EXPECT_EQ(chunk.records.size(), 2);
}

TEST_F(Resume, ACopyThatTheBackupMayNotReuseStillMakesRoom) {
  start_as_backup({kPage});
  const LinkId primary = come_back(merge(kSecond, kSuccessor, {kThird, kSuccessor}));
  const PageHeader page{kPage, {Epoch{1}, 1}, page_checksum(kPage, filled(1))};
  tell(primary, Pages{1, Purpose::kFill, Epoch{3}, kSecond, kRun, {page}}, filled(1));
  EXPECT_EQ(network_.take_one<PagesReceived>(primary).receipt, Receipt::kStored);
  EXPECT_EQ(shard_.stats().pages_held, 1);
  EXPECT_EQ(own().records.size() + old().records.size(), 0);
}

TEST_F(Resume, TheBackupReusesOnlyACopyThatItsPrimaryHasPulled) {
  start_as_backup({kPage});
  const LinkId primary = come_back(merge(kSecond, kSuccessor, {kThird, kSuccessor}));
  tell(primary, Versions{1, Epoch{3}, kRun, {7}, {1}, {1}});
  EXPECT_EQ(network_.take_one<PagesReceived>(primary).lacking, std::vector<uint32_t>{7});
  EXPECT_FALSE(own().records.find_from(kPage, ClientId{1}, 1));

  Placement later = merge(kSecond, kSuccessor, {kSelf, kSuccessor});
  later.epoch = Epoch{4};
  tell_view(kSuccessor, {}, {{kRun, later}});
  tell(primary, Versions{2, Epoch{4}, kRun, {7}, {1}, {1}});
  EXPECT_TRUE(network_.take_one<PagesReceived>(primary).lacking.empty());
  EXPECT_EQ(shard_.stats().pages_held, 1);
}

TEST_F(Resume, APullOfAMembersCopyEndsWithItsEpoch) {
  start_as_backup({kPage});
  const LinkId primary = come_back(merge(kSecond, kSuccessor, {kSelf, kSuccessor}));
  tell(primary, Pull{Purpose::kMerge, Epoch{3}, kSuccessor, kRun, kThird, true});
  give_credit(kSecond);
  const auto versions = network_.take_one<Versions>(bulk(kSecond));
  Placement later = merge(kSecond, kSuccessor, {kSelf, kSuccessor});
  later.epoch = Epoch{4};
  tell_view(kSuccessor, {}, {{kRun, later}});
  tell(bulk(kSecond), PagesReceived{versions.transfer, versions.range, 0, Receipt::kStored});
  give_credit(kSecond);
  EXPECT_TRUE(network_.take<Pages>(bulk(kSecond)).empty());
}

TEST_F(Return, VersionsOfAnotherEpochOrOutsideTheirRangeTakeNothing) {
  start_as_backup({kPage});
  const LinkId primary = come_back();
  tell(primary, Versions{1, Epoch{2}, kRun, {7}, {1}, {1}});
  EXPECT_EQ(network_.take_one<PagesReceived>(primary).receipt, Receipt::kWrongEpoch);
  tell(primary, Versions{1, Epoch{3}, kRun, {7, 100}, {1, 0}, {1, 1}});
  EXPECT_TRUE(network_.take<PagesReceived>(primary).empty());
  EXPECT_TRUE(old().pages.find(kPage));
}

TEST_F(Return, APrimarySendsOnlyWhatTheSuccessorLacksAndEveryRecord) {
  start_as_backup({kPage, kPage + 1, kPage + 2});
  tell_view(kSelf, {{kSecond, address_of(kSecond), true, kSuccessor}, {kSuccessor, address_of(kSuccessor)}},
            {{kRun, short_of(kSecond, kSelf, kSuccessor, 2)}});
  pass(kStageSettings.read_lease);
  give_credit(kSuccessor);
  const auto versions = network_.take_one<Versions>(bulk(kSuccessor));
  EXPECT_EQ(versions.gaps, (std::vector<uint32_t>{7, 0, 0}));
  EXPECT_TRUE(network_.take<Pages>(bulk(kSuccessor)).empty());

  tell(bulk(kSuccessor), PagesReceived{versions.transfer, versions.range, 1, Receipt::kStored, {8}});
  give_credit(kSuccessor);
  const auto chunk = network_.take_one<Pages>(bulk(kSuccessor));
  ASSERT_EQ(chunk.pages.size(), 1);
  EXPECT_EQ(chunk.pages[0].key, kPage + 1);
  EXPECT_EQ(chunk.range, kRun);
  EXPECT_EQ(chunk.records.size(), 3);
  EXPECT_TRUE(network_.take<Filled>(directory()).empty());
  tell(bulk(kSuccessor), PagesReceived{chunk.transfer, chunk.range, 1, Receipt::kStored});
  EXPECT_FALSE(network_.take_one<Filled>(directory()).failed);
}

// A receiver takes unused credit for a sender that has paused, and gives it no more until it is heard from.
TEST_F(Return, CreditThatIsLeftOverPaysForTheNextPages) {
  start_as_backup({kPage});
  tell_view(kSelf, {{kSecond, address_of(kSecond), true, kSuccessor}, {kSuccessor, address_of(kSuccessor)}},
            {{kRun, short_of(kSecond, kSelf, kSuccessor, 2)}});
  pass(kStageSettings.read_lease);
  give_credit(kSuccessor);
  const uint64_t comparison = network_.take_one<Versions>(bulk(kSuccessor)).transfer;
  for (const PageKey key : {kRun.first, kRun.first + 1}) {
    tell(bulk(kSuccessor), PagesReceived{comparison, only(key), 1, Receipt::kStored});
    pass(10ms);
  }
  give_credit(kSuccessor);
  ASSERT_EQ(network_.take_one<Pages>(bulk(kSuccessor)).range.end, kRun.first + 2)
      << "of two credits, one did";

  tell(bulk(kSuccessor), PagesReceived{comparison, {kRun.first + 2, kRun.end}, 1, Receipt::kStored, {5}});
  pass(10ms);
  EXPECT_EQ(network_.take_one<Pages>(bulk(kSuccessor)).pages.at(0).key, kPage);
}

class Absence : public Return {
 protected:
  void SetUp() override {
    start_as_backup({kPage});
    tell_view(kSelf, {{.id = kSecond, .evicted = true, .stalled = true}},
              {{kRun, short_of(kSecond, kSelf, kThird, 2)}});
  }

  [[nodiscard]] bool fills_within(Duration span) {
    for (const Instant end = now_ + span; now_ < end; pass(10ms)) {
      if (!network_.take<Ask>(bulk(kThird)).empty()) return true;
      grant_leases(kThird);
    }
    return false;
  }
};

TEST_F(Absence, AFillWaitsForAStalledServerButNotForEver) {
  pass(Settings{}.heartbeat);
  EXPECT_FALSE(fills_within(Settings{}.return_wait - 200ms));
  EXPECT_TRUE(fills_within(300ms));
}

TEST_F(Absence, ItsDeathEndsTheWait) {
  pass(Settings{}.heartbeat);
  EXPECT_FALSE(fills_within(500ms));
  tell_view(kSelf, {{.id = kSecond, .evicted = true}}, {});
  EXPECT_TRUE(fills_within(50ms));
}

TEST_F(Absence, SoDoesAShorterSetting) {
  pass(Settings{}.heartbeat);
  EXPECT_FALSE(fills_within(500ms));
  Settings hasty = kStageSettings;
  hasty.return_wait = 0s;
  tell(directory(),
       View{.self = kSelf, .position = {1, 1}, .newest = kSuccessor, .settings = pool_values(hasty)});
  EXPECT_TRUE(fills_within(50ms));
}

class Swap : public ShardStage {
 protected:
  static Placement swapping(ShardId primary, ShardId backup) {
    Placement intent = pair(primary, backup, 1);
    intent.target = backup;
    intent.since = Epoch{2};
    intent.slice = 256;
    return intent;
  }
};

TEST_F(Swap, ItWaitsForUnfinishedWritesCopiesNoPageAndKeepsTheOldPrimarysCopy) {
  start(pair(kSelf, kSecond, 1));
  const LinkId client = connect_client(1);
  write(client, 1, 1, 5);
  change(kRun, swapping(kSelf, kSecond));
  pass(Settings{}.revoke_deadline);
  confirm_pages(kSecond);
  EXPECT_TRUE(network_.take<Publish>(directory()).empty());
  confirm_writes(kSecond);
  confirm_pages(kSecond);
  EXPECT_EQ(network_.take_one<Publish>(directory()).range, kRun);
  change(kRun, pair(kSecond, kSelf, 2));
  EXPECT_EQ(shard_.stats().counters.pages_sent, 0);
  EXPECT_EQ(shard_.stats().pages_held, 1);
}

TEST_F(Swap, ASourceThatMissesItAndIsPromotedAgainWaitsOutItsGrant) {
  start(swapping(kSelf, kSecond));
  confirm_pages(kSecond);
  std::ignore = network_.take_one<Publish>(directory());
  tell(connect_peer(kSecond), Ping{1, now_, kStageSettings.read_lease});
  change(kRun, pair(kSelf, kNoShard, 3), kSecond);
  const LinkId client = connect_client(1);
  read(client, 3);
  EXPECT_TRUE(is_unanswered(client));
  pass(kStageSettings.read_lease);
  EXPECT_EQ(answer(client).verdict, Verdict::kDone);
}

TEST(Comparison, AWrittenExtentCostsAThousandthOfItsSizeOnTheWire) {
  constexpr Range kKeys{page_key(1, 0), page_key(1, 2048)};
  HeapBlocks blocks;
  FramePool frames(blocks, kKeys.size());
  PageStore store(frames);
  const std::vector<std::byte> page(kPageSize);
  for (PageKey key = kKeys.first; key < kKeys.end; ++key)
    ASSERT_TRUE(store.put(key, {{Epoch{5'000'000 + key % 2}, 1 + key % 1000}}, page));

  const Versions message = pack_versions(store, kKeys);
  EXPECT_LE(codec::numbered::encode(message).size(), kKeys.size() * kPageSize / 1000);
  const auto same = [](const PageVersion& one, const PageVersion& other) {
    return one.key == other.key && one.version == other.version;
  };
  EXPECT_TRUE(std::ranges::equal(unpack_versions(message).value_or(std::vector<PageVersion>{}),
                                 store.versions_in(kKeys), same));
  EXPECT_EQ(prefix_to_compare(store, {0, kEverything.end}, 2).range.end, kKeys.first + 2048);
}

}  // namespace
}  // namespace pagepool
