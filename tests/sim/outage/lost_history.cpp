#include "outage/lost_history.h"

#include "outage/filled_pool.h"

namespace pagepool::sim {
namespace {

class LostHistoryTrial final : private FilledPool {
 public:
  explicit LostHistoryTrial(World& world)
      : FilledPool(world,
                   {.etcd_latency = world.random().one_of({1ms, 8ms}),
                    .most_shards = world.random().between(1, 2),
                    .shard_capacity_pages = kShardPages},
                   false) {}

  void run() {
    start(random_.one_of({4U, 6U}), kShardPages);
    std::vector<Server*> informed = pool_.running_servers();
    std::erase_if(informed, [&](const Server* server) { return !holds_pages(*server); });
    std::vector<Server*> behind;
    while (behind.size() + 2 <= informed.size()) {
      behind.push_back(random_.pick(informed));
      std::erase(informed, behind.back());
    }
    const MemoryStore copy = pool_.etcd().contents();
    const Time restored = world_.now() + 12s;
    cut_off(behind, restored);
    // A standby that has followed the leader evicts as many.
    if (random_.percent(50)) pool_.leader()->kill();
    const auto is_evicted = [&](const Server* server) {
      return table().server_named(server->name())->members.empty();
    };
    world_.run_for(restored - world_.now() - 1ms);
    POOL_CHECK(std::ranges::all_of(behind, is_evicted), "half of the servers are cut off, and stay members");

    referee_.distrust_table();
    pool_.etcd().contents() = copy;
    std::ranges::for_each(pool_.directories(), &DirectoryProcess::kill);
    const Time healed = world_.now() + 15s;
    cut_off(informed, healed);
    for (Server* server : informed) {
      if (random_.percent(50)) continue;
      pool_.stop(*server, Server::State::kKilled);
      pool_.revive(*server);
    }
    pool_.restart_directories();
    if (random_.percent(50)) pool_.add_server();
    world_.run_for(6s);
    if (pool_.leader() != nullptr && random_.percent(50)) pool_.leader()->kill();
    world_.run_for(healed - world_.now() - 1ms);
    if (informed.size() > 1) expect_no_eviction();
    await([&] { return std::ranges::any_of(pool_.directories(), has_halted); }, "no directory halts");
    world_.count("sim_lost_history_found");
  }

 private:
  static bool has_halted(const DirectoryProcess* process) {
    return process->directory().halted().has_value();
  }

  [[nodiscard]] bool holds_pages(const Server& server) const {
    return table().server_named(server.name())->usage.copies > 0;
  }

  void cut_off(const std::vector<Server*>& side, Time until) {
    std::vector<const Computer*> others;
    for (const DirectoryProcess* directory : pool_.directories()) others.push_back(&directory->computer());
    for (const Server* server : pool_.running_servers()) {
      if (std::ranges::count(side, server) == 0) others.push_back(server->computer);
    }
    for (const Server* server : side) {
      for (const Computer* other : others) {
        pool_.wire().cut(*server->computer, *other, until);
        pool_.wire().cut(*other, *server->computer, until);
      }
    }
  }

  void expect_no_eviction() const {
    for (const DirectoryProcess* process : pool_.directories()) {
      POOL_CHECK(!process->alive() || process->directory().table().damaged_pages() == 0,
                 "P1: a replica that was left behind is promoted");
    }
  }
};

}  // namespace

void run_lost_history_trial(World& world) { LostHistoryTrial(world).run(); }

}  // namespace pagepool::sim
