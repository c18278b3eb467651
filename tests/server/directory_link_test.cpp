#include "server/links/directory_link.h"

#include <gtest/gtest.h>

#include "tests/support/fake_network.h"

namespace pagepool {
namespace {

TEST(LinkToDirectory, OutlastsTheWaitForTheAnswerToASlowHeartbeat) {
  const Settings settings{.heartbeat = 1s, .silence = 4s};
  ASSERT_GT(settings.heartbeat, settings.takeover);
  FakeNetwork network;
  DirectoryLink link(network, settings, {{"d0", 1}, {"d1", 1}});
  const Instant start{1h};
  ASSERT_TRUE(link.redial_if_due(start));
  link.on_view({}, start);
  EXPECT_FALSE(link.redial_if_due(start + 2 * settings.heartbeat));
  EXPECT_TRUE(link.joined());
  EXPECT_TRUE(link.redial_if_due(start + settings.silence));
}

TEST(LinkToDirectory, PausesOnlyOnceEveryDirectoryHasBeenDialledInVain) {
  const Settings settings;
  FakeNetwork network;
  DirectoryLink link(network, settings, {{"d0", 1}, {"d1", 1}});
  ASSERT_TRUE(link.redial_if_due(Instant{1h}));
  link.on_view({}, Instant{1h});
  const Instant woken{2h};
  ASSERT_TRUE(link.redial_if_due(woken));
  link.drop(woken);
  ASSERT_TRUE(link.redial_if_due(woken));
  EXPECT_EQ(link.link(), network.link_to({"d0", 1}));
  link.drop(woken);
  EXPECT_FALSE(link.redial_if_due(woken));
}

TEST(LinkToDirectory, GoesStraightBackToTheLeaderToRejoin) {
  const Settings settings;
  FakeNetwork network;
  DirectoryLink link(network, settings, {{"d0", 1}, {"d1", 1}});
  const Instant now{1h};
  ASSERT_TRUE(link.redial_if_due(now));
  link.rejoin(now);
  ASSERT_TRUE(link.redial_if_due(now));
  EXPECT_EQ(link.link(), network.link_to({"d0", 1}));
}

}  // namespace
}  // namespace pagepool
