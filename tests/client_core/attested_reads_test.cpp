#include "tests/client_core/client_story.h"

namespace pagepool {
namespace {

/// A client in a virtual machine, whose shards are each in another.
class AttestedRead : public ClientStory {
 protected:
  void SetUp() override {
    network.set_clock_id(ClockId{101});
    join();
    hear_renewals(true, ClockId{1}, ClockId{2});
  }

  void hear_renewals(bool attests, ClockId primary, ClockId backup) {
    pass(settings.host_lease / 5, false);
    for (const auto& [shard, clock] : {std::pair{kA, primary}, std::pair{kB, backup}}) {
      const Instant sent = network.take_one<Renew>(link(shard)).sent;
      tell(link(shard),
           Renewed{.sent = sent, .stamp = now + kShardsAhead, .clock = clock, .attests = attests});
    }
    answer_keep_alives();
    use_link_to_primary();
  }

  /// So that only the clocks decide the next read's way.
  void use_link_to_primary() {
    submit(read);
    for (const ShardId shard : {kA, kB}) {
      for (const auto& sent : network.take<Access>(link(shard))) answer(kA, sent.message, Verdict::kDone);
    }
    ASSERT_EQ(outcome(read), "ok");
  }

  /// Whether a read goes to `shard` first, and ends with the primary's answer.
  bool reads_by(ShardId shard) {
    submit(read);
    const auto sent = network.take<Access>(link(shard));
    if (sent.size() != 1) return false;
    answer(kA, sent[0].message, Verdict::kDone);
    return outcome(read) == "ok";
  }

  Request read = Request::read(region, 5, buffer);
};

TEST_F(AttestedRead, GoesToTheBackupAndIsAnsweredByThePrimary) {
  submit(read);
  const Access access = access_at(kB);
  EXPECT_EQ(access.primary, kA);
  EXPECT_EQ(access.generation, network.take_one<ClientHello>(link(kA)).generation);
  answer(kA, access, Verdict::kDone);
  EXPECT_EQ(outcome(read), "ok");
  pass(100ms);
  EXPECT_TRUE(quiet(kA));
}

TEST_F(AttestedRead, AWriteGoesStraightToThePrimary) {
  Request write = Request::write(region, 5, buffer);
  submit(write);
  EXPECT_EQ(access_at(kA).primary, kNoShard);
}

TEST_F(AttestedRead, OneThatIsLostIsSentStraightAndThatWayIsAvoidedForAWhile) {
  submit(read);
  const Access lost = access_at(kB);
  pass(25ms);
  const Access again = access_at(kA);
  EXPECT_EQ(again.tag, lost.tag);
  EXPECT_EQ(again.primary, kNoShard);
  answer(kA, again, Verdict::kDone);
  EXPECT_EQ(outcome(read), "ok");
  answer(kA, lost, Verdict::kDone, 9);
  EXPECT_EQ(read.version, 0);
  EXPECT_TRUE(reads_by(kA));
  hear_renewals(true, ClockId{1}, ClockId{2});
  EXPECT_TRUE(reads_by(kB));
}

TEST_F(AttestedRead, AfterABackupHasProvedOnlyLateTheNextIsNotSentAgainUntilItMustBeLost) {
  read.timeout = 5s;
  submit(read);
  EXPECT_EQ(access_at(kB).primary, kA);
  pass(25ms, false);
  answer(kA, access_at(kA), Verdict::kDone);
  ASSERT_EQ(outcome(read), "ok");
  answer_renewals(kA);
  hear_renewals(true, ClockId{1}, ClockId{2});
  submit(read);
  EXPECT_EQ(access_at(kB).primary, kA);
  pass(settings.grace() - 1ms, false);
  EXPECT_TRUE(network.take<Access>(link(kA)).empty());
  pass(1ms, false);
  answer(kA, access_at(kA), Verdict::kDone);
  EXPECT_EQ(outcome(read), "ok");
}

TEST_F(AttestedRead, OneThatTheBackupBouncesIsSentStraightAtOnce) {
  submit(read);
  const Access bounced = access_at(kB);
  answer(kB, bounced, Verdict::kNotAttested);
  const Access again = access_at(kA);
  EXPECT_EQ(again.primary, kNoShard);
  answer(kB, bounced, Verdict::kNotAttested);
  EXPECT_TRUE(quiet(kA));
  answer(kA, again, Verdict::kDone);
  EXPECT_EQ(outcome(read), "ok");
}

TEST_F(AttestedRead, AShortCallIsSentAgainInTime) {
  read.timeout = 10ms;
  submit(read);
  pass(5ms);
  answer(kA, access_at(kA), Verdict::kDone);
  EXPECT_EQ(outcome(read), "ok");
}

TEST_F(AttestedRead, ItIsSentStraightAtOnceWhenTheLinkToTheBackupBreaks) {
  submit(read);
  cut(link(kB));
  EXPECT_EQ(access_at(kA).primary, kNoShard);
}

TEST_F(AttestedRead, OneIsSentBetweenClocksThatSeemSteadyUnlessBareMetalIsDeclared) {
  hear_renewals(true, ClockId{2}, ClockId{4});
  EXPECT_TRUE(reads_by(kB));
}

TEST_F(AttestedRead, OneIsSentOnALinkThatHasBeenIdleForSoLongThatDriftWouldUseUpTheLease) {
  hear_renewals(true, ClockId{7}, ClockId{7});
  pass(120ms, false);
  EXPECT_TRUE(reads_by(kA));
  pass(120ms, false);
  EXPECT_TRUE(reads_by(kA));
  pass(130ms, false);
  EXPECT_TRUE(reads_by(kB));
  EXPECT_TRUE(reads_by(kA));
}

TEST_F(AttestedRead, NoneIsSentOnAnIdleLinkWhoseLastAccessMetAQueue) {
  hear_renewals(true, ClockId{7}, ClockId{7});
  submit(read);
  const Access queued = access_at(kA);
  pass(10ms, false);
  answer(kA, queued, Verdict::kDone);
  ASSERT_EQ(outcome(read), "ok");
  pass(300ms, false);
  EXPECT_TRUE(reads_by(kA));
}

TEST_F(AttestedRead, NoneIsSentWhereALeaseServesOrShardsDoNotAttest) {
  tell(directory(), Members{.settings = {{"bare_metal", 1}}});
  hear_renewals(true, kSteadyClock, ClockId{2});
  EXPECT_TRUE(reads_by(kA));
  hear_renewals(true, ClockId{2}, ClockId{2});
  EXPECT_TRUE(reads_by(kA));
  hear_renewals(false, ClockId{1}, ClockId{2});
  EXPECT_TRUE(reads_by(kA));
}

}  // namespace
}  // namespace pagepool
