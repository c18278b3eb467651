#include "protocol/levels.h"
#include "tests/client_core/client_story.h"

namespace pagepool {
namespace {

class Routing : public Joined {
 protected:
  size_t calls_to_directory() { return network.take<RegionCall>(directory()).size(); }

  Request read = Request::read(region, 5, buffer);
};

TEST_F(Routing, AGrantLastsUntilItIsRevokedOrItsLinkEnds) {
  tell(link(kA), Mapping{keys_of(region), kOnA, true});
  submit(read);
  EXPECT_TRUE(access_at(kA).mapped);

  tell(link(kA), Revoke{44, only(key(5))});
  EXPECT_EQ(network.take_one<Revoked>(link(kA)).id, 44);
  EXPECT_FALSE(client.holds_grant(kA, key(5)));
  EXPECT_TRUE(client.holds_grant(kA, key(6)));
  EXPECT_EQ(client.mappings().runs(), 1);

  cut(link(kA));
  welcome(kA, Standing::kContinued);
  EXPECT_FALSE(client.holds_grant(kA, key(6)));
}

TEST_F(Routing, TheHighestEpochWinsAndMovedSlicesCoalesce) {
  for (uint64_t first = 0; first < 4096; first += 512) {
    tell(link(kA), Mapping{{key(first), key(first + 256)}, kOnB});
  }
  EXPECT_EQ(client.mappings().runs(), 16);
  tell(link(kA), Mapping{keys_of(region), kOnA});
  EXPECT_EQ(client.mappings().find(key(5))->value, kOnB);
  tell(link(kA), Mapping{{key(0), UINT64_MAX}, kOnB});
  EXPECT_EQ(client.mappings().runs(), 1);
  EXPECT_EQ(client.mappings().find(key(region.pages)), nullptr);
}

TEST_F(Routing, ARedirectIsFollowedAtOnce) {
  submit(read);
  tell(link(kA), Mapping{only(key(5)), kOnB});
  answer(kA, access_at(kA), Verdict::kNotHere);
  EXPECT_EQ(access_at(kB).epoch, kOnB.epoch);
  EXPECT_EQ(calls_to_directory(), 0);
}

TEST_F(Routing, ABusyShardIsAskedAgainAfterGrowingPauses) {
  submit(read);
  for (const Duration pause : {1ms, 2ms, 4ms, 5ms, 6ms}) {
    answer(kA, access_at(kA), Verdict::kBusy);
    pass(pause - 300us);
    EXPECT_TRUE(quiet(kA));
    pass(300us);
  }
  answer(kA, access_at(kA), Verdict::kDone);
  EXPECT_EQ(outcome(read), "ok");
}

TEST_F(Routing, RetriesThinOutAsTheWaitGrows) {
  read.timeout = 10s;
  submit(read);
  int tries = 0;
  for (const Instant end = now + 1s; now < end; pass(1ms)) {
    for (const auto& sent : network.take<Access>(link(kA))) {
      answer(kA, sent.message, Verdict::kBusy);
      ++tries;
    }
  }
  EXPECT_LE(tries, 18);
  pass(200ms);
  answer(kA, access_at(kA), Verdict::kDone);
  EXPECT_EQ(outcome(read), "ok");
}

TEST_F(Routing, AnAccessWhoseRefusalStandsIsSentAgainOnlyWhenTheShardSaysSo) {
  read.timeout = 10s;
  submit(read);
  tell(link(kA), Answer{.tag = access_at(kA).tag, .verdict = Verdict::kUnavailable, .stands = true});
  pass(900ms);
  EXPECT_TRUE(quiet(kA));
  tell(link(kA), TryAgain{});
  answer(kA, access_at(kA), Verdict::kDone);
  EXPECT_EQ(outcome(read), "ok");
}

TEST_F(Routing, ARefusalDoesNotStandOnceThePageIsKnownToHaveMoved) {
  submit(read);
  tell(link(kB), Mapping{keys_of(region), kOnB});
  tell(link(kA), Answer{.tag = access_at(kA).tag, .verdict = Verdict::kBusy, .stands = true});
  pass(1ms);
  EXPECT_EQ(access_at(kB).epoch, kOnB.epoch);
}

TEST_F(Routing, AnAccessThatAwaitsAFailoverGoesBackToAPrimaryThatReturns) {
  submit(read);
  (void)access_at(kA);
  cut(link(kA));
  tell(link(kB), Answer{.tag = access_at(kB).tag, .verdict = Verdict::kNotHere, .stands = true});
  pass(50ms);
  EXPECT_TRUE(quiet(kB));
  welcome(kA, Standing::kContinued);
  EXPECT_EQ(access_at(kA).key, key(5));
}

TEST_F(Routing, ABrokenLinkSendsAccessesToTheBackupWithoutTheDirectory) {
  submit(read);
  cut(link(kA));
  tell(link(kB), Mapping{keys_of(region), kOnA});
  answer(kB, access_at(kB), Verdict::kNotHere);
  pass(1ms);
  tell(link(kB), Mapping{keys_of(region), kOnB});
  answer(kB, access_at(kB), Verdict::kNotHere);
  answer(kB, access_at(kB), Verdict::kDone);
  EXPECT_EQ(outcome(read), "ok");
  EXPECT_EQ(calls_to_directory(), 0);
}

TEST_F(Routing, ASlowFailoverBringsNobodyToTheDirectoryUntilItHasEvicted) {
  const auto refuse_for = [&](Duration span) {
    for (const Instant end = now + span; now < end; pass(5ms)) {
      tell(link(kB), Mapping{keys_of(region), kOnA});
      answer(kB, access_at(kB), Verdict::kNotHere);
    }
  };
  submit(read);
  cut(link(kA));
  refuse_for(60ms);
  EXPECT_EQ(calls_to_directory(), 0);
  tell(directory(), Members{.members = {{.id = kA, .evicted = true}}});
  refuse_for(5ms);
  EXPECT_EQ(calls_to_directory(), 1);
}

TEST_F(Routing, AnEvictionMovesAccessesOffASilentPrimary) {
  submit(read);
  tell(directory(), Members{.members = {{.id = kA, .evicted = true}}});
  EXPECT_EQ(access_at(kB).key, key(5));
  pass(3s);
  EXPECT_EQ(link(kA), kNoLink);
}

TEST_F(Routing, TheDirectoryIsAskedOnceWhenNeitherReplicaCanHelp) {
  tell(directory(), Members{true, {member(kC)}});
  Request other = Request::read(region, 6, buffer);
  submit(read);
  submit(other);
  pass(20ms);
  reply({.layout = {{keys_of(region), {Epoch{12}, kC}}}});
  EXPECT_EQ(network.take<Access>(link(kC)).size(), 2);
}

TEST_F(Routing, AMergeWithNoPrimaryIsUnavailableAndAskedAboutSparingly) {
  const Location away{.epoch = Epoch{12}, .condition = Condition::kMerging};
  tell(link(kA), Mapping{keys_of(region), away});
  submit(read);
  reply({.layout = {{keys_of(region), away}}});
  pass(40ms);
  EXPECT_EQ(calls_to_directory(), 0);
  pass(59ms);
  EXPECT_EQ(calls_to_directory(), 1);
  EXPECT_EQ(outcome(read), "unavailable");
}

TEST_F(Routing, ALostPageFailsWithNoMessage) {
  tell(link(kA), Mapping{only(key(5)), {.epoch = Epoch{12}, .condition = Condition::kLost}});
  submit(read);
  EXPECT_EQ(outcome(read), "lost");
  EXPECT_TRUE(quiet(kA));
}

TEST_F(Routing, ADroppedRegionIsRemembered) {
  submit(read);
  answer(kA, access_at(kA), Verdict::kNotHere);
  reply({.status = Status::no_region});
  EXPECT_EQ(outcome(read), "no_region");
  submit(read);
  EXPECT_EQ(outcome(read), "no_region");
  EXPECT_TRUE(quiet(kA));
  EXPECT_EQ(client.mappings().runs(), 0);
}

TEST_F(Routing, AnAccessWaitsForALinkThatIsOpening) {
  constexpr ShardId kNew{4};
  tell(directory(), Members{.members = {member(kNew)}});
  tell(link(kA), Mapping{keys_of(region), {Epoch{12}, kNew, kB}});
  submit(read);
  pass(10ms);
  EXPECT_TRUE(quiet(kB));
  welcome(kNew, Standing::kNew);
  answer_renewals(kA);
  EXPECT_EQ(access_at(kNew).key, key(5));
}

TEST_F(Routing, ARefusingShardIsRedialledLessAndLessOftenUpToABound) {
  size_t dials = 0;
  for (const Instant end = now + 10s; now < end; pass(1ms)) {
    if (link(kC) == kNoLink) continue;
    ++dials;
    cut(link(kC));
  }
  EXPECT_THAT(dials, testing::AllOf(testing::Ge(20), testing::Le(50)));
}

}  // namespace
}  // namespace pagepool
