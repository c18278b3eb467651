// What a process with no key can do at a local address.
#include <netinet/in.h>
#include <poll.h>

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

  [[nodiscard]] Descriptor listen_with_another_key(const Address& where) const {
    return listen_locally(where, {.pool = clients.credentials.pool, .keys = {random_value<Key>()}});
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

// This one has somehow come by a socket with a signed name, so only the proof stops it.
TEST_F(LocalStrangers, AHandshakeThatIsPassedOnProvesNothing) {
  const Descriptor squatter = listen_locally(squatted, clients.credentials);
  std::ignore = program.endpoint.dial(squatted);
  const Descriptor to_program(accept(squatter.get(), nullptr, nullptr));
  const Descriptor to_agent = connect_locally(local, clients.credentials);
  ASSERT_TRUE(run_until([&] {
    pass_bytes(to_program, to_agent);
    pass_bytes(to_agent, to_program);
    return !program.closed.empty() || !agent.accepted.empty();
  }));
  EXPECT_THAT(program.closed, testing::ElementsAre(CloseReason::kDenied));
  EXPECT_THAT(agent.accepted, testing::IsEmpty());
}

TEST_F(LocalStrangers, AListenerWithoutTheKeyIsNeverDialled) {
  const std::array squatters{listen_on(squatted), listen_with_another_key(squatted)};
  std::ignore = program.endpoint.dial(squatted);
  ASSERT_TRUE(run_until([&] { return !program.closed.empty(); }));
  EXPECT_THAT(program.closed, testing::ElementsAre(CloseReason::kBroken));
  for (const Descriptor& squatter : squatters) {
    pollfd called{.fd = squatter.get(), .events = POLLIN};
    EXPECT_EQ(poll(&called, 1, 0), 0);
  }
}

TEST_F(LocalStrangers, AProgramWhoseProofsNameNoConnectionIsRefused) {
  Config earlier = clients;
  earlier.credentials.levels = {2, 2};
  Listener old_program(loop, earlier, Role::kClient);
  std::ignore = old_program.endpoint.dial(local);
  ASSERT_TRUE(run_until([&] { return !old_program.closed.empty() || !agent.accepted.empty(); }));
  EXPECT_THAT(old_program.closed, testing::ElementsAre(CloseReason::kDenied));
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

TEST_F(LocalStrangers, ASilentListenerWithoutTheKeyHoldsUpNeitherClientsNorAnAgent) {
  const Descriptor squatter = listen_with_another_key(squatted);
  EXPECT_EQ(holder_of(squatted, clients.credentials), Holder::kStranger);
  EXPECT_FALSE(connect_locally(squatted, clients.credentials));
  agent.endpoint.listen(squatted);
  EXPECT_EQ(holder_of(squatted, clients.credentials), Holder::kAgent);
  std::ignore = program.endpoint.dial(squatted);
  EXPECT_TRUE(run_until([&] { return !agent.accepted.empty(); }));
}

TEST_F(LocalStrangers, ASignedNameCountsOnlyOnItsOwnSocketForItsOwnAddressAndKeys) {
  Credentials rotating = clients.credentials;
  rotating.spare_keys[0] = random_value<Key>();
  Descriptor listener = listen_locally(squatted, rotating);
  EXPECT_THROW(std::ignore = listen_locally(squatted, rotating), std::runtime_error);
  EXPECT_EQ(holder_of(squatted, clients.credentials), Holder::kAgent);
  EXPECT_EQ(holder_of(squatted, {.pool = rotating.pool, .keys = rotating.spare_keys}), Holder::kAgent);
  EXPECT_EQ(holder_of(squatted, {.pool = rotating.pool, .keys = {random_value<Key>()}}), Holder::kStranger);
  EXPECT_EQ(holder_of({squatted.hostname + "2"}, rotating), Holder::kNobody);

  const std::vector<ListeningSocket> all = listening_sockets("@");
  const auto own = std::ranges::find(all, id_of_socket(listener).cookie,
                                     [](const ListeningSocket& socket) { return socket.id.cookie; });
  ASSERT_NE(own, all.end());
  listener = {};
  const Descriptor copy = listen_on({own->name});
  EXPECT_EQ(holder_of(squatted, rotating), Holder::kStranger);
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
