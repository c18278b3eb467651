#include "outage/late_memory.h"

#include "checks/aftermath.h"
#include "outage/filled_pool.h"

namespace pagepool::sim {
namespace {

class LateMemoryTrial final : private FilledPool {
 public:
  explicit LateMemoryTrial(World& world)
      : FilledPool(world, {.settings = {.return_wait = world.random().one_of({0s, 3s})},
                           .etcd_latency = world.random().one_of({1ms, 8ms}),
                           .shard_capacity_pages = kShardPages}) {}

  void run() {
    start(random_.one_of({3U, 4U, 7U}));
    const std::vector<Server*> servers = pool_.running_servers();
    const Server* unlucky = random_.percent(40) ? random_.pick(servers) : nullptr;
    const uint32_t killed_percent = random_.one_of({50U, 100U});
    for (Server* server : servers) {
      if (!random_.percent(killed_percent)) continue;
      pool_.stop(*server, server == unlucky ? Server::State::kCrashed : Server::State::kKilled);
      // The quickest are back while the table still lists their partners.
      world_.after(random_.spread(100us, 2s), [this, server] { start_again(*server); });
    }
    if (random_.percent(30)) world_.after(random_.spread(100us, 2s), [this] { change_leader(); });
    world_.run_for(8s);
    for (const auto& [killed, empty] : late_) find_memory(*killed, *empty);

    await([&] { return unrepaired(pool_, referee_.table()).empty(); }, "some pages have one copy");
    renew_auditor();
    access_all(Operation::read, world_.now() + 20s);
    referee_.audit();
  }

 private:
  void start_again(Server& ended) {
    if (ended.state == Server::State::kCrashed) {
      pool_.restart(ended);
    } else if (random_.percent(60)) {
      late_.emplace_back(&ended, &pool_.restart(ended));
    } else {
      pool_.revive(ended);
    }
  }

  void change_leader() {
    if (pool_.leader() != nullptr) pool_.leader()->kill();
    pool_.restart_directories();
  }

  // Memory that the pool has done without is as good as lost to a crash.
  void find_memory(Server& killed, Server& empty) {
    if (empty.shards.front()->shard().stats().has_been_member) {
      killed.state = Server::State::kCrashed;
      return;
    }
    world_.count("sim_late_memory_found");
    pool_.stop(empty, Server::State::kSwitchedOff);
    world_.after(random_.spread(100ms, 2s), [this, &killed] { pool_.revive(killed); });
  }

  /// Each killed process whose memory is late, and the one that has started without it.
  std::vector<std::pair<Server*, Server*>> late_;
};

}  // namespace

void run_late_memory_trial(World& world) { LateMemoryTrial(world).run(); }

}  // namespace pagepool::sim
