#include <gmock/gmock.h>

#include "tests/server/shard_stage.h"

namespace pagepool {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Credits : public ShardStage {
 protected:
  static constexpr uint32_t kMany = 100'000;

  void SetUp() override {
    start(pair(kSecond, kSelf, 1));
    second_ = connect_peer(kSecond);
    third_ = connect_peer(kThird);
  }

  /// How many credits a sender gets in `span`. One that `uses` them answers each with a chunk.
  std::map<LinkId, size_t> credits_in(Duration span, const std::set<LinkId>& uses) {
    std::map<LinkId, size_t> counts;
    for (const Instant end = now_ + span; now_ < end; pass(100us)) {
      for (const LinkId link : {second_, third_}) {
        for (const auto& [credit, none] : network_.take<Credit>(link)) {
          ++counts[link];
          if (uses.contains(link)) tell(link, Pages{.transfer = credit.transfer, .range = kRun});
        }
      }
    }
    return counts;
  }

  LinkId second_{};
  LinkId third_{};
};

TEST_F(Credits, NoMoreIsGivenThanWasAskedFor) {
  tell(second_, Ask{7, Priority::kDrain, 1});
  EXPECT_EQ(credits_in(50ms, {second_})[second_], 1U);
}

TEST_F(Credits, SendersOfOnePriorityTakeTurns) {
  tell(second_, Ask{1, Priority::kDrain, kMany});
  tell(third_, Ask{1, Priority::kDrain, kMany});
  auto counts = credits_in(50ms, {second_, third_});
  EXPECT_GT(counts[third_], 10U);
  EXPECT_LE(std::max(counts[second_], counts[third_]), std::min(counts[second_], counts[third_]) + 2);
}

TEST_F(Credits, ARepairGoesBeforeADrainThatAskedFirst) {
  tell(second_, Ask{1, Priority::kDrain, kMany});
  tell(third_, Ask{1, Priority::kRepair, kMany});
  credits_in(1ms, {second_, third_});
  auto counts = credits_in(50ms, {second_, third_});
  EXPECT_GT(counts[third_], 10U);
  EXPECT_EQ(counts[second_], 0U);
}

TEST_F(Credits, AReceiverReservesTimeForItsMostUrgentSenderUntilAllIsSent) {
  EXPECT_EQ(shard_.background().reservation.share, 0);
  tell(second_, Ask{1, Priority::kDrain, 1});
  EXPECT_EQ(shard_.background().reservation.share, 1.0 / 8);
  tell(third_, Ask{1, Priority::kRepair, 1});
  EXPECT_EQ(shard_.background().reservation.share, 1.0 / 3);
  credits_in(50ms, {second_, third_});
  EXPECT_EQ(shard_.background().reservation.share, 0);
}

TEST_F(Credits, AReceiverReservesAThirdForADrainWhileItHasARate) {
  tell(third_, Ask{1, Priority::kDrain, kMany});
  tell(second_, Ask{1, Priority::kDrain, kMany, true});
  credits_in(10ms, {second_, third_});
  EXPECT_EQ(shard_.background().reservation.share, 1.0 / 3);
  tell(second_, Ask{1, Priority::kDrain, 1, false});
  credits_in(50ms, {second_, third_});
  EXPECT_EQ(shard_.background().reservation.share, 1.0 / 8);
}

TEST_F(Credits, UnusedCreditStopsMoreUntilItExpires) {
  tell(second_, Ask{1, Priority::kDrain, kMany});
  EXPECT_GT(credits_in(10ms, {})[second_], 0U);
  tell(third_, Ask{1, Priority::kRepair, 1});
  EXPECT_TRUE(credits_in(5ms, {}).empty());
  EXPECT_EQ(credits_in(200ms, {})[third_], 1U);
  EXPECT_GT(network_.noted("credit_expired"), 0U);
}

TEST_F(Credits, ASenderThatLetsItExpireGetsNoMoreUntilItSends) {
  tell(second_, Ask{1, Priority::kDrain, kMany});
  EXPECT_GT(credits_in(50ms, {})[second_], 0U);
  EXPECT_TRUE(credits_in(200ms, {}).empty());
  tell(second_, Pages{.transfer = 1, .range = kRun});
  EXPECT_GT(credits_in(50ms, {second_})[second_], 10U);
}

class Receipting : public Credits {
 protected:
  void serve_a_read() {
    change({kRun.end, kRun.end + 1}, pair(kSelf, kSecond, 2));
    const LinkId client = connect_client(1);
    Access message = access(Operation::read, 2);
    message.key = kRun.end;
    tell(client, message);
    grant_leases(kSecond);
    ASSERT_EQ(shard_.stats().counters.reads, 1U);
  }
  void begin_move() {
    Placement moving = pair(kSecond, kThird, 2);
    moving.target = kSelf;
    moving.since = Epoch{2};
    change(kRun, moving);
  }
  /// Leaves transfer 1 of `second_` with credit in hand, and waiting for more that will not come soon.
  void fill_window(Priority priority) {
    begin_move();
    tell(second_, Ask{1, priority, kMany});
    pass(100us);
    // Its turn goes to one whose copies come first.
    tell(third_, Ask{1, Priority::kAwaited, kMany});
    ASSERT_GT(credits_in(2ms, {})[second_], 0U);
  }
  void send_chunk(uint64_t page, uint64_t epoch = 2) {
    tell(second_, Pages{1, Purpose::kMove, Epoch{epoch}, kSecond, only(kRun.first + page)});
  }
  std::vector<uint64_t> acknowledged() {
    std::vector<uint64_t> pages;
    for (const auto& [receipt, none] : network_.take<PagesReceived>(second_))
      pages.push_back(receipt.range.first - kRun.first);
    return pages;
  }
};

TEST_F(Receipting, ADrainsReceiptWaitsForAMillisecondAtMost) {
  serve_a_read();
  fill_window(Priority::kDrain);
  send_chunk(0);
  pass(900us);
  EXPECT_THAT(acknowledged(), IsEmpty());
  pass(100us);
  EXPECT_THAT(acknowledged(), ElementsAre(0));
}

TEST_F(Receipting, NoneWaitsOnAShardWithNoAccesses) {
  fill_window(Priority::kDrain);
  send_chunk(0);
  EXPECT_THAT(acknowledged(), ElementsAre(0));
}

TEST_F(Receipting, ARepairsWaitsLikewise) {
  serve_a_read();
  fill_window(Priority::kRepair);
  send_chunk(0);
  EXPECT_THAT(acknowledged(), IsEmpty());
  pass(1ms);
  EXPECT_THAT(acknowledged(), ElementsAre(0));
}

TEST_F(Receipting, OneThatAnAccessAwaitsDoesNotWait) {
  serve_a_read();
  fill_window(Priority::kAwaited);
  send_chunk(0);
  EXPECT_THAT(acknowledged(), ElementsAre(0));
}

TEST_F(Receipting, ARefusalGoesAtOnceAndBehindThoseThatWait) {
  serve_a_read();
  fill_window(Priority::kDrain);
  send_chunk(0);
  send_chunk(1, 3);
  EXPECT_THAT(acknowledged(), ElementsAre(0, 1));
}

TEST_F(Receipting, OneGoesWithTheNextCredit) {
  serve_a_read();
  begin_move();
  tell(second_, Ask{1, Priority::kDrain, kMany});
  size_t shared = 0;
  for (uint64_t sent = 0, received = 0; sent < kRun.size(); pass(50us)) {
    const size_t credits = network_.take<Credit>(second_).size();
    received += acknowledged().size();
    if (credits == 0) continue;
    shared += received == sent ? 1 : 0;
    for (size_t i = 0; i < credits && sent < kRun.size(); ++i) send_chunk(sent++);
  }
  EXPECT_GT(shared, kRun.size() / 2);
}

TEST_F(Receipting, OneForASenderThatWantsNoMoreCreditDoesNotWait) {
  serve_a_read();
  begin_move();
  tell(second_, Ask{1, Priority::kDrain, 1});
  ASSERT_EQ(credits_in(2ms, {})[second_], 1U);
  send_chunk(0);
  EXPECT_THAT(acknowledged(), ElementsAre(0));
}

class Asking : public ShardStage {
 protected:
  /// Leaves a move that has sent one chunk, awaits more credit, and has more to ask for.
  void SetUp() override {
    start(pair(kSelf, kSecond, 1));
    const LinkId client = connect_client(1);
    for (PageKey key = kRun.first; key < kRun.end; ++key) {
      Access message = access(Operation::write, 1);
      message.key = key;
      message.sequence = key - kRun.first + 1;
      message.checksum = page_checksum(key, filled(1));
      tell(client, message, filled(1));
      confirm_writes(kSecond);
    }
    Placement intent = pair(kSelf, kSecond, 1);
    intent.slice = 256;
    intent.target = kThird;
    intent.since = Epoch{2};
    change(kRun, intent);
    tell(client, Revoked{network_.take_one<Revoke>(client).id});
    for (uint32_t step = 0, asked = 0; step < 1000 && asked < 2; ++step) {
      pass(10us);
      for (const auto& [ask, none] : network_.take<Ask>(bulk(kThird))) {
        transfer_ = ask.transfer;
        asked += ask.pages;
      }
    }
    send_chunk();
    ASSERT_EQ(asks(), 0U);
  }
  void send_chunk() {
    tell(bulk(kThird), Credit{transfer_, 1});
    ASSERT_EQ(network_.take<Pages>(bulk(kThird)).size(), 1U);
  }
  size_t asks() { return network_.take<Ask>(bulk(kThird)).size(); }

  uint64_t transfer_ = 0;
};

TEST_F(Asking, AnAskGoesWithTheNextChunk) {
  for (int step = 0; step < 9; ++step) pass(100us);
  EXPECT_EQ(asks(), 0U);
  send_chunk();
  EXPECT_GT(asks(), 0U);
}

TEST_F(Asking, AnAskGoesAloneIfNoChunkFollows) {
  for (int step = 0; step < 20; ++step) pass(100us);
  EXPECT_GT(asks(), 0U);
}

TEST_F(Credits, AMalformedRequestClosesItsLink) {
  tell(second_, Ask{1, Priority::kDrain, 0});
  tell(third_, Ask{1, static_cast<Priority>(kPriorities), 1});
  EXPECT_FALSE(network_.is_open(second_));
  EXPECT_FALSE(network_.is_open(third_));
}

}  // namespace
}  // namespace pagepool
