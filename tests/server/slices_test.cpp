// A move copies its next slice while earlier ones await their decisions.
#include "protocol/beat.h"
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class Slices : public ShardStage {
 protected:
  static constexpr PageKey kFirst = kRun.first;

  /// Four pages are written, and are to move one to a slice.
  void SetUp() override {
    start(pair(kSelf, kSecond, 1));
    client_ = connect_client(1);
    for (PageKey key = kFirst; key < kFirst + 4; ++key) {
      write_to(key);
      confirm_writes(kSecond);
      ASSERT_EQ(answer(client_).verdict, Verdict::kDone);
    }
    intent_.slice = slice_pages();
    intent_.target = kThird;
    intent_.since = Epoch{2};
    change(kRun, intent_);
    tell(client_, Revoked{network_.take_one<Revoke>(client_).id});
  }

  [[nodiscard]] virtual uint32_t slice_pages() const { return 1; }

  void write_to(PageKey key) {
    Access message = access(Operation::write, 1);
    message.key = key;
    message.sequence = ++writes_;
    message.checksum = page_checksum(key, filled(1));
    tell(client_, message, filled(1));
  }
  /// Whether a write to the page is held back.
  bool is_frozen(PageKey key) {
    write_to(key);
    return network_.take<Replicate>(partner(kSecond)).empty();
  }

  /// Has all four pages sent, each in a chunk of its own.
  std::vector<Sent<Pages>> copy_all() {
    give_credit_page_by_page(kThird);
    return network_.take<Pages>(bulk(kThird));
  }
  void receive(const Sent<Pages>& chunk, Receipt receipt = Receipt::kStored) {
    tell(bulk(kThird), PagesReceived{chunk.message.transfer, chunk.message.range, 1, receipt});
  }
  void give_credit_page_by_page(ShardId receiver) {
    for (int round = 0; round < 8; ++round) {
      pass(2ms);
      for (const auto& [ask, none] : network_.take<Ask>(bulk(receiver))) {
        for (uint32_t page = 0; page < ask.pages; ++page) tell(bulk(receiver), Credit{ask.transfer, 1});
      }
    }
  }

  std::vector<PageKey> published() {
    std::vector<PageKey> firsts;
    for (const auto& [publish, none] : network_.take<Publish>(directory()))
      firsts.push_back(publish.range.first);
    return firsts;
  }

  void lose_directory() { shard_.on_close(directory(), CloseReason::kBroken, now_); }
  void find_directory(std::vector<pagepool::Run> runs) {
    while (directory() == kNoLink) pass(10ms);
    View view{.complete = true, .self = kSelf, .position = {1, 1}, .horizon = Epoch{3}, .newest = kThird};
    for (const ShardId shard : {kSelf, kSecond, kThird}) view.members.push_back({shard, address_of(shard)});
    view.runs = std::move(runs);
    view.newest_client = kNewestClient;
    tell(directory(), view);
  }

  Placement intent_ = pair(kSelf, kSecond, 1);
  LinkId client_{};
  uint64_t writes_ = 0;
};

class LargeSlices : public Slices {
 protected:
  [[nodiscard]] uint32_t slice_pages() const override { return 1024; }
};

TEST_F(LargeSlices, AreCutJustBeforeEachOfTheDirectorysBeats) {
  const auto chunks = copy_all();
  View view{.self = kSelf, .position = {1, 1}, .horizon = Epoch{2}, .newest = kThird};
  view.newest_client = kNewestClient;
  view.beat = now_ + 4ms;
  tell(directory(), view);
  while (now_ < view.beat + 2 * kBeat) pass(100us);

  for (const PageKey key : {kFirst, kFirst + 1}) {
    receive(chunks.at(key - kFirst));
    const Instant beat = next_beat(view.beat, now_);
    while (now_ < beat - 2ms) pass(100us);
    EXPECT_TRUE(published().empty());
    while (now_ < beat - 500us) pass(100us);
    EXPECT_EQ(published(), std::vector{key});
    pass(1ms);
  }
}

TEST_F(Slices, APageFreezesOnlyWhenItsCreditComes) {
  pass(1ms);
  const Ask ask = network_.take<Ask>(bulk(kThird)).at(0).message;
  tell(bulk(kThird), Credit{ask.transfer, 1});
  EXPECT_FALSE(is_frozen(kFirst + 1));
  EXPECT_TRUE(is_frozen(kFirst));
}

TEST_F(Slices, GivingUpALaterOneNeverThawsAnEarlier) {
  const auto chunks = copy_all();
  receive(chunks.at(0));
  receive(chunks.at(1), Receipt::kFull);
  EXPECT_EQ(published(), std::vector{kFirst});
  EXPECT_EQ(network_.take<Abandon>(directory()).size(), 1U);
  EXPECT_FALSE(is_frozen(kFirst + 1));
  EXPECT_TRUE(is_frozen(kFirst));
}

TEST_F(Slices, ANewDirectoryIsAskedForEachInOrder) {
  const auto chunks = copy_all();
  receive(chunks.at(0));
  receive(chunks.at(1));
  receive(chunks.at(2), Receipt::kFull);
  lose_directory();
  find_directory({{kRun, intent_}});
  EXPECT_EQ(published(), (std::vector{kFirst, kFirst + 1}));
  EXPECT_EQ(network_.take<Abandon>(directory()).size(), 1U);
}

TEST_F(Slices, StrandedPagesAreUnavailable) {
  receive(copy_all().at(0));
  lose_directory();
  write_to(kFirst);
  pass(500ms);
  EXPECT_EQ(answer(client_).verdict, Verdict::kUnavailable);
}

TEST_F(Slices, WritesToStrandedPagesDoNotHoldOnToTheirLinksAllowance) {
  receive(copy_all().at(0));
  write_to(kFirst);
  lose_directory();
  pass(Settings{}.heartbeat);
  EXPECT_EQ(answer(client_).verdict, Verdict::kUnavailable);
  write_to(kFirst);
  EXPECT_EQ(answer(client_).verdict, Verdict::kUnavailable);
}

TEST_F(Slices, NothingMoreIsAskedForWithoutADirectory) {
  const auto asked_before = network_.take<Ask>(bulk(kThird));
  lose_directory();
  for (int round = 0; round < 8; ++round) pass(10ms);
  EXPECT_TRUE(network_.take<Ask>(bulk(kThird)).empty());
  for (const auto& [ask, none] : asked_before) tell(bulk(kThird), Credit{ask.transfer, ask.pages});
  EXPECT_FALSE(is_frozen(kFirst + 3));

  find_directory({{kRun, intent_}});
  pass(10ms);
  EXPECT_FALSE(network_.take<Ask>(bulk(kThird)).empty());
}

// A complete View lists the first, because this shard is to be its backup, and leaves the second out.
TEST_F(Slices, VerdictsThatComeTogetherLeaveTheRestOfTheMoveAlone) {
  for (const auto& chunk : copy_all()) receive(chunk);
  lose_directory();
  Placement returning = pair(kThird, kSecond, 3);
  returning.incoming = kSelf;
  find_directory({{only(kFirst), returning}, {{kFirst + 2, kRun.end}, intent_}});
  EXPECT_EQ(published(), (std::vector{kFirst + 2, kFirst + 3}));
  EXPECT_TRUE(is_frozen(kFirst + 2));
}

}  // namespace
}  // namespace pagepool
