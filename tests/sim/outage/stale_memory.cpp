#include "outage/stale_memory.h"

#include "checks/aftermath.h"
#include "outage/filled_pool.h"
#include "pool/errands.h"

namespace pagepool::sim {
namespace {

class StaleMemoryTrial final : private FilledPool {
 public:
  explicit StaleMemoryTrial(World& world)
      : FilledPool(world, {.etcd_latency = world.random().one_of({1ms, 8ms}),
                           .most_shards = 4,
                           .shard_capacity_pages = kShardPages}) {}

  void run() {
    start(random_.one_of({4U, 6U, 8U}), kShardPages);
    for (Server* server : pool_.running_servers()) {
      stale_[server->name()] = &kill(server->name());
      pool_.restart(*server);
      world_.run_for(1s);
      await_repair();
    }
    const Placement first = referee_.table().placement(page_key(region_.id, 0));
    std::erase_if(stale_, [&](const auto& listed) {
      return listed.first != table().shard(first.primary).server->name() &&
             listed.first != table().shard(first.backup).server->name();
    });
    renew_auditor();
    access_all(Operation::write, world_.now() + 20s);
    random_.percent(50) ? start_stale_in_a_stop() : start_stale_after_a_kill();
    world_.run_for(3s);
    await_repair();
    renew_auditor();
    access_all(Operation::read, world_.now() + 20s);
    referee_.audit();
  }

 private:
  [[nodiscard]] Json status() { return pool_.admin().ask({{"command", "status"}}); }

  void await_repair() {
    await([&] { return unrepaired(pool_, referee_.table()).empty(); }, "some pages have one copy");
  }

  Server& kill(const std::string& name) {
    const std::vector<Server*> running = pool_.running_servers();
    Server& server = **std::ranges::find(running, name, &Server::name);
    pool_.stop(server, Server::State::kKilled);
    return server;
  }

  void start_stale_in_a_stop() {
    POOL_CHECK(pool_.admin().ask({{"command", "stop"}}).at("ok") == true, "the stop is refused");
    await([&] { return status().at("may_switch_off") == true; }, "some server does not park");
    const bool are_disks_old = random_.percent(50);
    const std::vector<Server*> servers = pool_.running_servers();
    for (const Server* server : servers) kill(server->name());
    for (const Server* server : servers) {
      const auto stale = stale_.find(server->name());
      if (stale == stale_.end()) {
        errands_.unpark(errands_.on_disk(server->name()));
      } else if (are_disks_old) {
        errands_.unpark(*stale->second);
      } else {
        pool_.revive(*stale->second);
      }
    }
    world_.run_for(5s);
    POOL_CHECK(!status().at("stop").is_null(), "the stop ends without the latest memory");
    for (const auto& [name, stale] : stale_) {
      kill(name);
      errands_.unpark(errands_.on_disk(name));
    }
    await([&] { return status().at("stop").is_null(); }, "the stop does not end");
  }

  void start_stale_after_a_kill() {
    std::vector<Server*> latest;
    for (const auto& [name, stale] : stale_) latest.push_back(&kill(name));
    for (const auto& [name, stale] : stale_) {
      world_.run_for(random_.spread(100us, 2s));
      pool_.revive(*stale);
    }
    world_.run_for(5s);
    for (Server* server : latest) {
      for (const ShardProcess* shard : kill(server->name()).shards) {
        POOL_CHECK(!shard->shard().stats().has_been_member,
                   "{} joins, though its server's latest memory is needed", shard->name());
      }
      pool_.revive(*server);
    }
  }

  Errands errands_{pool_};
  std::map<std::string, Server*> stale_;  ///< The process that left each partner's old memory.
};

}  // namespace

void run_stale_memory_trial(World& world) { StaleMemoryTrial(world).run(); }

}  // namespace pagepool::sim
