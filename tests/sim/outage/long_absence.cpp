#include "outage/long_absence.h"

#include "outage/filled_pool.h"

namespace pagepool::sim {
namespace {

class LongAbsenceTrial final : private FilledPool {
 public:
  explicit LongAbsenceTrial(World& world)
      : FilledPool(world,
                   {.settings = {.return_wait = 1h}, .most_shards = 2, .shard_capacity_pages = kShardPages}) {
  }

  void run() {
    start(5, kShardPages);
    const Placement first = referee_.table().placement(random_.pick(programs_.front().pages()));
    std::vector<Server*> away;
    for (const ShardId holder : {first.primary, first.backup}) {
      const std::vector<Server*> running = pool_.running_servers();
      Server& server = **std::ranges::find(running, &pool_.shard(holder)->server());
      away.push_back(&server);
      if (random_.percent(50)) {
        pool_.stop(server, Server::State::kKilled);
      } else {
        server.computer->paused_until = kEndOfTime;
      }
      commit(random_.between(0, 3 * Marks::kKept));
    }
    commit(3 * Marks::kKept);
    if (std::ranges::count(table().marks().in_order(), 0, &Mark::hash) > 0) world_.count("sim_marks_thinned");
    for (Server* server : away) {
      if (server->running()) pool_.stop(*server, Server::State::kKilled);
      server->computer->paused_until = {};
      pool_.revive(*server);
    }
    renew_auditor();
    access_all(Operation::read, world_.now() + 20s);
    referee_.audit();
  }

 private:
  void commit(size_t count) {
    for (; count > 0; --count) {
      pool_.admin().call({{"command", "rebalance"}, {"rate", ++rate_}});
      if (count % 64 != 1) continue;
      std::ignore = pool_.admin().ask({{"command", "events"}});
      if (!random_.percent(2)) continue;
      if (DirectoryProcess* leader = pool_.leader()) leader->kill();
      pool_.restart_directories();
    }
  }

  uint64_t rate_ = 1'000'000;
};

}  // namespace

void run_long_absence_trial(World& world) { LongAbsenceTrial(world).run(); }

}  // namespace pagepool::sim
