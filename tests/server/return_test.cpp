#include "server/copying/comparison.h"
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

constexpr NodeId kHeir{4};

class Return : public ShardStage {
 protected:
  static Placement short_of(NodeId elder, NodeId keeper, NodeId incoming, uint64_t epoch) {
    Placement placement = pair(keeper, kNoNode, epoch);
    placement.incoming = incoming;
    placement.lineage = {.elder = elder, .keeper = keeper, .witnesses = {incoming}};
    return placement;
  }

  /// As kSecond, the primary at epoch 1, finishes the first write to each page.
  void start_as_backup(const std::vector<PageKey>& keys) {
    start(pair(kSecond, kSelf, 1));
    const LinkId primary = connect_peer(kSecond);
    for (uint64_t id = 1; const PageKey key : keys) {
      const WriteRecord record{key, HostId{1}, id, 1};
      tell(primary, Replicate{id++, 1, Epoch{1}, {Epoch{1}, 1}, page_checksum(key, filled(1)), record},
           filled(1));
    }
    tell(primary, Ping{1, now_, 100ms, keys.size() + 1});
  }

  void tell_view(NodeId self, std::vector<Member> members, std::vector<pagepool::Run> runs,
                 bool complete = false) {
    View view{.complete = complete, .self = self, .position = {1, 1}, .horizon = Epoch{9}, .newest = kHeir};
    view.members = std::move(members);
    view.runs = std::move(runs);
    tell(directory(), view);
  }

  /// The shard learns of its eviction, rejoins, and is appointed at epoch 3. Returns kSecond's link to it.
  LinkId come_back() {
    tell(directory(), Evicted{});
    pass(1s);
    tell_view(
        kHeir,
        {{kSelf, address_of(kSelf), true, kHeir}, {kSecond, address_of(kSecond)}, {kHeir, address_of(kSelf)}},
        {{kRun, short_of(kSelf, kSecond, kHeir, 3)}}, true);
    const LinkId link = connect(Role::kServer);
    tell(link, PeerHello{kSecond, kHeir});
    return link;
  }

  const Copies& own() { return shard_.node()->copies; }
  const Copies& old() { return shard_.remnants().at(kSelf)->copies; }
};

TEST_F(Return, AnHeirKeepsOnlyThePagesWhoseWholeVersionsMatch) {
  start_as_backup({kPage, kPage + 1, kPage + 2, kPage + 3});
  const LinkId primary = come_back();
  // The same, a later write of the same epoch, the same count at a later epoch, one that the primary never
  // finished, and one that the heir never had.
  tell(primary, Versions{1, Epoch{3}, kRun, {7, 0, 0, 1}, {1, 0, 3, 0}, {1, 2, 1, 1}});
  const auto answer = network_.take_one<PagesReceived>(primary);
  EXPECT_EQ(answer.receipt, Receipt::kStored);
  EXPECT_EQ(answer.lacking, (std::vector<uint32_t>{8, 9, 11}));
  EXPECT_EQ(own().pages.versions_in(kRun).size(), 1);
  EXPECT_TRUE(own().pages.find(kPage).value_or(StoredPage{}).intact());
  EXPECT_EQ(old().pages.versions_in(kRun).size(), 3);
  EXPECT_TRUE(own().records.find_from(kPage, HostId{1}, 1));
  EXPECT_FALSE(old().records.find_from(kPage, HostId{1}, 1));
  EXPECT_FALSE(own().records.find_from(kPage + 3, HostId{1}, 4));
  EXPECT_EQ(shard_.stats().pages_held, 4);

  const PageHeader newer{kPage + 1, {Epoch{1}, 2}, page_checksum(kPage + 1, filled(2))};
  tell(primary, Pages{2, Purpose::kFill, Epoch{3}, kSecond, kRun, {newer}}, filled(2));
  EXPECT_EQ(shard_.stats().pages_held, 4);
  EXPECT_FALSE(old().pages.find(kPage + 1));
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

TEST_F(Return, APrimarySendsOnlyWhatTheHeirLacksAndEveryRecord) {
  start_as_backup({kPage, kPage + 1, kPage + 2});
  tell_view(kSelf, {{kSecond, address_of(kSecond), true, kHeir}, {kHeir, address_of(kHeir)}},
            {{kRun, short_of(kSecond, kSelf, kHeir, 2)}});
  pass(kStageSettings.read_lease);
  give_credit(kHeir);
  const auto versions = network_.take_one<Versions>(bulk(kHeir));
  EXPECT_EQ(versions.gaps, (std::vector<uint32_t>{7, 0, 0}));
  EXPECT_TRUE(network_.take<Pages>(bulk(kHeir)).empty());

  tell(bulk(kHeir), PagesReceived{versions.transfer, versions.range, 1, Receipt::kStored, {8}});
  give_credit(kHeir);
  const auto chunk = network_.take_one<Pages>(bulk(kHeir));
  ASSERT_EQ(chunk.pages.size(), 1);
  EXPECT_EQ(chunk.pages[0].key, kPage + 1);
  EXPECT_EQ(chunk.range, kRun);
  EXPECT_EQ(chunk.records.size(), 3);
  EXPECT_TRUE(network_.take<Filled>(directory()).empty());
  tell(bulk(kHeir), PagesReceived{chunk.transfer, chunk.range, 1, Receipt::kStored});
  EXPECT_FALSE(network_.take_one<Filled>(directory()).failed);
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

class Swap : public ShardStage {
 protected:
  static Placement swapping(NodeId primary, NodeId backup) {
    Placement intent = pair(primary, backup, 1);
    intent.target = backup;
    intent.since = Epoch{2};
    intent.slice = 256;
    return intent;
  }
};

TEST_F(Swap, ItWaitsForUnfinishedWritesCopiesNoPageAndKeepsTheOldPrimarysCopy) {
  start(pair(kSelf, kSecond, 1));
  const LinkId host = connect_host(1);
  write(host, 1, 1, 5);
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
  change(kRun, pair(kSelf, kNoNode, 3), kSecond);
  const LinkId host = connect_host(1);
  read(host, 3);
  EXPECT_TRUE(is_unanswered(host));
  pass(kStageSettings.read_lease);
  EXPECT_EQ(answer(host).verdict, Verdict::kDone);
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
  EXPECT_EQ(prefix_to_compare(store, {0, kEverything.end}, 2).range.end, kKeys.first + 1024);
}

}  // namespace
}  // namespace pagepool
