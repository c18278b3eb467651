#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <list>
#include <numeric>
#include <thread>

#include "tests/runtime/loop_fixture.h"

namespace pagepool {
namespace {

using Turns = LoopFixture;

TEST_F(Turns, OnlyAMachineThatIsNewTouchedOrDueGetsOne) {
  std::list<Listener> others;
  for (int i = 0; i < 400; ++i) others.emplace_back(loop, config, Role::kClient);
  EXPECT_EQ(loop.settle(), kNever);

  server.alarm = clock_now() + 200ms;
  server.endpoint.touch();
  server.endpoint.touch();
  EXPECT_EQ(loop.settle(), server.alarm);
  ASSERT_TRUE(run_until([&] { return server.turns.size() == 3; }));
  EXPECT_GE(server.turns.back(), server.alarm);
  EXPECT_EQ(loop.settle(), kNever);
  for (const Listener& other : others) EXPECT_EQ(other.turns.size(), 1);
}

TEST_F(Turns, PostedWorkDoesNotWaitBehindAFullRoundOfLinks) {
  Loop::Events stale;
  stale.ready.fill({EPOLLIN, {.u64 = 12345}});
  stale.count = stale.ready.size();
  bool has_run = false;
  loop.post([&] { has_run = true; });
  loop.dispatch(stale);
  EXPECT_TRUE(has_run);
}

TEST_F(Turns, OnlyAClientSendsALongRunOfPagesBeforeItsTurnEnds) {
  constexpr size_t kPages = 200;
  for (const Role role : {Role::kClient, Role::kServer}) {
    Listener sender(loop, config, role);
    const LinkId link = sender.endpoint.dial(address);
    sender.endpoint.send(link, Numbered{});
    ASSERT_TRUE(run_until([&] { return server.heard.size() == 1; }));
    for (size_t page = 1; page <= kPages; ++page)
      sender.endpoint.send(link, Numbered{page}, pattern(4096, page));
    EXPECT_EQ(sender.endpoint.backlog(link) < kPages * 4096, role == Role::kClient);
    ASSERT_TRUE(run_until([&] { return server.heard.size() == kPages + 1; }));
    for (size_t page = 1; page <= kPages; ++page) EXPECT_EQ(server.heard[page].payload, pattern(4096, page));
    server.heard.clear();
  }
}

TEST_F(Turns, EventsThatOutliveTheirEndpointReachNobody) {
  auto first = std::make_unique<Listener>(loop, config, Role::kClient);
  std::ignore = first->endpoint.dial(address);
  ASSERT_TRUE(run_until([&] { return !server.accepted.empty(); }));
  server.endpoint.send(server.accepted[0], Numbered{});
  loop.settle();
  Loop::Events events;
  loop.wait(60s, events);
  ASSERT_EQ(events.count, 1);

  first->endpoint.touch();
  first.reset();
  Listener second(loop, config, Role::kClient);
  std::ignore = second.endpoint.dial(address);
  loop.dispatch(events);
  ASSERT_TRUE(run_until([&] { return server.accepted.size() == 2 && server.closed.size() == 1; }));
  EXPECT_TRUE(second.heard.empty());
  EXPECT_TRUE(second.closed.empty());
}

TEST_F(Turns, ALongRoundBreaksOffForDeadlinesAndLosesNoEvent) {
  constexpr size_t kLinks = 40;
  Listener client(loop, config, Role::kClient);
  for (size_t i = 0; i < kLinks; ++i) client.endpoint.send(client.endpoint.dial(address), Numbered{});
  ASSERT_TRUE(run_until([&] { return server.heard.size() == kLinks; }));
  for (const LinkId link : server.accepted) server.endpoint.send(link, Numbered{});
  loop.settle();
  Loop::Events events;
  for (const Instant end = clock_now() + 60s; events.count < kLinks && clock_now() < end;)
    loop.wait(1s, events);
  ASSERT_EQ(events.count, kLinks);

  client.react = [](LinkId /*link*/) { std::this_thread::sleep_for(10ms); };
  loop.dispatch(events, Loop::LongRound::kBreaksOff);
  EXPECT_LT(client.heard.size(), kLinks);
  while (events.are_left()) loop.dispatch(events, Loop::LongRound::kBreaksOff);
  EXPECT_EQ(client.heard.size(), kLinks);
}

TEST_F(Turns, PostedWorkDoesNotWaitForTheRestOfARoundThatBrokeOff) {
  constexpr size_t kLinks = 40;
  Listener client(loop, config, Role::kClient);
  for (size_t i = 0; i < kLinks; ++i) client.endpoint.send(client.endpoint.dial(address), Numbered{});
  ASSERT_TRUE(run_until([&] { return server.heard.size() == kLinks; }));
  for (const LinkId link : server.accepted) server.endpoint.send(link, Numbered{});

  size_t heard_before_work = kLinks;
  client.react = [&](LinkId /*link*/) {
    if (client.heard.empty()) loop.post([&] { heard_before_work = client.heard.size(); });
    if (client.heard.size() == kLinks - 1) loop.stop();
    std::this_thread::sleep_for(10ms);
  };
  loop.keep_turns_short();
  loop.run();
  EXPECT_LT(heard_before_work, kLinks / 2);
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

TEST_F(Turns, AWaitHasItsOwnDeadlineWhateverTheLastOneWas) {
  Loop::Events events;
  for (const Duration abandoned : {Duration(1h), Duration(5ms)}) {
    loop.wake();
    loop.wait(abandoned, events);
    loop.dispatch(events);
    const Instant start = clock_now();
    loop.wait(20ms, events);
    EXPECT_EQ(events.count, 0);
    EXPECT_GE(clock_now() - start, 20ms);
  }
}

/// From now on, this thread finds no system call that came after Linux 4.18.
bool pretend_old_kernel() {
  // Since 5.1 all architectures have numbered their new calls from here, and none came in between.
  constexpr uint32_t kFirstNewCall = SYS_pidfd_send_signal;
  std::array<sock_filter, 4> rules{{{BPF_LD | BPF_W | BPF_ABS, 0, 0, offsetof(seccomp_data, nr)},
                                    {BPF_JMP | BPF_JGE | BPF_K, 0, 1, kFirstNewCall},
                                    {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ERRNO | ENOSYS},
                                    {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ALLOW}}};
  const sock_fprog filter{rules.size(), rules.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0;
}

TEST_F(Turns, LinksAndTimersNeedNothingNewerThanLinux418) {
  std::jthread([&] {
    ASSERT_TRUE(pretend_old_kernel());
    Listener client(loop, config, Role::kClient);
    client.endpoint.send(client.endpoint.dial(address), Numbered{7});
    client.alarm = clock_now() + 300us;
    EXPECT_TRUE(run_until([&] { return !server.heard.empty() && client.turns.back() >= client.alarm; }));
  }).join();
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
