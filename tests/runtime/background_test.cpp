#include <thread>

#include "tests/runtime/loop_fixture.h"

namespace pagepool {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Not;

/// `server` gets copies on one link and accesses on another. It has background work of its own, and so a
/// reservation.
struct Lulls : LoopFixture {
  void SetUp() override {
    client.endpoint.send(copies, Numbered{kCopy});
    ASSERT_TRUE(run_until([&] { return server.heard.size() == 1; }));
    server.endpoint.mark_bulk(server.accepted.at(0));
    accesses = client.endpoint.dial(address);
    client.endpoint.send(accesses, Numbered{kAccess});
    ASSERT_TRUE(run_until([&] { return server.heard.size() == 2; }));
    server.heard.clear();
  }

  void reserve(Listener& machine, ReservedShare share, bool is_ready = false) {
    machine.work = {share, is_ready};
    machine.endpoint.touch();
    std::ignore = loop.settle();
    machine.leeways.clear();
  }

  /// Sends what is queued, and waits until so many sockets have input.
  Loop::Events await_events(size_t count) {
    std::ignore = loop.settle();
    Loop::Events events;
    for (const Instant end = clock_now() + 60s; events.count < count && clock_now() < end;)
      loop.wait(5ms, events);
    EXPECT_EQ(events.count, count);
    return events;
  }

  /// A round that is full of other events, of which the first takes `length`.
  void serve_long_round(Duration length, const std::function<void()>& later) {
    loop.post([&] {
      loop.post([&] {
        std::this_thread::sleep_for(length);
        loop.post(later);
      });
    });
    Loop::Events events;
    events.ready.fill({EPOLLIN, {.u64 = raw(kNoLink)}});
    events.count = events.ready.size();
    loop.dispatch(events);
  }

  [[nodiscard]] static std::vector<uint64_t> numbers(const Listener& machine) {
    std::vector<uint64_t> heard;
    for (const Listener::Heard& each : machine.heard) heard.push_back(each.number);
    return heard;
  }

  static constexpr uint64_t kCopy = 1;
  static constexpr uint64_t kAccess = 2;
  static constexpr ReservedShare kPatient{1.0 / 3, 1h};

  Listener client{loop, config, Role::kServer};
  LinkId copies = client.endpoint.dial_paced(address);
  LinkId accesses{};
};

TEST_F(Lulls, ACopyIsReadOnlyWhenNoAccessIsReady) {
  reserve(server, kPatient);
  client.endpoint.send(copies, Numbered{kCopy});
  client.endpoint.send(accesses, Numbered{kAccess});
  Loop::Events events = await_events(2);
  loop.dispatch(events);
  EXPECT_LE(loop.settle(), clock_now());
  EXPECT_THAT(numbers(server), ElementsAre(kAccess));
  EXPECT_THAT(server.leeways, ElementsAre(Leeway::kNone));
  step();
  EXPECT_THAT(numbers(server), ElementsAre(kAccess, kCopy));
  EXPECT_EQ(server.leeways.back(), Leeway::kLull);
}

TEST_F(Lulls, SoIsItsCreditAtTheOtherEnd) {
  reserve(client, kPatient);
  server.endpoint.send(server.accepted.at(0), Numbered{kCopy});
  server.endpoint.send(server.accepted.at(1), Numbered{kAccess});
  Loop::Events events = await_events(2);
  loop.dispatch(events);
  std::ignore = loop.settle();
  EXPECT_THAT(numbers(client), ElementsAre(kAccess));
  step();
  EXPECT_THAT(numbers(client), ElementsAre(kAccess, kCopy));
}

TEST_F(Lulls, WorkThatIsReadyKeepsTheLoopAwakeAndGetsTheNextLull) {
  reserve(server, kPatient, true);
  EXPECT_LE(loop.settle(), clock_now());
  serve_long_round(2ms, [] {});
  EXPECT_THAT(server.leeways, Not(Contains(Leeway::kReserved)));
  run_until_quiet();
  EXPECT_THAT(server.leeways, Contains(Leeway::kLull));
}

TEST_F(Lulls, ARoundWithNoRoomForABulkLinksEventIsInterruptedForIt) {
  reserve(server, {1.0 / 3, 1ms});
  client.endpoint.send(copies, Numbered{kCopy});
  std::ignore = await_events(1);
  size_t heard_within_round = 0;
  serve_long_round(10ms, [&] { heard_within_round = server.heard.size(); });
  EXPECT_EQ(heard_within_round, 1);
  EXPECT_THAT(server.leeways, Contains(Leeway::kReserved));
}

TEST_F(Lulls, ABulkLinkThatIsClosedWithInputWaitingIsForgotten) {
  reserve(server, kPatient);
  client.endpoint.send(copies, Numbered{kCopy});
  client.endpoint.send(accesses, Numbered{kAccess});
  Loop::Events events = await_events(2);
  loop.dispatch(events);
  server.endpoint.close(server.accepted.at(0));
  ASSERT_TRUE(run_until([&] { return client.closed.size() == 1; }));
  EXPECT_THAT(numbers(server), ElementsAre(kAccess));
  EXPECT_GT(loop.settle(), clock_now());
}

}  // namespace
}  // namespace pagepool
