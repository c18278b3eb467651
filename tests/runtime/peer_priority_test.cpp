#include <thread>

#include "tests/runtime/loop_fixture.h"

namespace pagepool {
namespace {

using testing::ElementsAre;

/// A shard, with links from clients and from one other server. Those have a loop of their own, so that they
/// can send and listen in the middle of the shard's round.
class PeerPriorities : public LoopFixture {
 protected:
  static constexpr uint64_t kOfPeer = 1000;

  void connect(size_t clients) {
    loop.put_peers_first();
    to_shard = peer.endpoint.dial(address);
    run_both_until([&] { return server.accepted.size() == 1; });
    while (links.size() < clients) links.push_back(client.endpoint.dial(address));
    run_both_until([&] { return server.accepted.size() == 1 + clients; });
    run_until_quiet();
  }

  void run_both_until(const std::function<bool()>& done) {
    ASSERT_TRUE(run_until([&] {
      step_others();
      return done();
    }));
  }

  void step_others() {
    Loop::Events events;
    others.wait(1ms, events);
    others.dispatch(events);
    std::ignore = others.settle();
  }

  /// Returns once the message is in the shard's socket, behind those that were sent before it.
  void send(Listener& from, LinkId link, uint64_t number) {
    from.endpoint.send(link, Numbered{number});
    std::ignore = others.settle();
    const size_t before = round.count;
    for (const Instant end = clock_now() + 60s; round.count <= before && clock_now() < end;)
      loop.wait(5ms, round);
    ASSERT_EQ(round.count, before + 1);
  }

  void send_from_each_client() {
    for (size_t index = 0; index < links.size(); ++index) send(client, links[index], index);
  }

  [[nodiscard]] std::vector<uint64_t> heard() const {
    std::vector<uint64_t> numbers;
    for (const Listener::Heard& each : server.heard) numbers.push_back(each.number);
    return numbers;
  }

  Loop others;
  Listener client{others, config, Role::kClient};
  Listener peer{others, config, Role::kServer};
  LinkId to_shard{};
  std::vector<LinkId> links;
  Loop::Events round;
};

TEST_F(PeerPriorities, APeerIsHeardBeforeClientsThatCameEarlier) {
  connect(3);
  send_from_each_client();
  send(peer, to_shard, kOfPeer);
  loop.dispatch(round);
  EXPECT_THAT(heard(), ElementsAre(kOfPeer, 0, 1, 2));
}

TEST_F(PeerPriorities, InAShortRoundAWriteIsPassedOnBeforeTheNextClientIsHeard) {
  connect(2);
  send_from_each_client();
  const LinkId to_peer = server.accepted.front();
  std::vector<size_t> unsent;
  server.react = [&](LinkId /*link*/) {
    unsent.push_back(server.endpoint.backlog(to_peer));
    server.endpoint.send(to_peer, Numbered{});
  };
  loop.dispatch(round);
  EXPECT_THAT(unsent, ElementsAre(0, 0));
}

TEST_F(PeerPriorities, InALongRoundAPeerThatSendsLateIsHeardBeforeItsEnd) {
  connect(40);
  send_from_each_client();
  server.react = [&](LinkId /*link*/) {
    std::this_thread::sleep_for(2ms);  // Each request takes this long.
    if (!server.heard.empty()) return;
    // Only the clients that have yet to be read, and then the peer, have input.
    Loop::Events ready;
    loop.wait(0s, ready);
    const size_t clients = ready.count;
    peer.endpoint.send(to_shard, Numbered{kOfPeer});
    std::ignore = others.settle();
    for (const Instant end = clock_now() + 60s; ready.count == clients && clock_now() < end;)
      loop.wait(0s, ready);
  };
  loop.dispatch(round);
  ASSERT_EQ(heard().size(), links.size() + 1);
  EXPECT_NE(heard().back(), kOfPeer);
}

}  // namespace
}  // namespace pagepool
