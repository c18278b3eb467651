#include <list>
#include <numeric>
#include <thread>

#include "tests/runtime/loop_fixture.h"

namespace pagepool {
namespace {

using Turns = LoopFixture;

TEST_F(Turns, OnlyAMachineThatIsNewTouchedOrDueGetsOne) {
  std::list<Witness> others;
  for (int i = 0; i < 400; ++i) others.emplace_back(loop, config, Role::kHost);
  EXPECT_EQ(loop.settle(), kNever);

  server.alarm = clock_now() + 200ms;
  server.endpoint.touch();
  server.endpoint.touch();
  EXPECT_EQ(loop.settle(), server.alarm);
  ASSERT_TRUE(run_until([&] { return server.turns.size() == 3; }));
  EXPECT_GE(server.turns.back(), server.alarm);
  EXPECT_EQ(loop.settle(), kNever);
  for (const Witness& other : others) EXPECT_EQ(other.turns.size(), 1);
}

TEST_F(Turns, EventsThatOutliveTheirEndpointReachNobody) {
  auto first = std::make_unique<Witness>(loop, config, Role::kHost);
  std::ignore = first->endpoint.dial(address);
  ASSERT_TRUE(run_until([&] { return !server.accepted.empty(); }));
  server.endpoint.send(server.accepted[0], Numbered{});
  loop.settle();
  Loop::Events events;
  loop.wait(60s, events);
  ASSERT_EQ(events.count, 1);

  first->endpoint.touch();
  first.reset();
  Witness second(loop, config, Role::kHost);
  std::ignore = second.endpoint.dial(address);
  loop.dispatch(events);
  ASSERT_TRUE(run_until([&] { return server.accepted.size() == 2 && server.closed.size() == 1; }));
  EXPECT_TRUE(second.heard.empty());
  EXPECT_TRUE(second.closed.empty());
}

TEST_F(Turns, PostedWorkRunsOnTheLoopsThreadInOrder) {
  std::thread runner([&] { loop.run(); });
  std::vector<int> done;
  std::vector<int> expected(1000);
  std::iota(expected.begin(), expected.end(), 0);
  for (const int number : expected) loop.post([&done, number] { done.push_back(number); });
  EXPECT_EQ(loop.ask([] { return std::this_thread::get_id(); }).get(), runner.get_id());
  loop.stop();
  runner.join();
  EXPECT_EQ(done, expected);
}

TEST_F(Turns, AWakeBeforeTheWaitIsNotLost) {
  loop.wake();
  Loop::Events events;
  loop.wait(60s, events);
  EXPECT_EQ(events.count, 1);
  loop.dispatch(events);
  EXPECT_EQ(step(0s), 0);
}

}  // namespace
}  // namespace pagepool
