#include <thread>

#include "pagepool/pagepool.hpp"
#include "tests/runtime/raw_peer.h"

namespace pagepool {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

struct Authentication : LoopFixture {
  /// Returns the cause that the dialler learns.
  std::string expect_denied(const Config& wrong, Role role) {
    Listener client(loop, wrong, role);
    client.endpoint.send(client.endpoint.dial(address), Numbered{1});
    EXPECT_TRUE(run_until([&] { return !client.closed.empty() && server.endpoint.open_links() == 0; }));
    EXPECT_THAT(client.closed, ElementsAre(CloseReason::kDenied));
    expect_machine_saw_nothing();
    EXPECT_EQ(server.noted("link_denied"), 1);
    return client.endpoint.handshakes().denial;
  }

  void expect_machine_saw_nothing() const {
    EXPECT_THAT(server.accepted, IsEmpty());
    EXPECT_THAT(server.heard, IsEmpty());
    EXPECT_THAT(server.closed, IsEmpty());
  }
};

TEST_F(Authentication, TheListenerLearnsWhichKeyWasProved) {
  for (const Role role : kRoles) {
    Listener client(loop, config.limited_to(role), role);
    client.endpoint.send(client.endpoint.dial(address), Numbered{raw(role)});
    ASSERT_TRUE(run_until([&] { return server.heard.size() > raw(role); }));
  }
  EXPECT_THAT(server.roles, testing::ElementsAreArray(kRoles));
}

TEST_F(Authentication, AKeyWithOneWrongBitIsDenied) {
  Config wrong = config;
  wrong.credentials.keys[raw(Role::kClient)]->back() ^= 1U;
  EXPECT_EQ(expect_denied(wrong, Role::kClient), "our host keys differ");
}

TEST_F(Authentication, AWithdrawnKeyLosesItsLinksAndNoOtherDoes) {
  Config next = config;
  next.credentials.keys = generate_credentials().keys;
  Credentials both = next.credentials;
  both.spare_keys = config.credentials.keys;
  server.endpoint.set_credentials(both);
  Listener old_client(loop, config, Role::kClient);
  Listener new_client(loop, next, Role::kClient);
  Listener old_server(loop, config, Role::kServer);
  const LinkId kept = new_client.endpoint.dial(address);
  std::ignore = old_client.endpoint.dial(address);
  std::ignore = server.endpoint.dial({kLoopback, old_server.endpoint.listen({kLoopback, 0})});
  ASSERT_TRUE(run_until([&] { return server.accepted.size() == 2 && old_server.accepted.size() == 1; }));

  server.endpoint.set_credentials(both);
  run_until_quiet();
  EXPECT_THAT(server.closed, IsEmpty());

  server.endpoint.set_credentials(next.credentials);
  ASSERT_TRUE(run_until([&] { return !old_client.closed.empty() && !old_server.closed.empty(); }));
  new_client.endpoint.send(kept, Numbered{1});
  ASSERT_TRUE(run_until([&] { return !server.heard.empty(); }));
  EXPECT_THAT(server.closed, ElementsAre(CloseReason::kBroken, CloseReason::kBroken));
}

TEST_F(Authentication, AClientsKeyIsNotAServers) {
  Config wrong = config;
  wrong.credentials.keys[raw(Role::kServer)] = config.credentials.key(Role::kClient);
  expect_denied(wrong, Role::kServer);
}

TEST_F(Authentication, AnotherPoolIsDeniedEvenWithTheSameKeys) {
  Config wrong = config;
  wrong.credentials.pool = PoolId{raw(config.credentials.pool) + 1};
  EXPECT_EQ(expect_denied(wrong, Role::kClient), "it sent a frame of another pool");
}

TEST_F(Authentication, AGreetingWithAnyByteDamagedIsDroppedAndNotDenied) {
  const std::vector<std::byte> sound = Handshake(config.credentials, Role::kClient).greeting();
  for (size_t place = 0; place < sound.size(); ++place) {
    std::vector<std::byte> damaged = sound;
    damaged[place] ^= std::byte{0x80};
    damaged.resize(Handshake::kMaxFrameSize);  // A size that has grown is otherwise waited for.
    RawPeer peer(*this);
    peer.send(damaged);
    EXPECT_TRUE(peer.is_dropped());
  }
  EXPECT_EQ(server.noted("link_denied"), 0);
  EXPECT_EQ(server.noted("link_garbled"), sound.size());
  expect_machine_saw_nothing();
}

TEST_F(Authentication, TheEndsAgreeOnTheHighestLevelThatBothHave) {
  config.credentials.levels = {2, 5};
  Listener listener(loop, config, Role::kServer);
  const Address there{kLoopback, listener.endpoint.listen({kLoopback, 0})};
  for (const auto& [levels, agreed] : {std::pair(Levels{2, 3}, 3), {{5, 9}, 5}}) {
    config.credentials.levels = levels;
    Listener client(loop, config, Role::kClient);
    const size_t heard = listener.heard.size();
    client.endpoint.send(client.endpoint.dial(there), Numbered{1});
    ASSERT_TRUE(run_until([&] { return listener.heard.size() > heard; }));
    EXPECT_EQ(client.endpoint.handshakes().agreed_level, agreed);
  }
}

TEST_F(Authentication, TheListenerLearnsHowLongACallerHasBeenConnected) {
  Listener client(loop, config, Role::kClient);
  const Instant dialled = clock_now();
  client.endpoint.send(client.endpoint.dial(address), Numbered{1});
  ASSERT_TRUE(run_until([&] { return server.endpoint.open_links() == 1; }));
  ASSERT_THAT(server.accepted, IsEmpty());
  std::this_thread::sleep_for(20ms);
  ASSERT_TRUE(run_until([&] { return !server.accepted.empty(); }));
  EXPECT_GE(server.endpoint.handshakes().caller_waited, 20ms);
  EXPECT_LE(server.endpoint.handshakes().caller_waited, clock_now() - dialled);
}

TEST_F(Authentication, WithNoLevelInCommonTheOlderEndIsNamed) {
  Config other = config;
  other.credentials.levels = {kLevels.newest + 1, kLevels.newest + 2};
  EXPECT_THAT(expect_denied(other, Role::kClient), HasSubstr("so it is too old"));
  EXPECT_EQ(server.endpoint.handshakes().outdated_caller, Instant::min());
}

TEST_F(Authentication, ACallerThatIsTooOldIsToldSoAndRemembered) {
  Config other = config;
  other.credentials.levels = {1, 1};
  EXPECT_THAT(expect_denied(other, Role::kServer), HasSubstr("format level 1, so this program is too old"));
  EXPECT_GT(server.endpoint.handshakes().outdated_caller, Instant::min());
}

TEST_F(Authentication, AClientThatIsTooOldIsNotRememberedSinceItHoldsNoPages) {
  Config other = config;
  other.credentials.levels = {1, 1};
  EXPECT_THAT(expect_denied(other, Role::kClient), HasSubstr("so this program is too old"));
  EXPECT_EQ(server.endpoint.handshakes().outdated_caller, Instant::min());
}

TEST_F(Authentication, AMissingKeyIsNamed) {
  const Config clients = config.limited_to(Role::kClient);
  EXPECT_THAT([&] { Endpoint(loop, clients, Role::kOperator); },
              ThrowsMessage<Error>(HasSubstr("operator key")));
  EXPECT_THROW(Endpoint(loop, clients, Role::kClient).listen({kLoopback, 0}), Error);
}

TEST_F(Authentication, AResponseIsGoodOnlyOnItsOwnLink) {
  Handshake handshake(config.credentials, Role::kOperator);
  const std::vector<std::byte> recorded = RawPeer(*this).answer_to(handshake);
  RawPeer second(*this);
  second.send(handshake.greeting());
  second.send(recorded);
  second.send(second.frame(1, 0));
  EXPECT_TRUE(second.is_dropped());
  expect_machine_saw_nothing();
}

TEST_F(Authentication, NothingIsHeardBeforeTheProof) {
  RawPeer peer(*this);
  peer.send(Handshake(config.credentials, Role::kClient).greeting());
  peer.send(peer.frame(1, 0));
  EXPECT_TRUE(peer.is_dropped());
  expect_machine_saw_nothing();
}

TEST_F(Authentication, AStrangerCannotMakeUsBufferALargeFrame) {
  RawPeer peer(*this);
  peer.send(Bytes(peer.frame(1, 4096)).first(sizeof(FrameHeader)));
  EXPECT_TRUE(peer.is_dropped());
  EXPECT_EQ(server.noted("handshake_timed_out"), 0);
}

TEST_F(Authentication, AnUnknownRoleOrProtocolIsDropped) {
  RawPeer browser(*this);
  browser.send(std::as_bytes(std::span("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")));
  RawPeer stranger(*this);
  stranger.send(Handshake(config.credentials, Role{3}).greeting());
  EXPECT_TRUE(browser.is_dropped());
  EXPECT_TRUE(stranger.is_dropped());
  expect_machine_saw_nothing();
}

TEST_F(Authentication, ASilentStrangerIsDroppedAndAProvedLinkIsNot) {
  config.settings.handshake_timeout = 1s;
  Listener impatient(loop, config, Role::kServer);
  const Address there{kLoopback, impatient.endpoint.listen({kLoopback, 0})};
  std::ignore = server.endpoint.dial(there);
  ASSERT_TRUE(run_until([&] { return !impatient.accepted.empty(); }));
  EXPECT_TRUE(RawPeer(*this, there).is_dropped());
  EXPECT_EQ(impatient.endpoint.open_links(), 1);
  EXPECT_EQ(impatient.noted("handshake_timed_out"), 1);
}

}  // namespace
}  // namespace pagepool
