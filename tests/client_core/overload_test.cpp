#include "protocol/levels.h"
#include "tests/client_core/client_story.h"

namespace pagepool {
namespace {

class Overload : public Joined {
 protected:
  static Allowance attempts(double count) {
    return Allowance{static_cast<uint32_t>(count * kPartsOfAttempt)};
  }

  /// Reads page 0, which takes `round_trip`, and is told the allowance in the answer.
  void learn(Allowance allowance, Duration round_trip = {}) {
    submit(reads[0]);
    const Access access = access_at(kA);
    pass(round_trip, false);
    grant(access, allowance);
  }

  void grant(const Access& access, Allowance allowance) {
    tell(link(kA), Answer{.tag = access.tag, .allowance = allowance});
  }

  std::array<Request, 4> reads{Request::read(region, 0, buffer), Request::read(region, 1, buffer),
                               Request::read(region, 2, buffer), Request::read(region, 3, buffer)};
};

TEST_F(Overload, CallsThatAreHeldBackGetThePlacesInTurn) {
  learn(attempts(1));
  for (Request& read : reads) submit(read);
  for (uint64_t page = 0; page < reads.size(); ++page) {
    const Access access = access_at(kA);
    EXPECT_EQ(access.key, key(page));
    grant(access, attempts(1));
  }
}

TEST_F(Overload, ACallThatIsRepeatedAfterItsTimeRanOutKeepsItsPlace) {
  learn(attempts(1));
  submit(reads[0]);
  const Access under_way = access_at(kA);
  submit(reads[1]);
  pass(30ms, false);
  submit(reads[2]);
  pass(20ms, false);
  ASSERT_EQ(outcome(reads[1]), "retry");
  submit(reads[1]);
  grant(under_way, attempts(1));
  EXPECT_EQ(access_at(kA).key, key(1));
}

TEST_F(Overload, ARefusedCallHasSpentItsPlace) {
  learn(attempts(1));
  Request write = Request::write(region, 0, buffer);
  submit(write);
  submit(reads[1]);
  submit(reads[2]);
  tell(link(kA),
       Answer{.tag = access_at(kA).tag, .verdict = Verdict::kUnavailable, .allowance = attempts(1)});
  const Access under_way = access_at(kA);
  pass(5ms, false);
  grant(under_way, attempts(1));
  EXPECT_EQ(access_at(kA).key, key(2));
}

TEST_F(Overload, ACallThatTheShardHasPutAsideHasSpentItsPlace) {
  learn(attempts(2));
  submit(reads[0]);
  const Access put_aside = access_at(kA);
  pass(90ms, false);
  submit(reads[1]);
  submit(reads[2]);
  grant(access_at(kA), attempts(1));
  pass(10ms, false);
  ASSERT_EQ(outcome(reads[0]), "retry");
  submit(reads[0]);
  grant(put_aside, attempts(1));
  EXPECT_EQ(access_at(kA).key, key(2));
}

TEST_F(Overload, ACallThatHasLongBeenRefusedTriesSeldom) {
  Request write = Request::write(region, 0, buffer);
  write.timeout = 1min;
  submit(write);
  int in_second_second = 0;
  for (Duration waited{}; waited < 2s; waited += 1ms) {
    for (const auto& sent : network.take<Access>(link(kA))) {
      tell(link(kA), Answer{sent.message.tag, Verdict::kUnavailable});
      in_second_second += waited >= 1s ? 1 : 0;
    }
    pass(1ms);
  }
  EXPECT_NEAR(in_second_second, 5, 1);
}

TEST_F(Overload, AWriteInDoubtWaitsForAPlaceUntilItsDeadline) {
  const Page sent = buffer;
  Request write = Request::write(region, 1, sent);
  submit(write);
  std::ignore = access_at(kA);
  pass(100ms, false);
  ASSERT_EQ(outcome(write), "in_doubt");
  learn(attempts(1));
  submit(write);
  pass(90ms, false);
  EXPECT_EQ(outcome(write), "unfinished");
  pass(10ms, false);
  EXPECT_EQ(outcome(write), "in_doubt");
}

TEST_F(Overload, ACallThatGetsNoPlaceEndsUnsentHalfway) {
  learn(attempts(1));
  Request write = Request::write(region, 1, buffer);
  submit(reads[0]);
  submit(write);
  pass(50ms, false);
  EXPECT_EQ(outcome(write), "retry");
  EXPECT_FALSE(write.in_doubt);
  EXPECT_EQ(access_at(kA).key, key(0));
}

TEST_F(Overload, AFractionOfAnAttemptIsAPauseAfterEach) {
  learn(attempts(0.25), 4ms);
  submit(reads[1]);
  pass(2ms, false);
  EXPECT_TRUE(quiet(kA));
  pass(20ms, false);
  EXPECT_EQ(access_at(kA).key, key(1));
}

TEST_F(Overload, TimeoutsAloneHoldNothingBack) {
  for (int round = 0; round < 5; ++round) {
    for (Request& read : reads) submit(read);
    EXPECT_EQ(network.take<Access>(link(kA)).size(), reads.size());
    pass(100ms);
  }
}

/// A program that makes its call again as soon as it has run out of time.
class Repeats : public Overload {
 protected:
  /// Returns how many attempts that makes. Each gets `refusal`.
  int repeat_for(Duration span, Answer refusal) {
    int tries = 0;
    for (const Instant end = now + span; now < end; pass(1ms)) {
      if (write.status != Status::in_flight) submit(write);
      for (const auto& sent : network.take<Access>(link(kA))) {
        ++tries;
        refusal.tag = sent.message.tag;
        tell(link(kA), refusal);
      }
    }
    return tries;
  }
  /// Until a call ends with over a timeout of its pause still to come.
  void repeat_into_a_long_pause(const Answer& refusal) {
    repeat_for(6s, refusal);
    while (repeat_for(1ms, refusal) == 0) continue;
    while (write.status == Status::in_flight) pass(1ms);
  }

  Request write = Request::write(region, 0, buffer);
};

TEST_F(Repeats, ThinOutWhileTheyAreRefused) {
  repeat_for(6s, Answer{.verdict = Verdict::kBusy});
  EXPECT_NEAR(repeat_for(5s, Answer{.verdict = Verdict::kBusy}), 10, 1);
}

TEST_F(Repeats, EndUnsentAsTheLastAttemptDidAndHoldBackNoOtherAccess) {
  repeat_into_a_long_pause({.verdict = Verdict::kUnavailable});
  submit(reads[0]);
  EXPECT_EQ(access_at(kA).operation, Operation::read);
  submit(write);
  pass(100ms);
  EXPECT_TRUE(quiet(kA));
  EXPECT_EQ(outcome(write), "unavailable");
}

TEST_F(Repeats, AreSentAtOnceWhenTheShardSaysSoBetweenTwoOfThem) {
  repeat_into_a_long_pause({.verdict = Verdict::kUnavailable, .stands = true});
  tell(link(kA), TryAgain{});
  submit(write);
  EXPECT_FALSE(quiet(kA));
}

TEST_F(Repeats, AreSentAtOnceIfTheShardSaidSoTooLateForTheLastOne) {
  repeat_into_a_long_pause({.verdict = Verdict::kUnavailable, .stands = true});
  submit(write);
  pass(94ms);
  tell(link(kA), TryAgain{});
  ASSERT_EQ(outcome(write), "unavailable");
  submit(write);
  EXPECT_FALSE(quiet(kA));
}

TEST_F(Repeats, AreNotHeldBackTheFirstTime) {
  submit(write);
  tell(link(kA), Answer{.tag = access_at(kA).tag, .verdict = Verdict::kUnavailable, .stands = true});
  while (write.status == Status::in_flight) pass(1ms);
  submit(write);
  EXPECT_FALSE(quiet(kA));
}

TEST_F(Overload, AnAttemptThatTimedOutKeepsItsPlaceUntilTheShardHasReadIt) {
  learn(attempts(1));
  submit(reads[0]);
  std::ignore = access_at(kA);
  pass(100ms, false);
  submit(reads[1]);
  EXPECT_TRUE(quiet(kA));
  tell(link(kA), Renewed{network.take_one<Renew>(link(kA)).sent, now + kShardsAhead, {}, attempts(1)});
  EXPECT_EQ(access_at(kA).key, key(1));
}

TEST_F(Overload, AnAnswerThatComesTooLateStillSetsTheAllowance) {
  submit(reads[0]);
  const Access late = access_at(kA);
  pass(100ms);
  grant(late, attempts(2));
  for (Request& read : reads) submit(read);
  EXPECT_EQ(network.take<Access>(link(kA)).size(), 2);
}

TEST_F(Overload, AnAccessSaysHowLongTheLastOneQueued) {
  learn(kNoLimit, 2ms);
  learn(kNoLimit, 7ms);
  submit(reads[0]);
  std::ignore = access_at(kA);
  submit(reads[1]);
  const Access access = access_at(kA);
  EXPECT_EQ(access.shortest_us, 2000);
  EXPECT_EQ(access.queued_us, 5000);
  EXPECT_EQ(access.used, attempts(1));
}

}  // namespace
}  // namespace pagepool
