#include "outage/repeated_cuts.h"

#include "checks/aftermath.h"
#include "outage/filled_pool.h"
#include "pool/errands.h"

namespace pagepool::sim {
namespace {

class RepeatedCutsTrial final : private FilledPool {
 public:
  explicit RepeatedCutsTrial(World& world)
      : FilledPool(world, {.etcd_latency = world.random().one_of({1ms, 8ms}),
                           .virtual_percent = world.random().one_of({0U, 100U}),
                           .shard_capacity_pages = kShardPages}) {}

  void run() {
    start(random_.one_of({3U, 4U, 5U}));
    POOL_CHECK(pool_.admin().ask({{"command", "stop"}}).at("ok") == true, "the stop is refused");
    await([&] { return status().at("may_switch_off") == true; }, "some server does not park");
    parked_ = pool_.running_servers();
    if (random_.percent(30)) reboot_in_turn();
    for (uint64_t cuts = 2 + random_.below(6); cuts > 0; --cuts) {
      cut_power();
      start_some();
      POOL_CHECK(!status().at("stop").is_null(), "the stop ends while a machine is off");
    }
    cut_power();
    for (Server* server : parked_) {
      errands_.unpark(*server);
      world_.run_for(random_.spread(10us, 1s));
    }
    await([&] { return status().at("stop").is_null(); }, "the stop does not end");
    await([&] { return unrepaired(pool_, referee_.table()).empty(); }, "some pages have one copy");
    renew_auditor();
    access_all(Operation::read, world_.now() + 20s);
    referee_.audit();
  }

 private:
  [[nodiscard]] Json status() { return pool_.admin().ask({{"command", "status"}}); }

  void reboot_in_turn() {
    for (Server*& server : parked_) {
      pool_.stop(*server, Server::State::kKilled);
      server = &errands_.unpark(*server);
      world_.run_for(3 * pool_.settings().takeover);
      POOL_CHECK(status().at("may_switch_off") == true, "reboots take back the all-clear");
    }
  }

  void cut_power() {
    for (Server* server : pool_.running_servers()) pool_.stop(*server, Server::State::kKilled);
    if (random_.percent(50)) return;
    for (DirectoryProcess* directory : pool_.directories()) directory->kill();
    pool_.restart_directories();
  }

  void start_some() {
    const Server* stays_off = random_.pick(parked_);
    for (Server*& server : parked_) {
      if (server == stays_off || random_.percent(25)) continue;
      if (random_.percent(20)) {
        pool_.restart(*server);
      } else {
        server = &errands_.unpark(*server);
      }
      world_.run_for(random_.spread(10us, 1s));
    }
    world_.run_for(random_.spread(1ms, 3s));
  }

  Errands errands_{pool_};
  std::vector<Server*> parked_;  ///< For each machine, the last process that had its memory.
};

}  // namespace

void run_repeated_cuts_trial(World& world) { RepeatedCutsTrial(world).run(); }

}  // namespace pagepool::sim
