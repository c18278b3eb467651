#include <cstring>

#include "tests/agent/agent_story.h"

namespace pagepool {
namespace {

/// The first guest has a read of the page at A.
class SharingReads : public AgentStory {
 protected:
  void SetUp() override {
    first = join(7);
    second = join(8);
    pass(200ms);
    third = join(9);
    tell(first, read(1));
    under_way = network.take_one<Access>(link(kA));
  }

  void answer(const Access& access, Verdict verdict = Verdict::kDone, uint64_t version = 0) {
    tell(link(kA), Answer{access.tag, verdict, version});
  }

  /// The other two guests read, and the first read ends. The third has the most time.
  auto share() {
    Access patient = read(3);
    patient.patience_us *= 2;
    tell(second, read(2));
    tell(third, patient);
    EXPECT_TRUE(network.take<Access>(link(kA)).empty());
    answer(under_way, Verdict::kDone, 1);
    return network.take<Access>(link(kA));
  }

  LinkId first{};
  LinkId second{};
  LinkId third{};
  Access under_way;
};

TEST_F(SharingReads, ThoseThatComeMeanwhileShareTheNextAttemptAndNotTheOlderAnswer) {
  const auto sent = share();
  ASSERT_EQ(sent.size(), 1);
  EXPECT_EQ(network.take_one<Answer>(first).version, 1);
  EXPECT_TRUE(network.take<Answer>(second).empty());
  answer(sent[0].message, Verdict::kDone, 2);
  for (const auto& [guest, tag] : {std::pair{second, 2}, {third, 3}}) {
    const auto got = network.take_one<Answer>(guest);
    EXPECT_EQ(got.tag, tag);
    EXPECT_EQ(got.version, 2);
  }
}

TEST_F(SharingReads, TheAttemptNamesEachGuestAndTheEarliestLease) {
  Access elsewhere = read(9);
  ++elsewhere.key;
  tell(second, elsewhere);
  const Instant earlier = network.take_one<Access>(link(kA)).lease_end;
  ++elsewhere.key;
  tell(third, elsewhere);
  ASSERT_LT(earlier, network.take_one<Access>(link(kA)).lease_end);

  const auto sent = share();
  ASSERT_EQ(sent.size(), 1);
  EXPECT_EQ(sent[0].message.guest, ClientId{9});
  EXPECT_EQ(sent[0].message.lease_end, earlier);
  Sharer sharer;
  ASSERT_EQ(sent[0].payload.size(), sizeof sharer);
  std::memcpy(&sharer, sent[0].payload.data(), sizeof sharer);
  EXPECT_EQ(sharer.client, ClientId{8});
  EXPECT_EQ(sharer.nonce, 80);
}

TEST_F(SharingReads, TheAttemptHasACacheLeaseOnlyIfEachGuestHas) {
  for (const unsigned leased : {1U, 2U, 3U}) {
    for (const auto& [guest, bit] : {std::pair{second, 1U}, {third, 2U}}) {
      Access access = read(10 * leased + bit);
      access.has_cache_lease = (leased & bit) != 0;
      tell(guest, access);
    }
    answer(under_way);
    const auto sent = network.take<Access>(link(kA));
    ASSERT_EQ(sent.size(), 1);
    under_way = sent[0].message;
    EXPECT_EQ(under_way.has_cache_lease, leased == 3);
  }
}

TEST_F(SharingReads, AfterARefusalEachAsksAlone) {
  answer(share().at(0).message, Verdict::kBusy);
  EXPECT_EQ(network.take_one<Answer>(third).verdict, Verdict::kBusy);
  const auto sent = network.take<Access>(link(kA));
  ASSERT_EQ(sent.size(), 1);
  EXPECT_EQ(sent[0].message.guest, ClientId{8});
  EXPECT_TRUE(sent[0].payload.empty());
  answer(sent[0].message);
  EXPECT_EQ(network.take_one<Answer>(second).verdict, Verdict::kDone);
}

TEST_F(SharingReads, TheOthersAreServedThoughTheCarriersGuestHasGone) {
  const Access carrier = share().at(0).message;
  agent.on_close(third, CloseReason::kBroken, now);
  answer(carrier);
  EXPECT_EQ(network.take_one<Answer>(second).tag, 2);
}

TEST_F(SharingReads, AllAreToldWhenTheLinkBreaks) {
  ASSERT_EQ(share().size(), 1);
  tell(first, read(4));
  agent.on_close(link(kA), CloseReason::kBroken, now);
  agent.on_turn(now);
  for (const LinkId guest : {first, second, third})
    EXPECT_EQ(network.take_one<Bounced>(guest).cause, Bounced::Cause::kUnanswered);
}

TEST_F(SharingReads, OnlyLikeReadsWait) {
  Access checked = read(2);
  checked.verify = true;
  tell(second, checked);
  Access range = read(3);
  range.operation = Operation::read_range;
  for (const auto& [offset, length] : {std::pair{0U, 8U}, {8U, 8U}, {0U, 16U}, {0U, 8U}}) {
    ++range.tag;
    range.offset = offset;
    range.operand = length;
    tell(second, range);
  }
  EXPECT_EQ(network.take<Access>(link(kA)).size(), 4);
}

TEST_F(SharingReads, ManyGoInAsFewAttemptsAsHoldThem) {
  for (uint64_t tag = 2; tag < 2 + 2 * (kMostSharers + 1) + 1; ++tag) tell(second, read(tag));
  answer(under_way);
  const auto sent = network.take<Access>(link(kA));
  ASSERT_EQ(sent.size(), 3);
  for (const auto& attempt : sent) answer(attempt.message);
  EXPECT_EQ(network.take<Answer>(second).size(), 2 * (kMostSharers + 1) + 1);
}

TEST_F(SharingReads, OneKeepsItsOwnTurnAndTakesALikeReadOfAFloodAlong) {
  const auto read_of = [&](uint64_t page) {
    Access access = read(1 + page);
    access.key += page;
    return access;
  };
  const auto next = [&] {
    tell(link(kA), Answer{.tag = under_way.tag, .allowance = Allowance{kPartsOfAttempt}});
  };
  next();
  for (uint64_t page = 1; page <= 6; ++page) tell(first, read_of(page));
  tell(second, read_of(6));
  std::ignore = network.take<Answer>(first);
  for (const uint64_t page : {1, 2, 6, 3, 4, 5}) {
    under_way = network.take_one<Access>(link(kA));
    ASSERT_EQ(under_way.key, read_of(page).key);
    next();
    EXPECT_EQ(network.take_one<Answer>(first).tag, read_of(page).tag);
    EXPECT_EQ(network.take<Answer>(second).size(), page == 6 ? 1 : 0);
  }
  EXPECT_TRUE(network.take<Access>(link(kA)).empty());
}

}  // namespace
}  // namespace pagepool
