#include "outage/crash_loop.h"

#include "checks/aftermath.h"
#include "load/undertaker.h"
#include "outage/filled_pool.h"

namespace pagepool::sim {
namespace {

class CrashLoopTrial final : private FilledPool {
 public:
  explicit CrashLoopTrial(World& world)
      : FilledPool(world, {.etcd_latency = world.random().one_of({1ms, 8ms}),
                           .virtual_percent = world.random().one_of({0U, 100U}),
                           .shard_capacity_pages = kShardPages}) {}

  void run() {
    const uint32_t servers = random_.one_of({2U, 3U, 3U, 5U});
    // Only then is the memory full: the slack of other shards is many times what these hold.
    const bool overcommit = random_.percent(60);
    pool_.configure = [overcommit](Server& /*server*/, ShardConfig& config) {
      config.profile.overcommit = overcommit;
    };
    start(servers, servers == 2 ? kShardPages : (servers - 1) * kShardPages / 2);
    const Server* lost = servers > 2 && random_.percent(70) ? &lose_a_machine() : nullptr;
    std::vector<Server*> down = pool_.running_servers();
    for (Server* server : down) pool_.stop(*server, Server::State::kKilled);
    random_.percent(30) ? loop_one(down.front()) : loop_any(down);
    for (Server* server : down) {
      if (!server->running()) pool_.revive(*server);
    }
    if (lost != nullptr) declare_dead(*lost);

    const auto is_repaired = [&] {
      vouch_for_last_copies(pool_, referee_.table());
      return unrepaired(pool_, referee_.table()).empty();
    };
    std::ignore = world_.run_until(is_repaired, 20s, kLook);
    const std::string harm = unrepaired(pool_, referee_.table());
    POOL_CHECK(harm.empty(), "after the last kill, {}", harm);
    renew_auditor();
    access_all(Operation::read, world_.now() + 20s);
    referee_.audit();
  }

 private:
  /// The writes fill the partial backups.
  Server& lose_a_machine() {
    Server& server = random_.pick(pool_.servers());
    server.computer->paused_until = world_.now() + 1h;
    await([&] { return table().server_named(server.name())->members.empty(); }, "nobody is evicted");
    pool_.stop(server, Server::State::kCrashed);
    access_all(Operation::write, world_.now() + 20s);
    return server;
  }

  void loop_one(Server*& server) {
    for (uint64_t kills = random_.between(1, 50); kills > 0; --kills) {
      server = &pool_.revive(*server);
      world_.run_for(500ms);
      pool_.stop(*server, Server::State::kKilled);
    }
    const size_t ids = table().server_named(server->name())->evicted.size();
    POOL_CHECK(ids < 20, "the table keeps {} ids of {}", ids, server->name());
  }

  void loop_any(std::vector<Server*>& servers) {
    for (uint64_t steps = random_.below(random_.one_of({1U, 10U, 100U})); steps > 0; --steps) {
      Server*& server = servers[random_.below(servers.size())];
      if (server->running()) {
        pool_.stop(*server, Server::State::kKilled);
      } else {
        server = &pool_.revive(*server);
      }
      world_.run_for(random_.spread(1ms, 300ms));
    }
  }

  void declare_dead(const Server& server) {
    world_.run_for(2s);
    const Json command{{"command", "declare_dead"}, {"server", server.name()}};
    POOL_CHECK(pool_.admin().ask(command).at("ok") == true, "the lost machine cannot be declared dead");
  }
};

}  // namespace

void run_crash_loop_trial(World& world) { CrashLoopTrial(world).run(); }

}  // namespace pagepool::sim
