#include "runtime/work_share.h"

#include <list>
#include <thread>

#include "tests/runtime/loop_fixture.h"

namespace pagepool {
namespace {

using testing::Each;
using testing::ElementsAre;

std::jthread start_helper(WorkShare& share, size_t member) {
  return std::jthread([&share, member](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::yield()) share.help(member, clock_now());
  });
}

void await(const std::function<bool()>& done) {
  for (const Instant end = clock_now() + 60s; !done() && clock_now() < end;) std::this_thread::yield();
  EXPECT_TRUE(done());
}

TEST(WorkShare, OnlyAnotherMemberThatWasLatelyIdleIsAHelper) {
  WorkShare share(2);
  const Instant now = clock_now();
  EXPECT_FALSE(share.has_helper(0, now));
  share.help(1, now);
  EXPECT_TRUE(share.has_helper(0, now));
  EXPECT_FALSE(share.has_helper(1, now));
  EXPECT_FALSE(share.has_helper(0, now + 1s));
}

TEST(WorkShare, JobsThatNobodyTakesAreDoneInOrder) {
  WorkShare share(2);
  std::vector<size_t> done;
  share.run(0, 3, [&](size_t job) { done.push_back(job); });
  EXPECT_THAT(done, ElementsAre(0, 1, 2));
}

TEST(WorkShare, ARunWaitsForTheJobThatAHelperHasTaken) {
  WorkShare share(2);
  const std::jthread helper = start_helper(share, 1);
  std::atomic<bool> is_taken = false;
  bool is_done = false;
  share.run(0, 2, [&](size_t job) {
    if (job == 0) return await([&] { return is_taken.load(); });
    is_taken = true;
    std::this_thread::sleep_for(20ms);
    is_done = true;
  });
  EXPECT_TRUE(is_done);
}

TEST(WorkShare, EachJobIsDoneOnceWhileAllMembersGiveAndTake) {
  constexpr size_t kMembers = 3;
  WorkShare share(kMembers);
  std::vector<std::jthread> members;
  members.reserve(kMembers);
  for (size_t member = 0; member < kMembers; ++member) {
    members.emplace_back([&share, member] {
      for (size_t round = 0; round < 20'000; ++round) {
        std::vector<int> calls(round % 7);
        share.run(member, calls.size(), [&](size_t job) { ++calls[job]; });
        ASSERT_THAT(calls, Each(1));
        share.help(member, {});
      }
    });
  }
}

/// A shard that has a helper throughout, and clients on a loop of their own.
struct SharedSends : LoopFixture {
  SharedSends() {
    loop.share_sends(share, 0);
    share.help(1, clock_now() + 1h);
    for (size_t count = 1; count <= 4; ++count) {
      links.push_back(clients.emplace_back(others, config, Role::kClient).endpoint.dial(address));
      run_both_until([&] { return server.accepted.size() == count; });
    }
  }

  void run_both_until(const std::function<bool()>& done) {
    ASSERT_TRUE(run_until([&] {
      Loop::Events events;
      others.wait(0s, events);
      others.dispatch(events);
      std::ignore = others.settle();
      return done();
    }));
  }

  WorkShare share{2};
  Loop others;
  std::list<Listener> clients;
  std::vector<LinkId> links;
};

TEST_F(SharedSends, ASmallAnswerWaitsForTheEndOfTheRoundAndALargeOneDoesNot) {
  for (const size_t size : {size_t{4096}, size_t{40'000}}) {
    server.react = [&](LinkId link) { server.endpoint.send(link, Numbered{}, pattern(size, 0)); };
    clients.front().endpoint.send(links.front(), Numbered{});
    std::ignore = others.settle();
    const size_t heard = server.heard.size();
    ASSERT_TRUE(run_until([&] { return server.heard.size() > heard; }));
    EXPECT_EQ(server.endpoint.backlog(server.accepted.front()) >= size, size == 4096);
    std::ignore = loop.settle();
  }
}

TEST_F(SharedSends, EachLinkGetsItsOwnInOrderThoughSocketsFillAndOneBreaks) {
  const std::jthread helper = start_helper(share, 1);
  clients.pop_back();
  size_t sent = 0;
  const auto is_full = [&](LinkId link) { return server.endpoint.backlog(link) > 0; };
  for (; !std::ranges::all_of(std::span(server.accepted).first(clients.size()), is_full); ++sent) {
    for (size_t index = 0; index < server.accepted.size(); ++index)
      server.endpoint.send(server.accepted[index], Numbered{sent}, pattern(20'000, sent + index));
    std::ignore = loop.settle();
  }
  for (size_t index = 0; const Listener& client : clients) {
    run_both_until([&] { return client.heard.size() == sent && !server.closed.empty(); });
    for (size_t number = 0; const Listener::Heard& each : client.heard) {
      ASSERT_EQ(each.number, number);
      ASSERT_TRUE(each.payload == pattern(20'000, number++ + index));
    }
    ++index;
  }
  EXPECT_THAT(server.closed, ElementsAre(CloseReason::kBroken));
}

}  // namespace
}  // namespace pagepool
