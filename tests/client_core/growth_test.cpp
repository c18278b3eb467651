#include "tests/client_core/client_story.h"
#include "tests/client_core/one_call.h"

namespace pagepool {
namespace {

struct PastTheEnd : Joined {
  Request first = Request::read(region, region.pages, buffer);
  Request second = first;
};

TEST_F(PastTheEnd, IsOutOfRangeOnceTheDirectorySaysSo) {
  submit(first);
  EXPECT_EQ(outcome(first), "unfinished");
  reply({.status = Status::out_of_range});
  EXPECT_EQ(outcome(first), "out_of_range");
  EXPECT_TRUE(quiet(kA));
}

TEST_F(PastTheEnd, IsServedIfTheRegionGrewAfterAnEarlierQuestion) {
  submit(first);
  pass(1ms);
  submit(second);
  reply({.status = Status::out_of_range});
  EXPECT_EQ(outcome(second), "unfinished");

  const Region grown{region.id, region.pages + 1, region.name};
  reply({.regions = {grown}, .layout = {{keys_of(region), kOnA}, {only(key(region.pages)), kOnB}}});
  answer(kB, access_at(kB), Verdict::kDone);
  EXPECT_EQ(outcome(second), "ok");
}

TEST_F(PastTheEnd, IsUnavailableWhileNoDirectoryAnswers) {
  submit(first);
  pass(100ms);
  EXPECT_EQ(outcome(first), "unavailable");
}

struct MissedGrowth : PastTheEnd {
  /// Shard A names a larger size, and then the directory goes.
  void SetUp() override {
    join();
    Request scan{.operation = Operation::scan, .region = region.id, .into = buffer.data(), .operand = 1};
    submit(scan);
    const Page found{};
    tell(link(kA), Answer{access_at(kA).tag, Verdict::kDone, region.pages + 2, page_checksum(key(0), found)},
         found);
    ASSERT_EQ(outcome(scan), "ok");
    cut(directory());
  }
};

TEST_F(MissedGrowth, IsLookedForAmongTheShardsOnceForEachRun) {
  submit(first);
  answer(kA, access_at(kA), Verdict::kNotHere);
  const Access found = access_at(kB);
  tell(link(kB), Mapping{{key(region.pages), key(region.pages + 2)}, kOnB});
  answer(kB, found, Verdict::kDone);
  EXPECT_EQ(outcome(first), "ok");
  ++second.page;
  submit(second);
  answer(kB, access_at(kB), Verdict::kDone);
  EXPECT_EQ(outcome(second), "ok");
  EXPECT_TRUE(quiet(kA));

  Request write = Request::write(region, region.pages, buffer);
  submit(write);
  pass(100ms);
  EXPECT_EQ(outcome(write), "unavailable") << "the growth may yet be taken back";
  EXPECT_TRUE(quiet(kB));
}

TEST_F(MissedGrowth, IsUnavailableIfNoShardHasIt) {
  submit(first);
  for (const ShardId shard : {kA, kB, kC}) answer(shard, access_at(shard), Verdict::kNotHere);
  EXPECT_TRUE(quiet(kA)) << "it pauses after a round";
  pass(100ms);
  EXPECT_EQ(outcome(first), "unavailable");
}

TEST_F(PastTheEnd, AWriteBehindItsBatchsFailureIsNotSentOnceTheRegionHasGrown) {
  Request earlier = Request::fetch_add(region, region.pages, 0, 1);
  Request later = Request::write(region, region.pages, buffer);
  later.timeout = 1h;
  OneCall batch;
  for (Request* each : {&earlier, &later}) client.submit(*each, now, 0, &batch);
  pass(100ms);
  EXPECT_EQ(outcome(earlier), "unavailable");

  const Region grown{region.id, region.pages + 1, region.name};
  reply({.regions = {grown}, .layout = {{keys_of(grown), kOnA}}});
  EXPECT_EQ(outcome(later), "retry");
  EXPECT_TRUE(quiet(kA));
}

TEST_F(PastTheEnd, ManyRegionsAreAskedAboutAFewAtATime) {
  std::vector<Request> reads;
  for (uint32_t id = 100; id < 300; ++id) {
    const Region other{id, 1, std::to_string(id)};
    client.call(RegionVerb::kOpen, other.name, 0, now);
    turn();
    reply({.regions = {other}, .layout = {{keys_of(other), kOnA}}});
    reads.push_back(Request::read(other, 1, buffer));
  }
  for (Request& read : reads) submit(read);
  while (finished.size() < reads.size()) {
    const auto calls = network.take<RegionCall>(directory());
    // An agent closes a guest's channel at 128, of which other questions may take half.
    ASSERT_THAT(calls.size(), testing::AllOf(testing::Gt(0), testing::Lt(64)));
    for (const auto& call : calls)
      tell(directory(), RegionReply{.tag = call.message.tag, .status = Status::out_of_range});
  }
  for (const Request& read : reads) EXPECT_EQ(outcome(read), "out_of_range");
}

}  // namespace
}  // namespace pagepool
