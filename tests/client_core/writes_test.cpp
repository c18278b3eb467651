#include <deque>

#include "tests/client_core/client_story.h"
#include "tests/client_core/one_call.h"

namespace pagepool {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Writes : public Joined {
 protected:
  /// Runs `request` against a shard that never answers, and returns what was sent.
  Access leave_in_doubt(Request& request) {
    submit(request);
    const Access access = access_at(kA);
    pass(100ms);
    EXPECT_EQ(outcome(request), "in_doubt");
    return access;
  }

  void expect_unknown(Request& request) {
    submit(request);
    EXPECT_EQ(outcome(request), "in_doubt");
    EXPECT_TRUE(request.in_doubt);
    EXPECT_FALSE(request.resolvable());
    EXPECT_TRUE(quiet(kA));
  }

  Request write = Request::write(region, 5, buffer);
  Request later = Request::fetch_add(region, 5, 8, 1);
};

TEST_F(Writes, OnlyOneThatMayHaveLandedTakesAnEarlierAttemptsOutcome) {
  const auto repeat_outcome = [&] {
    tell(link(kA), Answer{.tag = access_at(kA).tag, .version = 4, .is_repeat = true});
  };
  submit(write);
  repeat_outcome();
  EXPECT_EQ(outcome(write), "retry");
  EXPECT_FALSE(write.in_doubt);

  leave_in_doubt(write);
  submit(write);
  repeat_outcome();
  EXPECT_EQ(outcome(write), "ok");
}

TEST_F(Writes, AProcessThatIsPutBackUsesNoNumberAgain) {
  // Its clock has seen the gap, or has missed it.
  for (const Duration shift : {Duration(5s), Duration(-1us)}) {
    WriteNumbers numbers([&] { return wall_clock; });
    std::ignore = numbers.take(now);
    WriteNumbers snapshot = numbers;
    wall_clock += 1s;
    const uint64_t used = numbers.take(now + 1s).sequence;
    wall_clock += shift;
    EXPECT_EQ(snapshot.take(now + 1s + shift).sequence <=> used, shift <=> 0s);
  }
}

TEST_F(Writes, NumbersAndTagsKeepUpWithTheWallClockAndNeverFall) {
  wall_clock += 1s;
  submit(write);
  const Access first = access_at(kA);
  EXPECT_GE(first.sequence, 1s / 1ns);
  client.call(RegionVerb::kOpen, region.name, 0, now);
  turn();
  EXPECT_GE(network.take_one<RegionCall>(directory()).tag, 1s / 1ns);

  uint64_t last = first.sequence;
  for (const Duration step : {-1h, 2h}) {
    wall_clock += step;
    pass(1ms);
    Request other = Request::write(region, 6, buffer);
    submit(other);
    const Access access = access_at(kA);
    EXPECT_GT(access.sequence, std::exchange(last, access.sequence));
    answer(kA, access, Verdict::kDone, 1);
  }
  pass(settings.host_lease);
  EXPECT_FALSE(confirms(confirmation, first.sequence));
  EXPECT_TRUE(confirms(confirmation, last));
}

TEST_F(Writes, OnePagesWritesGoOneAtATimeInOrder) {
  Request elsewhere = Request::write(region, 6, buffer);
  submit(write);
  submit(later);
  const Access first = access_at(kA);
  EXPECT_EQ(first.checksum, page_checksum(key(5), buffer));
  submit(elsewhere);
  EXPECT_EQ(access_at(kA).key, key(6));

  answer(kA, first, Verdict::kDone, 1);
  const Access second = access_at(kA);
  EXPECT_GT(second.sequence, first.sequence);
  tell(link(kA), Answer{second.tag, Verdict::kDone, 2}, std::as_bytes(std::span<const uint64_t>({41})));
  EXPECT_EQ(outcome(later), "ok");
  EXPECT_EQ(later.previous, 41);
}

TEST_F(Writes, QueuedPlainWritesGoAsOneAndEachGetsAVersion) {
  Request second = Request::write(region, 5, buffer);
  Request third = Request::write(region, 5, buffer);
  for (Request* request : {&write, &second, &third, &later}) submit(*request);
  answer(kA, access_at(kA), Verdict::kDone, 1);
  const Access combined = access_at(kA);
  EXPECT_EQ(combined.operand, 1);
  answer(kA, combined, Verdict::kDone, 3);
  EXPECT_EQ(outcome(second), "ok");
  EXPECT_EQ(second.version, 2);
  EXPECT_EQ(third.version, 3);
  EXPECT_EQ(access_at(kA).operation, Operation::fetch_add);
}

TEST_F(Writes, ASupersededWriteInDoubtIsNeverSentAgain) {
  Request second = Request::write(region, 5, buffer);
  Request third = Request::write(region, 5, buffer);
  for (Request* request : {&write, &second, &third}) submit(*request);
  answer(kA, access_at(kA), Verdict::kDone, 1);
  access_at(kA);
  pass(100ms);
  EXPECT_EQ(outcome(second), "in_doubt");
  EXPECT_TRUE(third.resolvable());
  expect_unknown(second);
}

TEST_F(Writes, AQueuedWriteThatRunsOutOfTimeLeavesTheQueueWhole) {
  Request last = Request::fetch_add(region, 5, 16, 1);
  later.timeout = 10ms;
  for (Request* request : {&write, &later, &last}) submit(*request);
  pass(10ms);
  EXPECT_EQ(outcome(later), "retry");
  answer(kA, access_at(kA), Verdict::kDone, 1);
  const auto sent = network.take<Access>(link(kA));
  ASSERT_EQ(sent.size(), 1);
  Bytes steps = sent[0].payload;
  EXPECT_EQ(Step::take(steps).offset, 16);
}

TEST_F(Writes, ARefusedWriteIsNotPutInDoubtJustBeforeItsDeadline) {
  submit(write);
  pass(90ms);
  answer(kA, access_at(kA), Verdict::kBusy);
  pass(9ms);
  EXPECT_TRUE(quiet(kA));
  EXPECT_EQ(outcome(write), "retry");
  EXPECT_FALSE(write.in_doubt);
}

TEST_F(Writes, ARefusalDoesNotEndTheDoubtOfAnEarlierAttempt) {
  submit(write);
  const Access first = access_at(kA);
  cut(link(kA));
  const Access second = access_at(kB);
  EXPECT_EQ(second.sequence, first.sequence);
  answer(kB, second, Verdict::kFull);
  EXPECT_EQ(outcome(write), "no_space");
  EXPECT_TRUE(write.in_doubt);
  EXPECT_FALSE(write.resolvable()) << "a loop on it would spin until there is room";
  submit(write);
  EXPECT_EQ(access_at(kB).sequence, first.sequence);
}

TEST_F(Writes, ADamagedWriteIsSentAgain) {
  submit(write);
  const Access first = access_at(kA);
  answer(kA, first, Verdict::kCorrupt);
  pass(1ms);
  EXPECT_EQ(access_at(kA).sequence, first.sequence);
}

TEST_F(Writes, ARerunSendsTheSameNumberWhichStaysUnconfirmedUntilAnswered) {
  const Access first = leave_in_doubt(write);
  pass(1s);
  EXPECT_THAT(confirmation.open, ElementsAre(first.sequence));

  write.timeout = 5s;
  submit(write);
  const Access second = access_at(kA);
  EXPECT_EQ(second.sequence, first.sequence);
  answer(kA, first, Verdict::kBusy);
  pass(1s);
  EXPECT_THAT(confirmation.open, ElementsAre(first.sequence));

  answer(kA, second, Verdict::kDone, 3);
  EXPECT_EQ(outcome(write), "ok");
  EXPECT_FALSE(write.in_doubt);
  pass(1s);
  EXPECT_GT(confirmation.floor, first.sequence);
  EXPECT_THAT(confirmation.open, IsEmpty());
}

TEST_F(Writes, ARerunWithOtherBytesIsANewWrite) {
  const Access first = leave_in_doubt(write);
  buffer.back() = std::byte{2};
  submit(write);
  EXPECT_GT(access_at(kA).sequence, first.sequence);
}

TEST_F(Writes, AnAbandonedWriteIsNeverSentAgain) {
  leave_in_doubt(write);
  leave_in_doubt(later);
  expect_unknown(write);
  expect_unknown(write);
  EXPECT_TRUE(later.resolvable());
}

TEST_F(Writes, ALaterWriteThatWasNeverSentAbandonsNothing) {
  submit(write);
  submit(later);
  const Access first = access_at(kA);
  pass(100ms);
  EXPECT_EQ(outcome(later), "retry");
  submit(write);
  EXPECT_EQ(access_at(kA).sequence, first.sequence);
}

TEST_F(Writes, TheOldestOfTooManyDoubtsBecomesUnknown) {
  submit(write);
  std::deque<Request> many;
  for (uint64_t page = 0; page < WriteOrder::kMostDoubts; ++page) {
    submit(many.emplace_back(Request::fetch_add(region, 100 + page, 0, 1)));
  }
  network.take<Access>(link(kA));
  pass(2s);
  EXPECT_EQ(confirmation.open.size(), WriteOrder::kMostDoubts);
  expect_unknown(write);
}

TEST_F(Writes, AWriteInDoubtAtALapseIsSentAgainOnlyByTheProgramAndUnderItsOldNumber) {
  submit(write);
  const Access first = access_at(kA);
  now += settings.host_lease;
  answer(kA, first, Verdict::kDone, 1);
  EXPECT_EQ(outcome(write), "lease_expired");
  EXPECT_TRUE(write.in_doubt);
  EXPECT_FALSE(write.resolvable());
  submit(write);
  EXPECT_EQ(outcome(write), "lease_expired");

  renew();
  welcome(kA, Standing::kContinued);
  pass(1s);
  EXPECT_TRUE(quiet(kA));
  EXPECT_THAT(confirmation.open, ElementsAre(first.sequence));
  submit(write);
  const Access second = access_at(kA);
  EXPECT_EQ(second.sequence, first.sequence);
  EXPECT_GT(second.lease_end, first.lease_end);
}

TEST_F(Writes, AWriteInDoubtOnALostPageIsNotResolvable) {
  leave_in_doubt(write);
  tell(link(kA), Mapping{keys_of(region), {.epoch = Epoch{11}, .condition = Condition::kLost}});
  submit(write);
  EXPECT_EQ(outcome(write), "lost");
  EXPECT_TRUE(write.in_doubt);
  EXPECT_FALSE(write.resolvable());
}

TEST_F(Writes, AWriteInDoubtOnACorruptPageIsNotResolvable) {
  leave_in_doubt(later);
  submit(later);
  answer(kA, access_at(kA), Verdict::kCorrupt);
  EXPECT_EQ(outcome(later), "corrupt");
  EXPECT_TRUE(later.in_doubt);
  EXPECT_FALSE(later.resolvable());
}

TEST_F(Writes, AWriteInDoubtOfARetiredClientIsNotResolvable) {
  leave_in_doubt(write);
  client.leave(now);
  submit(write);
  EXPECT_EQ(outcome(write), "fenced");
  EXPECT_TRUE(write.in_doubt);
  EXPECT_FALSE(write.resolvable());
}

TEST_F(Writes, ABatchSendsNothingMoreToAPageOnWhichOneOfItsWritesFailed) {
  OneCall batch;
  Request second = Request::write(region, 5, buffer);
  Request third = second;
  later.timeout = 5s;
  for (Request* request : {&write, &second, &later, &third}) client.submit(*request, now, 0, &batch);
  answer(kA, access_at(kA), Verdict::kDone, 1);
  EXPECT_EQ(access_at(kA).operand, 0) << "it stands for no other write";
  pass(100ms);
  EXPECT_TRUE(second.resolvable());
  EXPECT_EQ(outcome(third), "retry");
  EXPECT_EQ(outcome(later), "retry");
  EXPECT_TRUE(quiet(kA));
}

TEST_F(Writes, ManyWritesBringARenewalThatConfirmsOnlyFinishedOnes) {
  uint64_t sequence = 0;
  for (int count = 0; count < 256; ++count) {
    submit(write);
    const Access access = access_at(kA);
    sequence = access.sequence;
    answer(kA, access, Verdict::kDone, 1);
  }
  EXPECT_EQ(network.take_one<Renew>(link(kA)).confirmation.floor, sequence);
}

TEST_F(Writes, ADoubtIsListedOnceOnEachLink) {
  const Access doubt = leave_in_doubt(write);
  pass(1s);
  pass(1s, false);
  EXPECT_EQ(network.take_one<Renew>(link(kC)).confirmation, Confirmation{});

  cut(link(kC));
  welcome(kC, Standing::kContinued);
  EXPECT_THAT(network.take_one<Renew>(link(kC)).confirmation.open, ElementsAre(doubt.sequence));
}

TEST_F(Writes, NothingMoreIsQueuedForAShardThatDoesNotRead) {
  network.link(link(kA)).backlog = size_t{5} << 20U;
  submit(write);
  pass(100ms);
  EXPECT_EQ(outcome(write), "retry");
  EXPECT_TRUE(quiet(kA));
}

}  // namespace
}  // namespace pagepool
