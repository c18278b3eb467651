#include <numeric>

#include "tests/client_core/client_story.h"

namespace pagepool {
namespace {

using DirectoryCalls = ClientStory;

TEST_F(DirectoryCalls, ACreateIsRepeatedUnchangedAtTheNextLeader) {
  join();
  client.call(RegionVerb::kCreate, "more", 10, now);
  client.call(RegionVerb::kList, "", 0, now);
  turn();
  const auto first = network.take_one<RegionCall>(directory());
  cut(directory());
  EXPECT_EQ(network.take_one<Enrol>(network.link_to(directory_address(1))).client, kSelf);
  enrol({member(kA), member(kB), member(kC)});
  answer_renewals(kA);
  EXPECT_EQ(network.take_one<RegionCall>(directory()).tag, first.tag);

  tell(directory(), RegionReply{first.tag, Status::no_space, "full"});
  ASSERT_EQ(results.size(), 1);
  EXPECT_EQ(results[0].message, "full");
  EXPECT_GT(network.take_one<RegionCall>(directory()).tag, first.tag);
}

TEST_F(DirectoryCalls, ACallAndThoseBehindItTimeOutOnlyOnceItMakesNoProgress) {
  const Duration timeout = ClientProfile{}.directory_timeout;
  join();
  client.call(RegionVerb::kCreate, "vast", 10, now);
  client.call(RegionVerb::kList, "", 0, now);
  turn();
  const uint64_t tag = network.take_one<RegionCall>(directory()).tag;
  for (int news = 0; news < 5; ++news) {
    tell(directory(), RegionProgress{tag});
    pass(timeout * 3 / 4);
  }
  EXPECT_TRUE(results.empty());

  tell(directory(), RegionProgress{tag + 1});
  pass(timeout / 2);
  ASSERT_EQ(results.size(), 2);
  EXPECT_EQ(results[0].status, Status::unavailable);
}

TEST_F(DirectoryCalls, AGuestKeepsItsPlaceInLineForAsLongAsItsCallsWait) {
  const Address agent{"@agent"};
  const ClientProfile profile{.directories = {agent}, .name = "guest", .nonce = 1};
  ClientCore guest(network, settings, profile);
  std::ignore = guest.on_turn(now);
  const LinkId first = network.link_to(agent);
  ASSERT_GT(profile.directory_timeout, 2 * settings.link_timeout);
  std::ignore = guest.on_turn(now + profile.directory_timeout - 1ms);
  EXPECT_TRUE(network.is_open(first));
  std::ignore = guest.on_turn(now + profile.directory_timeout);
  EXPECT_FALSE(network.is_open(first));
}

TEST_F(DirectoryCalls, ARefusalReachesTheProgramWithItsReason) {
  client.renew(now);
  turn();
  tell(directory(), Refused{"upgrade the program"});
  ASSERT_EQ(results.size(), 1);
  EXPECT_EQ(results[0].status, Status::denied);
  EXPECT_EQ(results[0].message, "upgrade the program");
}

TEST_F(DirectoryCalls, ADropForgetsTheLayout) {
  join();
  client.call(RegionVerb::kDrop, region.name, 0, now);
  turn();
  reply({});
  EXPECT_EQ(client.mappings().check(region.id, 0), Status::no_region);
}

TEST_F(DirectoryCalls, TheLateEndOfARestoreLeavesANewRegionOfThatNameOpen) {
  join();
  client.call({.verb = RegionVerb::kFinishRestore, .name = region.name, .key = page_key(region.id - 1, 0)},
              now);
  turn();
  reply({.status = Status::no_region});
  EXPECT_EQ(client.mappings().check(region.id, 0), Status::ok);
}

TEST_F(DirectoryCalls, AnOpenWithoutARegionClosesTheLinkAndEndsAtItsDeadline) {
  join();
  client.call(RegionVerb::kOpen, "other", 0, now);
  turn();
  const LinkId first = directory();
  reply({});
  EXPECT_FALSE(network.is_open(first));
  pass(10s);
  ASSERT_EQ(results.size(), 1);
  EXPECT_EQ(results[0].status, Status::unavailable);
}

TEST_F(DirectoryCalls, PresenceCarriesWaitsAndSilenceMovesTheClientOn) {
  join();
  Request read = Request::read(region, 0, buffer);
  submit(read);
  answer(kA, access_at(kA), Verdict::kDone);
  const LinkId first = directory();
  pass(1s, false);
  const std::vector<uint32_t> waits = network.take_one<Presence>(first).waits;
  EXPECT_EQ(std::reduce(waits.begin(), waits.end()), 1);
  pass(settings.link_timeout, false);
  EXPECT_FALSE(network.is_open(first));
  EXPECT_NE(network.link_to(directory_address(1)), kNoLink);
}

TEST_F(DirectoryCalls, AWrongKeyIsReportedOnceEveryDirectoryHasBeenTried) {
  renew();
  cut(directory(), CloseReason::kDenied);
  EXPECT_THAT(results, testing::IsEmpty());
  cut(directory());
  ASSERT_EQ(results.size(), 1);
  EXPECT_EQ(results[0].status, Status::denied);
}

TEST_F(DirectoryCalls, JoiningWithNoDirectoryNamesItsAddresses) {
  renew();
  pass(10s);
  ASSERT_EQ(results.size(), 1);
  EXPECT_EQ(results[0].status, Status::unavailable);
  EXPECT_THAT(results[0].message, testing::HasSubstr("directory:0, directory:1"));
}

TEST_F(DirectoryCalls, LeavingTellsTheDirectoryAndClosesEveryLink) {
  join();
  const LinkId first = directory();
  client.leave(now);
  EXPECT_EQ(network.take<Leave>(first).size(), 1);
  for (const ShardId shard : {kA, kB, kC}) EXPECT_EQ(link(shard), kNoLink);
}

TEST_F(DirectoryCalls, AClientKeepsTheMembersThatANewLeaderLeavesOut) {
  join();
  const Member far = member(ShardId{100});
  tell(directory(), Members{.members = {far}});
  MemberDigest known;
  for (const Member& each : {member(kA), member(kB), member(kC)}) known.flip(each);
  const std::vector<uint64_t> without_far = known.parts();
  known.flip(far);
  cut(directory());
  EXPECT_EQ(network.take_one<Enrol>(directory()).member_digest, known.parts());

  tell(directory(), Enrolled{kSelf});
  tell(directory(), Members{.complete = true, .kept_parts = ~(uint64_t{1} << part_of(far.id))});
  cut(directory());
  EXPECT_EQ(network.take_one<Enrol>(directory()).member_digest, without_far);
}

TEST_F(DirectoryCalls, AClientPastItsLeaseChangesNothingUntilItRenews) {
  join();
  now = client.lease().end();
  for (const RegionVerb verb :
       {RegionVerb::kCreate, RegionVerb::kDrop, RegionVerb::kRestore, RegionVerb::kFinishRestore,
        RegionVerb::kSeal, RegionVerb::kSetExpiry, RegionVerb::kTakeOver}) {
    results.clear();
    client.call(verb, region.name, 1, now);
    turn();
    ASSERT_EQ(results.size(), 1);
    EXPECT_EQ(results[0].status, Status::lease_expired);
  }
  EXPECT_TRUE(network.take<RegionCall>(directory()).empty());
  open_region();
  EXPECT_EQ(results.back().status, Status::ok);

  renew();
  for (const ShardId shard : {kA, kB, kC}) welcome(shard, Standing::kNew);
  answer_keep_alives();
  client.call(RegionVerb::kDrop, region.name, 0, now);
  turn();
  EXPECT_EQ(network.take_one<RegionCall>(directory()).verb, RegionVerb::kDrop);
}

TEST_F(DirectoryCalls, AChangeFromBeforeALapseIsNeitherSentNorRepeatedAfterIt) {
  join();
  const CallId sent = client.call(RegionVerb::kDrop, region.name, 0, now);
  const CallId waiting = client.call(RegionVerb::kCreate, "more", 1, now);
  turn();
  now = client.lease().end();
  renew();
  for (const ShardId shard : {kA, kB, kC}) welcome(shard, Standing::kNew);
  answer_keep_alives();
  ASSERT_TRUE(client.lease().held());
  cut(directory());
  tell(directory(), Enrolled{kSelf});
  EXPECT_TRUE(network.take<RegionCall>(directory()).empty());
  const auto status_of = [&](CallId call) {
    const auto result = std::ranges::find(results, call, &CallResult::call);
    return result == results.end() ? std::nullopt : std::optional(result->status);
  };
  EXPECT_EQ(status_of(sent), Status::unavailable);
  EXPECT_EQ(status_of(waiting), Status::lease_expired);
}

}  // namespace
}  // namespace pagepool
