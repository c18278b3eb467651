#include "tests/client_core/client_story.h"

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

}  // namespace
}  // namespace pagepool
