// Runs many empty servers on one thread, for `make bench-leader`. Their shards are the real ones, with a link
// and a port each, so the directory meets what it would in a pool of that size.
#include <fmt/core.h>

#include <deque>
#include <string>

#include "runtime/endpoint.h"
#include "server/shard.h"

namespace {

using namespace pagepool;

/// Below the ports that the kernel hands out. Each server has an address of its own on loopback.
constexpr uint16_t kFirstPort = 17'000;
constexpr uint64_t kCapacityPages = 8192;

class NoBlocks final : public BlockSource {
 public:
  MutableBytes root() override { return root_; }
  std::vector<std::byte*> inherit() override { return {}; }
  std::byte* acquire() override { return nullptr; }
  void release(std::byte* /*block*/) override {}
  void discard(MutableBytes /*pages*/) override {}

 private:
  std::vector<std::byte> root_ = std::vector<std::byte>(kLeastRootSize);
};

struct IdleShard {
  IdleShard(Loop& loop, const Config& config, const ShardConfig& own)
      : endpoint(loop, config, Role::kServer, {}), shard(endpoint, blocks, own) {
    endpoint.listen(own.profile.address);
    endpoint.attach(shard);
  }

  NoBlocks blocks;
  Endpoint endpoint;
  Shard shard;
};

void run_until(Loop& loop, Instant end) {
  Loop::Events events;
  for (Instant due = loop.settle(); clock_now() < end; due = loop.settle()) {
    loop.wait(std::min(due, end) - clock_now(), events);
    loop.dispatch(events);
  }
}

}  // namespace

int main(int count, char** arguments) try {
  if (count != 5) {
    fmt::print(stderr, "usage: idle-servers CONFIG FIRST END SHARDS\n");
    return 2;
  }
  const Config config = load_config(arguments[1]);
  const auto shards = static_cast<uint32_t>(std::stoul(arguments[4]));
  Loop loop;
  std::deque<IdleShard> all;
  for (int server = std::stoi(arguments[2]); server < std::stoi(arguments[3]); ++server) {
    const std::string name = fmt::format("idle{}", server);
    const Address first{fmt::format("127.1.{}.{}", server / 250, 1 + server % 250), kFirstPort};
    ShardConfig own{config.settings,
                    {name, name, 0, shards, first, kCapacityPages},
                    config.directory_addresses(),
                    random_value<uint64_t>()};
    for (; own.profile.shard_index < shards; ++own.profile.shard_index, ++own.profile.address.port)
      all.emplace_back(loop, config, own);
    // Servers that started together would send their heartbeats in bursts, which cost the leader less.
    run_until(loop, clock_now() + config.settings.heartbeat * 618 / 1000);
  }
  loop.run();
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
