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
