// Links within one machine, whose bytes go through shared memory.
#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <fstream>

#include "runtime/links/shared_rings.h"
#include "tests/runtime/loop_fixture.h"

namespace pagepool {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct LocalLink : LoopFixture {
  LocalLink() { agent.endpoint.listen(local); }

  LinkId connect() {
    const size_t before = agent.accepted.size();
    const LinkId link = program.endpoint.dial(local);
    EXPECT_TRUE(run_until([&] { return agent.accepted.size() > before; }));
    run_until_quiet();
    return link;
  }

  /// One of this process's mappings of the only link's memory.
  static SharedRings::Memory& shared_memory() {
    std::ifstream maps("/proc/self/maps");
    std::string line;
    while (std::getline(maps, line) && line.find("pagepool-rings") == std::string::npos) {
    }
    return *std::bit_cast<SharedRings::Memory*>(std::stoul(line, nullptr, 16));
  }

  const Address local{"@pagepool-test/" + std::to_string(random_value<uint64_t>())};
  const Config clients = config.limited_to(Role::kClient);
  Listener agent{loop, clients, Role::kClient};
  Listener program{loop, clients, Role::kClient};
};

TEST_F(LocalLink, CarriesFramesOfAnySizeInOrderBothWays) {
  const LinkId link = connect();
  const std::vector<size_t> sizes{0, 4096, SharedRings::kCapacity - 7, 3 * SharedRings::kCapacity, 1, 70'000};
  for (size_t number = 0; number < sizes.size(); ++number) {
    program.endpoint.send(link, Numbered{number}, pattern(sizes[number], number));
    agent.endpoint.send(agent.accepted[0], Numbered{number}, pattern(sizes[number], number));
  }
  ASSERT_TRUE(run_until([&] { return agent.heard.size() + program.heard.size() == 2 * sizes.size(); }));
  for (size_t number = 0; number < sizes.size(); ++number) {
    EXPECT_TRUE(agent.heard[number].payload == pattern(sizes[number], number)) << number;
    EXPECT_TRUE(program.heard[number].payload == pattern(sizes[number], number)) << number;
  }
}

TEST_F(LocalLink, LastWordsComeBeforeTheEnd) {
  const LinkId link = connect();
  program.endpoint.send(link, Numbered{5}, pattern(200'000, 5));
  program.endpoint.close(link);
  ASSERT_TRUE(run_until([&] { return !agent.closed.empty(); }));
  EXPECT_EQ(agent.heard.size(), 1);
}

TEST_F(LocalLink, BreaksOnceItsKeyIsWithdrawnAndNoSooner) {
  connect();
  Config newer = clients;
  newer.credentials.keys[0] = random_value<Key>();
  Credentials both = newer.credentials;
  both.spare_keys = clients.credentials.keys;
  agent.endpoint.set_credentials(both);
  run_until_quiet();
  EXPECT_THAT(agent.closed, IsEmpty());

  agent.endpoint.set_credentials(newer.credentials);
  ASSERT_TRUE(run_until([&] { return !program.closed.empty(); }));
  EXPECT_THAT(agent.closed, ElementsAre(CloseReason::kBroken));
}

TEST_F(LocalLink, AProcessWithAnotherKeyGetsNoMemory) {
  Config other = clients;
  other.credentials.keys[0] = random_value<Key>();
  Listener stranger(loop, clients, Role::kClient);
  stranger.endpoint.send(stranger.endpoint.dial(local), Numbered{1});
  stranger.endpoint.set_credentials(other.credentials);  // Anyone can connect, but dial() needs the key to.
  ASSERT_TRUE(run_until([&] { return !stranger.closed.empty(); }));
  EXPECT_THAT(stranger.closed, ElementsAre(CloseReason::kDenied));
  EXPECT_THAT(agent.accepted, IsEmpty());
}

TEST_F(LocalLink, OnlyClientsAreTaken) {
  server.endpoint.send(server.endpoint.dial(local), Numbered{1});
  ASSERT_TRUE(run_until([&] { return !server.closed.empty(); }));
  EXPECT_THAT(agent.accepted, IsEmpty());
}

TEST_F(LocalLink, AnImpossibleReadPositionEndsTheLink) {
  connect();
  shared_memory().to_dialler.read = uint64_t{1} << 40U;
  agent.endpoint.send(agent.accepted[0], Numbered{1});
  ASSERT_TRUE(run_until([&] { return !agent.closed.empty(); }));
  EXPECT_THAT(program.heard, IsEmpty());
}

TEST_F(LocalLink, AnImpossibleWritePositionEndsTheLink) {
  const LinkId link = connect();
  program.endpoint.send(link, Numbered{1});
  loop.settle();
  shared_memory().to_listener.written = SharedRings::kCapacity + 1;
  ASSERT_TRUE(run_until([&] { return !agent.closed.empty(); }));
  EXPECT_THAT(agent.heard, IsEmpty());
}

TEST_F(LocalLink, TheEventBellWakesTheDiallerEachTime) {
  connect();
  ASSERT_NE(shared_memory().to_dialler.reader_watches_event_bell, 0);
  for (size_t number = 1; number <= 3; ++number) {
    agent.endpoint.send(agent.accepted[0], Numbered{number});
    EXPECT_EQ(step(), 1);
    EXPECT_EQ(program.heard.size(), number);
    EXPECT_EQ(step(), 0);
  }
}

TEST_F(LocalLink, NoAgentIsABrokenLink) {
  std::ignore = program.endpoint.dial({local.hostname + "-absent"});
  ASSERT_TRUE(run_until([&] { return !program.closed.empty(); }));
  EXPECT_THAT(program.closed, ElementsAre(CloseReason::kBroken));
}

/// The two ends of a link, with no loop.
struct EventBell : testing::Test {
  void SetUp() override {
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    sockets = {Descriptor(ends[0]), Descriptor(ends[1])};
    listener = SharedRings::offer(ends[0], nullptr);
    Descriptor borrowed;
    dialler = SharedRings::take(ends[1], borrowed);
    ASSERT_TRUE(listener && dialler && !borrowed);
    bell = dialler->hear_bells();
    ASSERT_TRUE(bell);
  }

  /// The listener writes to the dialler, which sleeps.
  bool rings_on_the_socket() {
    EXPECT_TRUE(dialler->sleep());
    Chunk chunk = ChunkPool().take(1);
    chunk.extend(1)[0] = std::byte{1};
    EXPECT_EQ(listener->write({&chunk, 1}, 1), 1);
    char byte = 0;
    EXPECT_EQ(dialler->read(std::array{iovec{&byte, 1}}), 1);
    return recv(sockets[1].get(), &byte, 1, 0) == 1;
  }

  std::array<Descriptor, 2> sockets;
  std::unique_ptr<SharedRings> listener;
  std::unique_ptr<SharedRings> dialler;
  Descriptor bell;
};

TEST_F(EventBell, ReplacesTheSocketOnlyOnceTheDiallerWatchesIt) {
  EXPECT_TRUE(rings_on_the_socket());
  dialler->watch_event_bell();
  EXPECT_FALSE(rings_on_the_socket());
}

TEST_F(EventBell, ADiallerThatReadsOrFillsItCannotMakeTheListenerWait) {
  dialler->watch_event_bell();
  const auto ring_while_it_blocks = [&] {
    ASSERT_EQ(fcntl(bell.get(), F_SETFL, 0), 0);
    EXPECT_FALSE(rings_on_the_socket());
    ASSERT_EQ(fcntl(bell.get(), F_SETFL, O_NONBLOCK), 0);
  };
  eventfd_t taken = 0;
  for (int reads = 0; reads < 1000; ++reads) ASSERT_EQ(eventfd_read(bell.get(), &taken), 0);
  ring_while_it_blocks();
  for (eventfd_t step = eventfd_t{1} << 63U; step > 0;) {
    if (eventfd_write(bell.get(), step) != 0) step /= 2;
  }
  ring_while_it_blocks();
}

}  // namespace
}  // namespace pagepool
