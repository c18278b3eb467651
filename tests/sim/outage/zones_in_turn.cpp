#include "outage/zones_in_turn.h"

#include "checks/aftermath.h"
#include "outage/filled_pool.h"

namespace pagepool::sim {
namespace {

class ZonesInTurnTrial final : private FilledPool {
 public:
  explicit ZonesInTurnTrial(World& world)
      : FilledPool(world, {.settings = {.return_wait = world.random().one_of({0s, 3s})},
                           .etcd_latency = world.random().one_of({1ms, 8ms}),
                           .zones = 2,
                           .shard_capacity_pages = kShardPages}) {}

  void run() {
    const uint32_t in_each_zone = random_.one_of({2U, 3U, 4U});
    start(2 * in_each_zone, in_each_zone * kShardPages / 4);
    may_lose_pages_ = random_.percent(70);
    // The last writes may be under way as the first zone fails.
    load_.longest_pause = 1ms;
    world_.run_for(50ms);
    load_.longest_pause = random_.one_of<Duration>({30ms, 2s});
    load_.running = may_lose_pages_;
    load_.read_percent = random_.one_of({50U, 100U});
    world_.run_for(may_lose_pages_ ? 0s : 1s);

    const std::vector<Server*> first = stop_zone("z0", Server::State::kKilled);
    world_.run_for(random_.up_to(6s));
    const Duration latest_return = random_.one_of<Duration>({100ms, 5s});
    for (Server* server : first)
      world_.after(random_.up_to(latest_return), [this, server] { pool_.revive(*server); });
    world_.run_for(random_.up_to(500ms));
    const std::vector<Server*> second = stop_zone("z1", Server::State::kCrashed);
    for (Server* server : second) {
      world_.run_for(1s + random_.up_to(1s));
      declare_dead(*server);
    }
    world_.run_for(5s);

    await([&] { return unrepaired(pool_, referee_.table()).empty(); }, "some pages have one copy");
    POOL_CHECK(may_lose_pages_ || table().lost_by_region().empty(),
               "P2: pages are lost that the first zone had whole");
    renew_auditor();
    access_all(Operation::read, world_.now() + 20s);
    referee_.audit();
  }

 private:
  std::vector<Server*> stop_zone(std::string_view zone, Server::State state) {
    std::vector<Server*> servers = pool_.running_servers();
    std::erase_if(servers, [&](const Server* server) { return server->profile.zone != zone; });
    const Duration longest_gap = random_.one_of<Duration>({1ms, 400ms});
    for (Server* server : servers) {
      pool_.stop(*server, state);
      world_.run_for(random_.up_to(longest_gap));
    }
    return servers;
  }

  void declare_dead(const Server& server) {
    const Time deadline = world_.now() + 5s;
    while (pool_.admin().ask({{"command", "declare_dead"}, {"server", server.name()}}).at("ok") != true) {
      POOL_CHECK(world_.now() < deadline, "{} cannot be declared dead", server.name());
      world_.run_for(1s);
    }
  }
};

}  // namespace

void run_zones_in_turn_trial(World& world) { ZonesInTurnTrial(world).run(); }

}  // namespace pagepool::sim
