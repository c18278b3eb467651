// What a process with no key can do at a local address.
#include <netinet/in.h>
#include <poll.h>
#include <sys/syscall.h>

#include <cstring>

#include "runtime/links/local_listeners.h"
#include "runtime/links/socket_list.h"
#include "runtime/links/sockets.h"
#include "tests/runtime/loop_fixture.h"

namespace pagepool {
namespace {

struct LocalStrangers : LoopFixture {
  LocalStrangers() { agent.endpoint.listen(local); }

  static Descriptor connect_at(const Address& where) {
    return connect_to(look_up(where, Lookup::kNumeric).value_or(SocketAddress{}));
  }

  /// None unless the test runs as root.
  static Descriptor listen_as_another_user(const Address& where) {
    Descriptor listener;
    std::thread([&] {
      // Unlike the library's call, this changes only one thread.
      if (syscall(SYS_setresuid, -1, 65'534, -1) == 0 && getuid() != geteuid()) listener = listen_on(where);
    }).join();
    return listener;
  }

  static void pass_bytes(const Descriptor& from, const Descriptor& to) {
    std::array<std::byte, 512> bytes{};
    if (const ssize_t count = recv(from.get(), bytes.data(), bytes.size(), MSG_DONTWAIT); count > 0)
      send(to.get(), bytes.data(), count, MSG_NOSIGNAL);
  }

  /// Sends a byte, and beside it the only descriptor of a socket whose close waits for a reader.
  void send_lingerer(const Descriptor& link) {
    const Descriptor lingerer = connect_at({kLoopback, local_port(unread)});
    pollfd connected{.fd = lingerer.get(), .events = POLLOUT};
    ASSERT_EQ(poll(&connected, 1, 60'000), 1);
    const std::vector<std::byte> bytes(1U << 20U);
    while (send(lingerer.get(), bytes.data(), bytes.size(), MSG_DONTWAIT) > 0) {
    }
    const linger wait{1, 100};
    ASSERT_EQ(setsockopt(lingerer.get(), SOL_SOCKET, SO_LINGER, &wait, sizeof wait), 0);
    char byte = 0;
    iovec piece{&byte, 1};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
    const msghdr message{
        .msg_iov = &piece, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    *header = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    const int number = lingerer.get();
    std::memcpy(CMSG_DATA(header), &number, sizeof number);
    ASSERT_EQ(sendmsg(link.get(), &message, 0), 1);
  }

  const Address local{"@pagepool-test/" + std::to_string(random_value<uint64_t>())};
  const Address squatted{local.hostname + "-none"};
  const Config clients = config.limited_to(Role::kClient);
  Listener agent{loop, clients, Role::kClient};
  Listener program{loop, clients, Role::kClient};
  Descriptor unread = listen_on({kLoopback, 0});
};

// A listener of our own user is dialled, as an agent of 0.2.0 must be, so only the proof stops this one.
TEST_F(LocalStrangers, AHandshakeThatIsPassedOnProvesNothing) {
  const Descriptor squatter = listen_on(squatted);
  std::ignore = program.endpoint.dial(squatted);
  const Descriptor to_program(accept(squatter.get(), nullptr, nullptr));
  const Descriptor to_agent = connect_at(local);
  ASSERT_TRUE(run_until([&] {
    pass_bytes(to_program, to_agent);
    pass_bytes(to_agent, to_program);
    return !program.closed.empty() || !agent.accepted.empty();
  }));
  EXPECT_THAT(program.closed, testing::ElementsAre(CloseReason::kDenied));
  EXPECT_THAT(agent.accepted, testing::IsEmpty());
}

TEST_F(LocalStrangers, AListenerOfAnotherUserIsSentNothingToPassOn) {
  const Descriptor squatter = listen_as_another_user(squatted);
  if (!squatter) GTEST_SKIP() << "it needs root";
  std::ignore = program.endpoint.dial(squatted);
  pollfd called{.fd = squatter.get(), .events = POLLIN};
  ASSERT_TRUE(run_until([&] { return poll(&called, 1, 0) == 1; }));
  const Descriptor to_program(accept(squatter.get(), nullptr, nullptr));
  ssize_t received = -1;
  char byte = 0;
  ASSERT_TRUE(run_until([&] { return (received = recv(to_program.get(), &byte, 1, MSG_DONTWAIT)) >= 0; }));
  ASSERT_EQ(received, 0);
  ASSERT_TRUE(run_until([&] { return !program.closed.empty(); }));
  EXPECT_THAT(program.closed, testing::ElementsAre(CloseReason::kBroken));
}

TEST_F(LocalStrangers, ProofsOfTheLastReleaseCountOnlyInAPoolOfItsLevel) {
  Config earlier = clients;
  earlier.credentials.levels = {2, 2};
  Listener old_program(loop, earlier, Role::kClient);
  for (const uint32_t level : {0, 3, 2}) {
    agent.endpoint.follow_level([level] { return level; });
    std::ignore = old_program.endpoint.dial(local);
    const size_t before = old_program.closed.size();
    ASSERT_TRUE(run_until([&] { return old_program.closed.size() > before || !agent.accepted.empty(); }));
    EXPECT_EQ(agent.accepted.size(), level == 2 ? 1 : 0);
  }
  EXPECT_THAT(old_program.closed, testing::ElementsAre(CloseReason::kBroken, CloseReason::kDenied));
}

// A pair of sockets takes descriptors on any kernel, as a listener's do before Linux 6.16.
TEST_F(LocalStrangers, ADescriptorWhoseCloseBlocksDoesNotStopTheLoop) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  const Descriptor stranger(ends[0]);
  send_lingerer(stranger);
  agent.endpoint.take_local(Descriptor(ends[1]), 1);
  const Instant began = clock_now();
  ASSERT_TRUE(run_until([&] { return agent.endpoint.open_links() == 0; }));
  EXPECT_LT(clock_now() - began, 50s);
}

TEST_F(LocalStrangers, ASilentListenerOfAnotherUserHoldsUpNeitherClientsNorAnAgent) {
  const Descriptor squatter = listen_as_another_user(squatted);
  if (!squatter) GTEST_SKIP() << "it needs root";
  EXPECT_EQ(holder_of(squatted, clients.credentials), Holder::kStranger);
  EXPECT_FALSE(connect_locally(squatted, clients.credentials));
  agent.endpoint.listen(squatted);
  EXPECT_EQ(holder_of(squatted, clients.credentials), Holder::kAgent);
  std::ignore = program.endpoint.dial(squatted);
  EXPECT_TRUE(run_until([&] { return !agent.accepted.empty(); }));
}

TEST_F(LocalStrangers, ASignedNameCountsOnlyOnItsOwnSocketForItsOwnAddressAndKeys) {
  const Descriptor squatter = bind_to(squatted);
  Credentials rotating = clients.credentials;
  rotating.spare_keys[0] = random_value<Key>();
  std::vector<Descriptor> listeners = listen_locally(squatted, rotating);
  ASSERT_EQ(listeners.size(), 1);
  EXPECT_THROW(std::ignore = listen_locally(squatted, rotating), std::runtime_error);
  EXPECT_EQ(holder_of(squatted, clients.credentials), Holder::kAgent);
  EXPECT_EQ(holder_of(squatted, {.pool = rotating.pool, .keys = rotating.spare_keys}), Holder::kAgent);
  EXPECT_EQ(holder_of(squatted, {.pool = rotating.pool, .keys = {random_value<Key>()}}), Holder::kNobody);
  EXPECT_EQ(holder_of({squatted.hostname + "2"}, rotating), Holder::kNobody);

  const std::vector<ListeningSocket> all = listening_sockets("@");
  const auto own = std::ranges::find(all, id_of_socket(listeners[0]).cookie,
                                     [](const ListeningSocket& socket) { return socket.id.cookie; });
  ASSERT_NE(own, all.end());
  listeners.clear();
  const Descriptor copy = listen_on({own->name});
  EXPECT_EQ(holder_of(squatted, rotating), Holder::kNobody);
  EXPECT_FALSE(connect_locally(squatted, rotating));
}

TEST(SocketListings, ASocketThatOneSkipsOrRepeatsIsFoundOnce) {
  const ListeningSocket agent{"@agent", {1, 1}};
  const std::vector<SocketListing> listings{{{}, 10}, {{agent, agent}, 11}, {{}, 12}, {{}, 12}};
  size_t taken = 0;
  EXPECT_EQ(combine_listings([&] { return listings.at(taken++); }).size(), 1);
  EXPECT_EQ(taken, listings.size());
}

TEST(SocketListings, EndlessChangesDoNotHoldUpADial) {
  uint64_t taken = 0;
  std::ignore = combine_listings([&] { return SocketListing{.digest = ++taken}; });
  EXPECT_LT(taken, 10);
}

}  // namespace
}  // namespace pagepool
