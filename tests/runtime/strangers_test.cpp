#include "runtime/links/strangers.h"

#include <list>
#include <thread>

#include "tests/runtime/raw_peer.h"

namespace pagepool {
namespace {

TEST(Strangers, TheOldestOfTheLargestSourceGoesFirst) {
  Strangers strangers;
  uint64_t id = 0;
  for (const char* source : {"host", "flood", "other", "flood"}) strangers.add(LinkId{++id}, source, kNever);
  for (const uint64_t expected : {2, 1, 3, 4}) {
    EXPECT_EQ(strangers.first_to_drop(), LinkId{expected});
    strangers.remove(LinkId{expected});
  }
  EXPECT_EQ(strangers.size(), 0);
}

/// A listener with so many ports beside it that it keeps the fewest strangers.
struct CrowdedPort : LoopFixture {
  static constexpr size_t kKept = 8;
  Address crowded{kLoopback, server.endpoint.listen({kLoopback, 0}, SIZE_MAX)};
};

TEST_F(CrowdedPort, StrangersDisplaceEachOtherAndNoPeerWithAKey) {
  RawPeer early(*this, crowded);
  early.prove(Role::kClient);
  std::list<RawPeer> silent;
  for (size_t i = 0; i < 100; ++i) silent.emplace_back(*this, crowded);
  ASSERT_TRUE(run_until([&] { return server.noted("stranger_displaced") == 100 - kKept; }));
  EXPECT_EQ(server.endpoint.open_links(), kKept + 1);
  EXPECT_TRUE(silent.front().is_dropped());
  EXPECT_FALSE(silent.back().poll());

  RawPeer late(*this, crowded);
  late.prove(Role::kClient);
  early.send(early.frame(1, 0));
  EXPECT_TRUE(run_until([&] { return !server.heard.empty(); }));
  EXPECT_THAT(server.closed, testing::IsEmpty());
}

TEST_F(LoopFixture, ACrowdThatHasWaitedOutALongRoundIsLetInFaster) {
  constexpr size_t kCrowd = 48;
  std::list<RawPeer> crowd;
  for (size_t i = 0; i < kCrowd; ++i) crowd.emplace_back(*this);
  for (int round = 0; round < 2; ++round) {
    std::this_thread::sleep_for(50ms);
    step(60s);
  }
  EXPECT_GT(server.endpoint.open_links(), kCrowd / 2);
}

TEST_F(LoopFixture, AConnectionThatHasGoneLeavesNothingToWaitFor) {
  {
    const RawPeer brief(*this);
    ASSERT_TRUE(run_until([&] { return server.endpoint.open_links() == 1; }));
  }
  ASSERT_TRUE(run_until([&] { return server.endpoint.open_links() == 0; }));
  EXPECT_EQ(loop.settle(), kNever);
}

}  // namespace
}  // namespace pagepool
