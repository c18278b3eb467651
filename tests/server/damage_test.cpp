#include <gmock/gmock.h>

#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ShardId kSuccessor{4};
constexpr Version kStored{Epoch{1}, 2};

/// The shard backs up kSecond, and a bit has flipped in its copy of kPage.
class Damage : public ShardStage {
 protected:
  void SetUp() override {
    start(pair(kSecond, kSelf, 1));
    const LinkId primary = connect_peer(kSecond);
    const WriteRecord record{kPage, ClientId{2}, 1, kStored.count};
    tell(primary, Replicate{1, 1, Epoch{1}, kStored, page_checksum(kPage, filled(1)), record}, filled(1));
    tell(primary, Ping{1, now_, 0s, 2});
    flip_bit();
  }

  [[nodiscard]] StoredPage stored() const {
    return shard_.context()->copies.pages.find(kPage).value_or(StoredPage::unwritten(kPage));
  }
  void flip_bit() { const_cast<std::byte&>(stored().data[0]) ^= std::byte{1}; }

  void tell_view(std::vector<Member> members, std::vector<pagepool::Run> runs = {}) {
    View view{.self = kSelf, .position = {1, 1}, .horizon = Epoch{9}, .newest = kSuccessor};
    view.members = std::move(members);
    view.runs = std::move(runs);
    view.newest_client = kNewestClient;
    tell(directory(), view);
  }
  static Placement without_second() {
    Placement placement = pair(kSelf, kNoShard, 2);
    placement.incoming = kThird;
    placement.lineage = {.former = kSecond, .survivor = kSelf, .partial_backups = {kThird}};
    return placement;
  }
  static Placement without_self() {
    Placement placement = pair(kSecond, kNoShard, 2);
    placement.lineage = {.former = kSelf, .survivor = kSecond};
    return placement;
  }
  void promote(const Member& former) { tell_view({former}, {{kRun, without_second()}}); }

  /// The shard is evicted and rejoins as kSuccessor. Returns a link from kSecond.
  LinkId come_back(std::vector<pagepool::Run> runs) {
    View view = evict_for(kSuccessor);
    view.runs = std::move(runs);
    tell(directory(), view);
    const LinkId survivor = connect(Role::kServer);
    tell(survivor, PeerHello{kSecond, kSuccessor});
    return survivor;
  }

  /// The copies that `holder` has been asked for since the last call.
  std::vector<ShardId> asked_of(ShardId holder) {
    std::vector<ShardId> origins;
    for (const auto& [pull, none] : network_.take<Pull>(partner(holder))) origins.push_back(pull.origin);
    return origins;
  }
  void offer(ShardId holder, ShardId origin, std::optional<Version> version, uint64_t epoch = 2) {
    Pages chunk{1, Purpose::kMend, Epoch{epoch}, origin, only(kPage)};
    if (version) chunk.pages.push_back({kPage, *version, page_checksum(kPage, filled(1))});
    tell(connect_peer(holder), chunk, version ? filled(1) : std::vector<std::byte>{});
  }
  /// The ranges that are reported as filled while kThird takes whatever it is sent, and has every version.
  std::vector<Range> fill(Duration span = 200ms) {
    for (const Instant end = now_ + span; now_ < end;) {
      const LinkId heartbeats{raw(partner(kThird)) + 1};
      for (const auto& [ping, none] : network_.take<Ping>(heartbeats)) tell(heartbeats, Pong{ping.number});
      grant_leases(kThird);
      confirm_pages(kThird);
      for (const auto& [chunk, none] : network_.take<Versions>(bulk(kThird)))
        tell(bulk(kThird), PagesReceived{chunk.transfer, chunk.range, 1, Receipt::kStored});
    }
    std::vector<Range> ranges;
    for (const auto& [report, none] : network_.take<Filled>(directory())) ranges.push_back(report.range);
    return ranges;
  }
  Verdict checked_read(uint64_t epoch = 2) {
    const LinkId client = connect_client(1, ++generation_);
    Access read = access(Operation::read, epoch);
    read.verify = true;
    tell(client, read);
    grant_leases(kThird);
    const auto answers = network_.take<Answer>(client);
    return answers.empty() ? Verdict::kBusy : answers[0].message.verdict;
  }

  uint64_t generation_ = 0;
};

TEST_F(Damage, APageKeepsItsLineageUntilTheFormerReplicaIsBackToMendIt) {
  promote({.id = kSecond, .evicted = true});
  EXPECT_THAT(fill(), IsEmpty());
  offer(kThird, kThird, std::nullopt);
  EXPECT_THAT(fill(), ElementsAre(Range{kRun.first, kPage}, Range{kPage + 1, kRun.end}));
  EXPECT_EQ(checked_read(), Verdict::kUnavailable);

  tell_view({{kSecond, address_of(kSecond), true, kSuccessor}, {kSuccessor, address_of(kSuccessor)}});
  EXPECT_THAT(fill(kStageSettings.grace()), IsEmpty());
  EXPECT_THAT(asked_of(kSuccessor), ElementsAre(kSecond));
  offer(kSuccessor, kSecond, kStored);
  EXPECT_THAT(fill(), ElementsAre(only(kPage)));
  EXPECT_TRUE(stored().intact());
  EXPECT_EQ(checked_read(), Verdict::kDone);
}

TEST_F(Damage, TheDirectoryHearsOfAPageThatWaitsForAServerThatIsAway) {
  const auto reported = [&] {
    std::ignore = fill();
    return network_.take<Report>(directory()).back().message.withheld;
  };
  promote({.id = kSecond, .evicted = true});
  std::ignore = fill();
  offer(kThird, kThird, std::nullopt);
  const std::vector<WithheldPages> withheld = reported();
  ASSERT_EQ(withheld.size(), 1);
  EXPECT_EQ(withheld[0].region, region_of(kPage));
  EXPECT_EQ(withheld[0].pages, 1);
  EXPECT_THAT(withheld[0].awaited, ElementsAre(kSecond));

  tell_view({{kSecond, address_of(kSecond), true, kSuccessor}, {kSuccessor, address_of(kSuccessor)}});
  offer(kSuccessor, kSecond, kStored);
  EXPECT_TRUE(reported().empty());
}

TEST_F(Damage, AFillThatComparesDoesNotPassOverIt) {
  const ShardId stalled{5};
  Placement placement = without_second();
  placement.lineage.former = stalled;
  placement.lineage.partial_backups.push_back(kSecond);
  tell_view({{stalled, address_of(stalled), true, kThird}, {.id = kSecond, .evicted = true}},
            {{kRun, placement}});
  EXPECT_THAT(fill(), IsEmpty());
  offer(kThird, stalled, std::nullopt);
  offer(kThird, kThird, std::nullopt);
  EXPECT_THAT(fill(), ElementsAre(Range{kRun.first, kPage}, Range{kPage + 1, kRun.end}));
}

TEST_F(Damage, APartialBackupDoesNotCallItCorrupt) {
  Placement placement = pair(kThird, kNoShard, 2);
  placement.incoming = kSelf;
  placement.lineage = {.former = kSecond, .survivor = kThird, .partial_backups = {kSelf}};
  tell_view({{.id = kSecond, .evicted = true}}, {{kRun, placement}});
  tell(connect_peer(kThird), Pages{1, Purpose::kFill, Epoch{2}, kThird, kRun, {{kPage, kStored, 0, true}}},
       filled(1));
  ASSERT_FALSE(stored().intact());
  for (int beat = 0; beat < 2; ++beat) pass(kStageSettings.heartbeat);
  EXPECT_THAT(network_.take<Report>(directory()).back().message.corrupt, IsEmpty());
}

TEST_F(Damage, ItIsCorruptOnceTheFormerReplicaIsDead) {
  promote({.id = kSecond, .evicted = true});
  EXPECT_THAT(fill(), IsEmpty());
  offer(kThird, kThird, std::nullopt);
  EXPECT_EQ(fill().size(), 2);
  tell_view({{.id = kSecond, .evicted = true, .dead = true}});
  EXPECT_THAT(fill(), ElementsAre(only(kPage)));
  EXPECT_EQ(checked_read(), Verdict::kCorrupt);
}

TEST_F(Damage, AnOlderVersionOnThePartialBackupDoesNotHoldUpTheFill) {
  promote({.id = kSecond, .evicted = true, .dead = true});
  EXPECT_THAT(fill(), IsEmpty());
  offer(kThird, kThird, Version{Epoch{1}, 1});
  EXPECT_THAT(fill(), ElementsAre(kRun));
  EXPECT_EQ(checked_read(), Verdict::kCorrupt);
}

TEST_F(Damage, ASuccessorIsAskedAfterTheRetainedCopyFromWhichThePageMayPassToIt) {
  Placement placement = without_second();
  placement.incoming = kSuccessor;
  placement.lineage.partial_backups.push_back(kSuccessor);
  tell_view({{kSecond, address_of(kSecond), true, kSuccessor}, {kSuccessor, address_of(kSuccessor)}},
            {{kRun, placement}});
  pass(Settings{}.heartbeat);
  EXPECT_THAT(asked_of(kThird), ElementsAre(kThird));
  EXPECT_THAT(asked_of(kSuccessor), ElementsAre(kSecond));
  offer(kSuccessor, kSecond, std::nullopt);
  EXPECT_THAT(asked_of(kSuccessor), ElementsAre(kSuccessor));
}

TEST_F(Damage, ABackupDoesNotMoveWhileItMayHaveTheOnlySoundCopy) {
  Placement moving = pair(kSelf, kSecond, 2);
  moving.incoming = kThird;
  change(kRun, moving);
  EXPECT_THAT(fill(), IsEmpty());
  offer(kThird, kThird, std::nullopt);
  EXPECT_THAT(fill(2 * kStageSettings.grace()), IsEmpty());
  offer(kSecond, kSecond, kStored);
  EXPECT_THAT(fill(), ElementsAre(kRun));
}

TEST_F(Damage, TheDirectoryHearsOfAPageWithNoSoundCopyForAsLongAsThatIsSo) {
  const auto reported = [&] {
    for (int beat = 0; beat < 2; ++beat) pass(kStageSettings.heartbeat);
    return network_.take<Report>(directory()).back().message.corrupt;
  };
  EXPECT_THAT(reported(), IsEmpty()) << "the other copy has yet to answer";
  tell(connect_peer(kSecond),
       Pages{1, Purpose::kMend, Epoch{1}, kSecond, only(kPage), {{kPage, kStored, 0, true}}}, filled(1));
  EXPECT_THAT(reported(), ElementsAre(kPage));
  for (Duration waited{}; waited < 3 * kStageSettings.grace(); waited += 2 * kStageSettings.heartbeat)
    EXPECT_THAT(reported(), ElementsAre(kPage));
  flip_bit();
  EXPECT_THAT(reported(), IsEmpty());
}

TEST_F(Damage, ARetainedCopyIsLentForAMend) {
  flip_bit();
  const LinkId survivor = come_back({{kRun, without_self()}});
  tell(survivor, Pull{Purpose::kMend, Epoch{2}, kSelf, only(kPage)});
  give_credit(kSecond);
  EXPECT_EQ(network_.take_one<Pages>(bulk(kSecond)).pages.at(0).version, kStored);
}

TEST_F(Damage, AMendThatGetsNoAnswerAsksForItThroughAThirdServer) {
  View view{.self = kSelf, .position = {1, 1}, .horizon = Epoch{1}, .newest = kSuccessor};
  view.members = {{.id = kThird, .address = address_of(kThird), .process = 3},
                  {kSuccessor, address_of(kSuccessor)}};
  tell(directory(), view);
  std::vector<ShardId> ways;
  for (const Instant end = now_ + 10 * kStageSettings.grace(); now_ < end && ways.size() < 5;) {
    pass(kStageSettings.heartbeat);
    grant_leases(kSecond);
    for (const auto& [pull, none] : network_.take<Pull>(partner(kSecond))) ways.push_back(pull.through);
  }
  EXPECT_THAT(ways, ElementsAre(kNoShard, kNoShard, kThird, kNoShard, kThird));
}

TEST_F(Damage, AnAnswerGoesThroughTheShardThatWasNamed) {
  flip_bit();
  tell(connect_peer(kSecond), Pull{.purpose = Purpose::kMend,
                                   .epoch = Epoch{1},
                                   .origin = kSelf,
                                   .range = only(kPage),
                                   .through = kThird});
  give_credit(kThird);
  EXPECT_EQ(network_.take_one<Pages>(bulk(kThird)).destination, kSecond);
}

TEST_F(Damage, AShardPassesOnAMendOfAPageThatItDoesNotHold) {
  const PageKey key = kRun.end;
  Pages answer{7,       Purpose::kMend, Epoch{5},
               kSecond, only(key),      {{key, kStored, page_checksum(key, filled(1))}}};
  answer.destination = kThird;
  const LinkId holder = connect_peer(kSecond);
  tell(holder, answer, filled(1));
  EXPECT_EQ(network_.take_one<PagesReceived>(holder).receipt, Receipt::kStored);
  const auto passed = network_.take<Pages>(bulk(kThird));
  ASSERT_EQ(passed.size(), 1);
  EXPECT_EQ(passed[0].message.destination, kNoShard);
  EXPECT_EQ(passed[0].message.origin, kSecond);
  EXPECT_EQ(passed[0].payload, filled(1));
}

/// The shard is the one that comes back.
class DamageOfTheReturned : public Damage {
 protected:
  void rejoin() {
    Placement placement = pair(kSecond, kNoShard, 2);
    placement.incoming = kSuccessor;
    placement.lineage = {.former = kSelf, .survivor = kSecond, .partial_backups = {kSuccessor}};
    survivor_ = come_back({{kRun, placement}});
  }
  std::vector<uint32_t> lacking(Version version = kStored) {
    tell(survivor_, Versions{1, Epoch{2}, kRun, {kPage - kRun.first}, {raw(version.epoch)}, {version.count}});
    return network_.take<PagesReceived>(survivor_).back().message.lacking;
  }

  static constexpr Version kLater{Epoch{2}, 3};
  LinkId survivor_{};
};

TEST_F(DamageOfTheReturned, ItAsksForAPageThatItHadFoundDamaged) {
  pass(kStageSettings.heartbeat);
  ASSERT_EQ(network_.noted("damaged_page_found"), 1);
  rejoin();
  EXPECT_THAT(lacking(), ElementsAre(kPage - kRun.first));
}

TEST_F(DamageOfTheReturned, ItReadsNoOtherPageAndLeavesThatToItsScrubber) {
  rejoin();
  EXPECT_THAT(lacking(), IsEmpty());
  pass(kStageSettings.heartbeat);
  EXPECT_EQ(network_.noted("damaged_page_found"), 1);
}

TEST_F(DamageOfTheReturned, ItAsksForAPageThatItKeptDamagedUnawares) {
  rejoin();
  std::ignore = lacking();
  pass(kStageSettings.heartbeat);
  std::vector<Range> asked;
  for (uint64_t link = 1; link <= raw(bulk(kSecond)); ++link) {
    for (const auto& [pull, none] : network_.take<Pull>(LinkId{link})) asked.push_back(pull.range);
  }
  EXPECT_THAT(asked, ElementsAre(only(kPage)));
  const PageHeader header{kPage, kStored, page_checksum(kPage, filled(1))};
  tell(survivor_, Pages{1, Purpose::kMend, Epoch{2}, kSecond, only(kPage), {header}}, filled(1));
  EXPECT_EQ(stored().stamp.version, kStored);
  EXPECT_TRUE(stored().intact());
}

TEST_F(DamageOfTheReturned, ItAsksAgainForAPageThatAFillBroughtDamaged) {
  rejoin();
  const PageHeader header{kPage, kLater, page_checksum(kPage, filled(2)), true};
  tell(survivor_, Pages{2, Purpose::kFill, Epoch{2}, kSecond, kRun, {header}}, filled(3));
  EXPECT_THAT(lacking(kLater), ElementsAre(kPage - kRun.first));
}

TEST_F(DamageOfTheReturned, ItAsksAgainForAPageThatAWriteBroughtDamaged) {
  rejoin();
  Replicate write{
      1, 1, Epoch{2}, kLater, page_checksum(kPage, filled(2)), {kPage, ClientId{2}, 2, kLater.count}};
  write.form = Form::kDamagedPage;
  tell(survivor_, write, filled(3));
  ASSERT_EQ(stored().stamp.version, kLater);
  EXPECT_THAT(lacking(kLater), ElementsAre(kPage - kRun.first));
}

/// The shard survives kStalled, whose server comes back as kThird. kSecond was a partial backup meanwhile.
class DamageOfTheSurvivor : public Damage {
 protected:
  static constexpr ShardId kStalled{5};

  void SetUp() override {
    Damage::SetUp();
    flip_bit();
    run_.incoming = kSecond;
    run_.lineage = {.former = kStalled, .survivor = kSelf, .partial_backups = {kSecond}};
  }
  void evict(bool is_awaited) {
    tell_view({{.id = kStalled, .evicted = true, .stalled = is_awaited}}, {{kRun, run_}});
    pass(kStageSettings.read_lease);
  }
  /// Whether the comparison notices a bit that flips now.
  bool reads_the_page() {
    flip_bit();
    run_.epoch = Epoch{3};
    run_.incoming = kThird;
    run_.lineage.partial_backups.push_back(kThird);
    tell_view({{kStalled, address_of(kStalled), true, kThird}}, {{kRun, run_}});
    give_credit(kThird);
    const auto versions = network_.take_one<Versions>(bulk(kThird));
    tell(bulk(kThird), PagesReceived{versions.transfer, versions.range, 1, Receipt::kStored});
    confirm_pages(kThird);
    return network_.take<Filled>(directory()).empty();
  }

  Placement run_ = pair(kSelf, kNoShard, 2);
};

TEST_F(DamageOfTheSurvivor, ItReadsNoPageThatOnlyTheTwoHave) {
  evict(true);
  EXPECT_FALSE(reads_the_page());
}

TEST_F(DamageOfTheSurvivor, ItReadsAPageThatItHadBegunToCopyElsewhere) {
  evict(false);
  EXPECT_TRUE(reads_the_page());
}

TEST_F(DamageOfTheSurvivor, ItReadsAPageThatWasWrittenMeanwhile) {
  const WriteRecord record{kPage, ClientId{2}, 2, 3};
  tell_view({}, {{kRun, pair(kSecond, kSelf, 2)}});
  const LinkId primary = connect_peer(kSecond);
  tell(primary, Replicate{2, 2, Epoch{2}, {Epoch{2}, 3}, page_checksum(kPage, filled(1)), record}, filled(1));
  tell(primary, Ping{2, now_, 0s, 3});
  evict(true);
  EXPECT_TRUE(reads_the_page());
}

TEST_F(DamageOfTheSurvivor, ItReadsAPageThatItHasFoundDamaged) {
  flip_bit();
  evict(true);
  pass(kStageSettings.heartbeat);
  flip_bit();
  EXPECT_TRUE(reads_the_page());
}

TEST_F(Damage, AFullPartialBackupIsNotGivenUpBeforeItHasMendedThePrimary) {
  const auto next_chunk = [&] {
    pass(kStageSettings.heartbeat);
    give_credit(kThird);
    return network_.take_one<Pages>(bulk(kThird));
  };
  const auto report_after_refusing = [&](const Pages& chunk) {
    tell(bulk(kThird), PagesReceived{chunk.transfer, chunk.range, 1, Receipt::kFull});
    return network_.take_one<Filled>(directory());
  };
  promote({.id = kSecond, .evicted = true, .dead = true});
  // The page is sound while the fill reads it.
  flip_bit();
  const Pages chunk = next_chunk();
  flip_bit();
  EXPECT_TRUE(report_after_refusing(chunk).unchecked);
  EXPECT_THAT(asked_of(kThird), ElementsAre(kThird));
  offer(kThird, kThird, kStored);
  EXPECT_TRUE(stored().intact());
  EXPECT_FALSE(report_after_refusing(next_chunk()).unchecked);
}

/// The shard rebuilds the run from the survivor, whose page is damaged. The former replica was its backup.
class DamageInAMerge : public Damage {
 protected:
  static constexpr ShardId kSurvivor{5};
  static constexpr ShardId kFormer{6};
  static constexpr Version kInDoubt{Epoch{1}, 3};

  void SetUp() override {
    Damage::SetUp();
    Placement merge = pair(kSelf, kNoShard, 2);
    merge.condition = Condition::kMerging;
    merge.since = Epoch{2};
    merge.incoming = kThird;
    merge.lineage = {.former = kFormer, .survivor = kSurvivor};
    merge.sources = {kSurvivor};
    tell_view({{kSurvivor, address_of(kSecond), true, kSecond}, {kFormer, address_of(kThird), true, kThird}},
              {{kRun, merge}});
    tell(connect_peer(kSecond),
         Pages{1, Purpose::kMerge, Epoch{2}, kSurvivor, kRun, {{kPage, kStored, 0, true}}}, filled(1));
    ASSERT_THAT(fill(), IsEmpty());
  }

  void offer_write_in_doubt() {
    tell(connect_peer(kThird),
         Pages{1,
               Purpose::kMend,
               Epoch{2},
               kFormer,
               only(kPage),
               {{kPage, kInDoubt, page_checksum(kPage, filled(2))}},
               {{kPage, ClientId{2}, 2, kInDoubt.count}}},
         filled(2));
  }
};

TEST_F(DamageInAMerge, AWriteInDoubtThatReplacedTheSoundCopyLandsWithItsRecord) {
  offer_write_in_doubt();
  offer(kThird, kThird, std::nullopt);
  offer(kSecond, kSurvivor, std::nullopt);
  give_credit(kThird);
  const Pages chunk = network_.take_one<Pages>(bulk(kThird));
  EXPECT_EQ(chunk.pages.at(0).version, kInDoubt);
  EXPECT_FALSE(chunk.pages.at(0).damaged);
  EXPECT_EQ(chunk.records.at(0).sequence, 2);
}

TEST_F(DamageInAMerge, ASoundCopyOfItsOwnVersionGoesFirst) {
  offer_write_in_doubt();
  offer(kSecond, kSurvivor, kStored);
  EXPECT_THAT(fill(), ElementsAre(kRun));
  EXPECT_EQ(stored().stamp.version, kStored);
  EXPECT_EQ(shard_.context()->copies.records.size(), 0);
}

/// The shard is primary, and has ordered two additions that kSecond has not acknowledged.
class DamageUnderSmallWrites : public Damage {
 protected:
  void SetUp() override {
    start(pair(kSelf, kSecond, 1));
    client_ = connect_client(1);
    write(client_, 1, 1, 0);
    write(client_, 1, 2, 1);
    confirm_writes(kSecond);
    add(client_, 3);
    add(connect_client(2), 1);
    ASSERT_EQ(network_.take<Answer>(client_).size(), 2);
  }

  void add(LinkId client, uint64_t sequence) {
    Access message = access(Operation::fetch_add, 1);
    message.sequence = sequence;
    const uint64_t one = 1;
    std::vector<std::byte> steps;
    Step{Operation::fetch_add, kWord, std::as_bytes(std::span(&one, 1))}.append_to(steps);
    tell(client, message, steps);
  }
  static std::vector<std::byte> after(int additions) {
    std::vector<std::byte> page = filled(1);
    page[kWord] = static_cast<std::byte>(1 + additions);
    return page;
  }
  /// kThird lacks the page, so it asks for that of the first write, and drops the others.
  void ask_for_the_page() {
    const auto writes = network_.take<Replicate>(partner(kThird));
    if (writes.empty()) return;
    const Replicate& first = writes.at(0).message;
    ASSERT_EQ(first.form, Form::kPatches);
    tell(partner(kThird), Replicated{first.id, kPage, first.epoch, true});
  }
  /// Returns a link from the source, which has said that its version of kPage is the same.
  LinkId come_back_to_a_merge() {
    Placement merge = pair(kSuccessor, kNoShard, 2);
    merge.condition = Condition::kMerging;
    merge.lineage = {.former = kSelf, .survivor = kThird, .partial_backups = {kSecond, kSuccessor}};
    const LinkId source = come_back({{kRun, merge}});
    tell(source, Versions{1, Epoch{2}, kRun, {kPage - kRun.first}, {1}, {kStored.count}});
    return source;
  }
  void lose_backup() {
    flip_bit();
    promote({.id = kSecond, .evicted = true});
    ask_for_the_page();
    ASSERT_THAT(fill(), IsEmpty());
    offer(kThird, kThird, std::nullopt);
    ASSERT_THAT(network_.take<Replicate>(partner(kThird)), IsEmpty());
  }
  void bring_back(int additions) {
    tell_view({{kSecond, address_of(kSecond), true, kSuccessor}, {kSuccessor, address_of(kSuccessor)}});
    const PageHeader page{
        kPage, {Epoch{1}, kStored.count + additions}, page_checksum(kPage, after(additions))};
    tell(connect_peer(kSuccessor), Pages{1, Purpose::kMend, Epoch{2}, kSecond, only(kPage), {page}},
         after(additions));
  }

  /// The backup moves to kThird. The bit flips when the fill's chunk has left, and kThird has yet to get
  /// that.
  Pages move_backup_and_flip() {
    Placement moving = pair(kSelf, kSecond, 2);
    moving.incoming = kThird;
    change(kRun, moving);
    give_credit(kThird);
    const Pages chunk = network_.take_one<Pages>(bulk(kThird));
    flip_bit();
    return chunk;
  }
  /// What the next Ping tells `shard`.
  uint64_t finished_below(ShardId shard) {
    grant_leases(shard);
    std::vector<Sent<Ping>> pings;
    for (int beat = 0; beat < 20 && pings.empty(); ++beat) {
      pass(kStageSettings.heartbeat);
      pings = network_.take<Ping>(partner(shard));
    }
    return pings.at(0).message.finished_below;
  }

  static constexpr uint64_t kFirstAddition = 3;  ///< Its id.
  static constexpr uint32_t kWord = 1024;
  LinkId client_{};
};

TEST_F(DamageUnderSmallWrites, TheyWaitForABackupThatHasNeither) {
  ASSERT_NO_FATAL_FAILURE(lose_backup());
  bring_back(0);
  confirm_writes(kThird);
  EXPECT_EQ(answer(client_).version, 3);
  EXPECT_TRUE(std::ranges::equal(stored().data, after(2)));
  EXPECT_TRUE(stored().intact());
}

TEST_F(DamageUnderSmallWrites, ABackupThatHasOnlyTheFirstWillDo) {
  ASSERT_NO_FATAL_FAILURE(lose_backup());
  bring_back(1);
  EXPECT_NE(checked_read(), Verdict::kCorrupt);
  confirm_writes(kThird);
  EXPECT_TRUE(std::ranges::equal(stored().data, after(2)));
}

TEST_F(DamageUnderSmallWrites, TheyFinishOnceThatBackupIsDead) {
  ASSERT_NO_FATAL_FAILURE(lose_backup());
  tell_view({{.id = kSecond, .evicted = true, .dead = true}});
  pass(kStageSettings.heartbeat);
  const Replicate first = network_.take<Replicate>(partner(kThird)).at(0).message;
  tell(partner(kThird), Replicated{first.id, kPage, first.epoch, true});
  confirm_writes(kThird);
  EXPECT_EQ(answer(client_).version, 3);
  EXPECT_FALSE(stored().intact());
}

TEST_F(DamageUnderSmallWrites, AWriteOfTheWholePageDoesNotEndTheirWait) {
  const LinkId other = connect_client(3);
  write(other, 1, 1, 9);
  ASSERT_NO_FATAL_FAILURE(lose_backup());
  write(other, 2, 2, 8);
  EXPECT_EQ(answer(other).verdict, Verdict::kUnavailable);
  tell_view({{.id = kSecond, .evicted = true, .dead = true}});
  pass(kStageSettings.heartbeat);
  confirm_writes(kThird);
  EXPECT_TRUE(std::ranges::equal(stored().data, filled(9)));
}

TEST_F(DamageUnderSmallWrites, TheyWaitAgainIfTheMendedPageIsDamagedAgain) {
  ASSERT_NO_FATAL_FAILURE(lose_backup());
  bring_back(0);
  flip_bit();
  ask_for_the_page();
  EXPECT_THAT(network_.take<Replicate>(partner(kThird)), IsEmpty());
}

TEST_F(DamageUnderSmallWrites, AMovingBackupIsSentNoDamageWhileTheOldOneHasThePageSound) {
  std::ignore = move_backup_and_flip();
  confirm_writes(kSecond);
  ask_for_the_page();
  EXPECT_THAT(network_.take<Replicate>(partner(kThird)), IsEmpty());
}

TEST_F(DamageUnderSmallWrites, ABackupThatHasAHeldWriteIsNotToldThatItHasFinished) {
  std::ignore = move_backup_and_flip();
  confirm_writes(kSecond);
  ask_for_the_page();
  EXPECT_EQ(finished_below(kSecond), kFirstAddition);
  EXPECT_GT(finished_below(kThird), kFirstAddition) << "or its list of unfinished writes would grow and grow";
}

TEST_F(DamageUnderSmallWrites, AFillDoesNotEndBetweenADamagedWriteAndTheSoundOneThatFollows) {
  const Pages chunk = move_backup_and_flip();
  ask_for_the_page();
  pass(kStageSettings.heartbeat);
  const PageHeader page{kPage, {Epoch{1}, kStored.count + 2}, page_checksum(kPage, after(2))};
  tell(connect_peer(kSecond), Pages{1, Purpose::kMend, Epoch{2}, kSecond, only(kPage), {page}}, after(2));
  ask_for_the_page();
  tell(bulk(kThird), PagesReceived{chunk.transfer, chunk.range, 1, Receipt::kStored});
  EXPECT_THAT(fill(50ms), IsEmpty());
  confirm_writes(kSecond);
  confirm_writes(kThird);
  EXPECT_THAT(fill(50ms), ElementsAre(kRun));
  EXPECT_TRUE(std::ranges::equal(stored().data, after(2)));
}

TEST_F(DamageUnderSmallWrites, ALaterVersionThatComesBeforeTheyAreHeldStillCounts) {
  promote({.id = kSecond, .evicted = true});
  flip_bit();
  pass(kStageSettings.heartbeat);
  offer(kThird, kThird, std::nullopt);
  bring_back(2);
  EXPECT_THAT(fill(50ms), IsEmpty()) << "the former replica has the only sound copy";
}

TEST_F(DamageUnderSmallWrites, AnEvictedPrimaryMendsTheVersionThatOnlyItsBackupHasStored) {
  const LinkId survivor = come_back({{kRun, without_self()}});
  tell(survivor, Pull{.purpose = Purpose::kMend,
                      .epoch = Epoch{2},
                      .origin = kSelf,
                      .range = only(kPage),
                      .version = {Epoch{1}, 3}});
  give_credit(kSecond);
  const auto chunks = network_.take<Pages>(bulk(kSecond));
  ASSERT_EQ(chunks.size(), 1);
  EXPECT_EQ(chunks[0].message.pages.at(0).version.count, 3);
  EXPECT_EQ(chunks[0].payload, after(1));
}

TEST_F(DamageUnderSmallWrites, WithNoMemoryToMakeThatVersionItDoesNotSayThatItLacksIt) {
  const LinkId survivor = come_back({{kRun, without_self()}});
  const Pull pull{.purpose = Purpose::kMend,
                  .epoch = Epoch{2},
                  .origin = kSelf,
                  .range = only(kPage),
                  .version = {Epoch{1}, 3}};
  blocks_.is_exhausted = true;
  while (shard_.context()->frames.take()) {
  }
  tell(survivor, pull);
  pass(10ms);

  blocks_.is_exhausted = false;
  tell(survivor, pull);
  give_credit(kSecond);
  EXPECT_EQ(network_.take_one<Pages>(bulk(kSecond)).pages.at(0).version.count, 3);
}

TEST_F(DamageUnderSmallWrites, ItStillDoesOnceItsMergeHasReplacedTheSoundPageWithADamagedOne) {
  const LinkId source = come_back_to_a_merge();
  ASSERT_EQ(stored().stamp.version, kStored);
  const Version later{Epoch{1}, kStored.count + 1};
  tell(source, Pages{2, Purpose::kMerge, Epoch{2}, kSecond, kRun, {{kPage, later, 0, true}}}, filled(9));
  ASSERT_EQ(stored().stamp.version, later);

  const auto draft = shard_.context()
                         ->retained_copies.draft(kSelf, kPage, later, shard_.context()->frames)
                         .value_or(nullptr);
  ASSERT_NE(draft, nullptr);
  const StoredPage page = draft->pages.find(kPage).value_or(StoredPage{});
  EXPECT_TRUE(std::ranges::equal(page.data, after(1)));
}

TEST_F(DamageUnderSmallWrites, ItStillDoesOnceThePageHasPassedToItsSuccessor) {
  const LinkId source = come_back_to_a_merge();
  ASSERT_EQ(stored().stamp.version, kStored);

  tell(source, Pull{.purpose = Purpose::kMend,
                    .epoch = Epoch{2},
                    .origin = kSelf,
                    .range = only(kPage),
                    .version = {Epoch{1}, kStored.count + 2}});
  give_credit(kSecond);
  EXPECT_EQ(network_.take<Pages>(bulk(kSecond)).at(0).payload, after(2));
}

TEST(Reuse, ASoundPageIsNotFreedForALaterOneThatIsDamaged) {
  const std::vector<std::byte> bytes(kPageSize, std::byte{1});
  HeapBlocks blocks;
  FramePool frames(blocks, 10);
  PageStore own(frames);
  PageStore retained(frames);
  ASSERT_TRUE(own.put(1, {{Epoch{1}, 3}, 0}, bytes));
  ASSERT_TRUE(retained.put(1, {kStored, page_checksum(1, bytes)}, bytes));
  own.take_matching(retained, own.versions_in(kEverything));
  EXPECT_TRUE(retained.find(1));
}

TEST(Reuse, APageThatIsNewerThanThePrimarysStaysInItsRetainedCopy) {
  const std::vector<std::byte> bytes(kPageSize, std::byte{1});
  HeapBlocks blocks;
  FramePool frames(blocks, 10);
  PageStore own(frames);
  PageStore retained(frames);
  ASSERT_TRUE(retained.put(1, {{Epoch{1}, kStored.count + 1}, page_checksum(1, bytes)}, bytes));
  own.take_matching(retained, std::vector<PageVersion>{{1, kStored}});
  EXPECT_FALSE(own.find(1));
  EXPECT_TRUE(retained.find(1));
}

TEST(Reuse, OfTwoCopiesOfOneVersionTheSoundOneStays) {
  const std::vector<std::byte> sound(kPageSize, std::byte{1});
  const std::vector<std::byte> damaged(kPageSize, std::byte{3});
  HeapBlocks blocks;
  FramePool frames(blocks, 10);
  PageStore own(frames);
  PageStore retained(frames);
  for (const PageKey key : {1, 2}) {
    ASSERT_TRUE(own.put(key, {kStored, page_checksum(key, sound)}, key == 1 ? sound : damaged));
    ASSERT_TRUE(retained.put(key, {kStored, page_checksum(key, sound)}, key == 1 ? damaged : sound));
  }
  own.take_matching(retained, own.versions_in(kEverything));
  for (const PageKey key : {1, 2}) EXPECT_TRUE(own.find(key).value_or(StoredPage{}).intact()) << key;
  EXPECT_EQ(frames.used(), 2);
}

}  // namespace
}  // namespace pagepool
