#include <sys/mman.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "runtime/agent_address.h"
#include "runtime/cache_files.h"
#include "tests/client/connected.h"
#include "tests/runtime/loop_fixture.h"

namespace pagepool {
namespace {

using testing::HasSubstr;

class Seals : public Connected {
 protected:
  void SetUp() override {
    for (uint64_t page = 0; page < kPages - 1; ++page)
      ASSERT_TRUE(client.write(region, page, page_of_words(page + 1)).ok());
  }

  /// A microsecond is too short for any server to answer, unless this thread loses its core meanwhile.
  [[nodiscard]] static bool is_cached(Client& reader, const Region& open, uint64_t page) {
    uint64_t word = 0;
    Request read = Request::read_range(open, page, 8, std::as_writable_bytes(std::span(&word, 1)));
    read.timeout = 1us;
    return reader.run(read) == Status::ok && word == (page + 1) % kPages;
  }

  [[nodiscard]] static bool is_surely_cached(Client& reader, const Region& open, uint64_t page) {
    const auto switches = [] {
      rusage usage{};
      getrusage(RUSAGE_THREAD, &usage);
      return usage.ru_nvcsw + usage.ru_nivcsw;
    };
    const auto before = switches();
    return is_cached(reader, open, page) && switches() == before;
  }

  void warm_up(Client& reader, uint64_t page) {
    while (!is_surely_cached(reader, region, page)) ASSERT_TRUE(reader.read(region, page, buffer).ok());
  }

  /// A reader's permit can run out for a moment. While it waits for the next, no server can supply the page.
  [[nodiscard]] bool finds_cached(Client& reader, uint64_t page) {
    for (const char* server : {"s0", "s1", "s2", "s3"}) pool.signal(server, SIGSTOP);
    const bool found = eventually([&] { return is_cached(reader, region, page); });
    for (const char* server : {"s0", "s1", "s2", "s3"}) pool.signal(server, SIGCONT);
    return found;
  }
};

TEST_F(Seals, EveryKindOfWriteIsRefusedForEveryClient) {
  Client other(patient());
  other.open_region(region.name);
  EXPECT_THAT(pool.run({"region", "seal", region.name}).out, HasSubstr("Sealed table"));
  client.seal(region);

  Swap<uint64_t> swap{1, 2};
  std::vector<Request> writes{Request::write(region, 0, buffer), Request::write_if(region, 0, buffer, 1),
                              Request::fetch_add(region, 0, 0, 1), Request::compare_swap(region, 0, 0, swap),
                              Request::write_range(region, 0, 1, std::span(buffer).first(3))};
  EXPECT_FALSE(other.run(writes));
  for (const Request& write : writes) EXPECT_TRUE(write.status == Status::sealed && !write.in_doubt);
  EXPECT_EQ(other.read(region, 0, buffer).version, 1);
  EXPECT_EQ(buffer, page_of_words(1));
  EXPECT_EQ(pool.json({"region", "list"})["regions"][0]["sealed"], true);
}

TEST_F(Seals, CachedReadsNeedNoServerAndKeepTheirChecks) {
  client.seal(region);
  warm_up(client, 3);
  warm_up(client, kPages - 1);
  for (const char* server : {"s0", "s1", "s2", "s3"}) pool.signal(server, SIGSTOP);
  EXPECT_EQ(client.read(region, 3, buffer).version, 1);
  EXPECT_EQ(buffer, page_of_words(4));
  EXPECT_EQ(client.read(region, kPages - 1, buffer).version, 0);
  EXPECT_EQ(buffer, Page{});
  for (const char* server : {"s0", "s1", "s2", "s3"}) pool.signal(server, SIGCONT);

  Request overlong = Request::read_range(region, 3, 1, buffer);
  EXPECT_EQ(client.run(overlong), Status::invalid);
  EXPECT_EQ(client.read(region, kPages, buffer).status, Status::out_of_range);
  EXPECT_EQ(thrown_by([&] { client.limit_cache(0); }), Status::invalid);
}

TEST_F(Seals, ThreadsShareACacheFarSmallerThanTheRegionUntilItIsDropped) {
  Client reader(patient());
  reader.limit_cache(16 * kPageSize);
  reader.open_region(region.name);
  client.seal(region);
  warm_up(reader, 0);

  std::atomic<bool> dropped = false;
  std::atomic<uint64_t> served = 0;
  std::vector<std::jthread> threads;
  for (uint64_t thread = 1; thread <= 3; ++thread) {
    threads.emplace_back([&, thread] {
      Page page;
      for (uint64_t turn = 0;; ++turn, ++served) {
        const uint64_t number = turn * thread % 16;
        const bool after_drop = dropped;
        if (!reader.read(region, number, page).ok()) return;
        ASSERT_TRUE(!after_drop && page == page_of_words(number + 1));
      }
    });
  }
  while (served < 3000 && !HasFailure()) std::this_thread::sleep_for(1ms);
  client.drop_region(region.name);
  dropped = true;
  threads.clear();
  EXPECT_EQ(reader.read(region, 0, buffer).status, Status::no_region);
}

/// Where this process has mapped an agent's cache.
std::vector<void*> caches_of_agents() {
  std::vector<void*> starts;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find("pagepool-cache") != std::string::npos)
      starts.push_back(std::bit_cast<void*>(std::stoul(line, nullptr, 16)));
  }
  return starts;
}

TEST_F(Seals, AnAgentsGuestsShareOneCacheThatNoneCanWriteAndGoOnWithTheNextAgents) {
  std::optional<Child> agent;
  const auto start_agent = [&] {
    agent.emplace(pool.command({"agent", "--cache", "4MiB", "--state-dir", pool.dir()}));
    ASSERT_TRUE(eventually([&] { return agent->err().find("joined") != std::string::npos; }));
  };
  start_agent();
  Client first(patient());
  Client second(patient());
  first.open_region(region.name);
  client.seal(region);
  second.open_region(region.name);
  warm_up(second, 0);
  EXPECT_FALSE(is_surely_cached(second, region, 7));
  warm_up(first, 7);
  EXPECT_TRUE(finds_cached(second, 7));
  ASSERT_EQ(caches_of_agents().size(), 2);
  EXPECT_NE(mprotect(caches_of_agents().front(), kPageSize, PROT_READ | PROT_WRITE), 0);

  start_agent();
  warm_up(first, 8);
  warm_up(second, 9);
  EXPECT_TRUE(finds_cached(first, 9));
  EXPECT_EQ(caches_of_agents().size(), 2) << "the last agent's memory is given back";

  client.drop_region(region.name);
  EXPECT_EQ(first.read(region, 8, buffer).status, Status::no_region);
  // The labels follow the pages.
  std::vector<unsigned char> resident(1000);
  EXPECT_TRUE(eventually([&] {
    return mincore(caches_of_agents().front(), resident.size() * kPageSize, resident.data()) == 0 &&
           std::ranges::count(resident, 0) == std::ssize(resident);
  })) << "the dropped region's memory is given back";
}

TEST_F(Seals, AGuestHasACacheOfItsOwnWhileItsAgentHasNone) {
  std::optional<Child> agent;
  std::optional<Client> guest;
  client.seal(region);
  for (const std::string size : {"4MiB", "0", "4MiB", "0"}) {
    agent.emplace(pool.command({"agent", "--cache", size, "--state-dir", pool.dir()}));
    ASSERT_TRUE(eventually([&] { return agent->err().find("joined") != std::string::npos; }));
    if (!guest) guest.emplace(patient()).open_region(region.name);
    ASSERT_TRUE(eventually([&] {
      guest->renew();
      return guest->read(region, 7, buffer).ok() && caches_of_agents().size() == (size == "0" ? 0 : 1) &&
             is_surely_cached(*guest, region, 7);
    })) << size;
  }
}

TEST_F(Seals, AGuestTakesNoCacheFromAnAgentThatDoesNotServeIt) {
  std::optional<Child> agent(std::in_place,
                             pool.command({"agent", "--cache", "4MiB", "--state-dir", pool.dir()}));
  ASSERT_TRUE(eventually([&] { return agent->err().find("joined") != std::string::npos; }));
  client.seal(region);
  Client guest(patient());
  guest.open_region(region.name);
  warm_up(guest, 7);
  const std::vector<void*> borrowed = caches_of_agents();
  ASSERT_EQ(borrowed.size(), 1);
  agent.reset();

  // As the agent of another pool with the same keys does, it lends its cache and then hangs up.
  const Config config = load_config(pool.config());
  const LentCache other_cache(1U << 20U);
  Loop loop;
  Listener other(loop, config, Role::kClient);
  other.endpoint.lend(other_cache.file());
  other.endpoint.listen(agent_address(config));
  other.react = [&](LinkId link) { other.endpoint.close(link); };
  ASSERT_TRUE(eventually([&] {
    Loop::Events events;
    std::ignore = loop.settle();
    loop.wait(1ms, events);
    loop.dispatch(events);
    return other.heard.size() >= 3;
  }));
  EXPECT_THAT(caches_of_agents(),
              testing::UnorderedElementsAre(borrowed[0], other_cache.memory().bytes().data()));
}

TEST_F(Seals, ARestoreGivesAWritableCopy) {
  client.seal(region);
  const std::string folder = pool.dir() / "saved";
  ASSERT_TRUE(client.checkpoint(region.name, folder).complete);
  ASSERT_TRUE(client.restore(folder, "copy").complete);
  EXPECT_EQ(client.fetch_add(client.open_region("copy"), 5, 0, 1).previous, 6);
  EXPECT_EQ(client.list_sealed_regions().size(), 1);
}

}  // namespace
}  // namespace pagepool
