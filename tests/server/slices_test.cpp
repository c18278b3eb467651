// A move copies its next slice while earlier ones await their verdicts.
#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

class Slices : public ShardStage {
 protected:
  static constexpr PageKey kFirst = kRun.first;

  /// Four pages are written, and are to move one to a slice.
  void SetUp() override {
    start(pair(kSelf, kSecond, 1));
    host_ = connect_host(1);
    for (PageKey key = kFirst; key < kFirst + 4; ++key) {
      write_to(key);
      confirm_writes(kSecond);
      ASSERT_EQ(answer(host_).verdict, Verdict::kDone);
    }
    intent_.target = kThird;
    intent_.since = Epoch{2};
    intent_.slice = 1;
    change(kRun, intent_);
    tell(host_, Revoked{network_.take_one<Revoke>(host_).id});
  }

  void write_to(PageKey key) {
    Access message = access(Operation::write, 1);
    message.key = key;
    message.sequence = ++writes_;
    message.checksum = page_checksum(key, filled(1));
    tell(host_, message, filled(1));
  }
  /// Whether a write to the page is held back.
  bool is_frozen(PageKey key) {
    write_to(key);
    return network_.take<Replicate>(partner(kSecond)).empty();
  }

  /// Has all four pages sent, each in a chunk of its own.
  std::vector<Sent<Pages>> copy_all() {
    give_credit(kThird);
    return network_.take<Pages>(bulk(kThird));
  }
  void receive(const Sent<Pages>& chunk, Receipt receipt = Receipt::kStored) {
    tell(bulk(kThird), PagesReceived{chunk.message.transfer, chunk.message.range, 1, receipt});
  }
  void give_credit(NodeId receiver) {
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
    for (const NodeId node : {kSelf, kSecond, kThird}) view.members.push_back({node, address_of(node)});
    view.runs = std::move(runs);
    view.newest_host = kNewestHost;
    tell(directory(), view);
  }

  Placement intent_ = pair(kSelf, kSecond, 1);
  LinkId host_{};
  uint64_t writes_ = 0;
};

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
  EXPECT_EQ(answer(host_).verdict, Verdict::kUnavailable);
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

// A complete View lists the first, because this node is to be its backup, and leaves the second out.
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
