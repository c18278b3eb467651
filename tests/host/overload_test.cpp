#include "tests/host/host_story.h"

namespace pagepool {
namespace {

using Overload = HostStory;

TEST_F(Overload, ACallThatIsHeldBackGetsTheNextPlace) {
  join();
  Page page{};
  Request first = Request::read(region, 1, page);
  Request second = Request::read(region, 2, page);
  submit(first);
  std::ignore = access_at(kA);
  pass(100ms);

  submit(first);
  const Access sent = access_at(kA);
  submit(second);
  ASSERT_TRUE(quiet(kA));
  answer(kA, sent, Verdict::kDone);
  EXPECT_EQ(access_at(kA).key, key(2));
}

TEST_F(Overload, ANodeThatRefusesInTimeIsNotRestedFrom) {
  join();
  Page page{};
  Request request = Request::read(region, 1, page);
  submit(request);
  std::ignore = access_at(kA);
  pass(100ms);

  submit(request);
  answer(kA, access_at(kA), Verdict::kBusy);
  pass(5ms);
  std::ignore = access_at(kA);
  pass(100ms);

  submit(request);
  EXPECT_EQ(access_at(kA).key, key(1));
}

}  // namespace
}  // namespace pagepool
