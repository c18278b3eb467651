// Links within one machine, whose bytes go through shared memory.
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
  const Config hosts = config.limited_to(Role::kHost);
  Witness agent{loop, hosts, Role::kHost};
  Witness program{loop, hosts, Role::kHost};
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

TEST_F(LocalLink, AProcessWithAnotherKeyGetsNoMemory) {
  Config other = hosts;
  other.credentials.keys[0] = random_value<Key>();
  Witness stranger(loop, other, Role::kHost);
  stranger.endpoint.send(stranger.endpoint.dial(local), Numbered{1});
  ASSERT_TRUE(run_until([&] { return !stranger.closed.empty(); }));
  EXPECT_THAT(stranger.closed, ElementsAre(CloseReason::kDenied));
  EXPECT_THAT(agent.accepted, IsEmpty());
}

TEST_F(LocalLink, OnlyHostsAreTaken) {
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

TEST_F(LocalLink, NoAgentIsABrokenLink) {
  std::ignore = program.endpoint.dial({local.host + "-absent"});
  ASSERT_TRUE(run_until([&] { return !program.closed.empty(); }));
  EXPECT_THAT(program.closed, ElementsAre(CloseReason::kBroken));
}

}  // namespace
}  // namespace pagepool
