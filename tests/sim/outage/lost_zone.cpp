#include "outage/lost_zone.h"

#include "checks/aftermath.h"
#include "outage/filled_pool.h"
#include "world/describe.h"

namespace pagepool::sim {
namespace {

class LostZoneTrial final : private FilledPool {
 public:
  explicit LostZoneTrial(World& world)
      : FilledPool(world, {.settings = {.return_wait = world.random().one_of({0s, 3s})},
                           .etcd_latency = world.random().one_of({1ms, 8ms}),
                           .zones = 2,
                           .shard_capacity_pages = kShardPages}) {}

  void run() {
    const uint32_t in_each_zone = random_.one_of({3U, 4U, 6U});
    start(2 * in_each_zone, (in_each_zone - 1) * kShardPages - random_.below(kShardPages / 2));
    referee_.table().listen([this](Range range, const Placement& /*before*/, const Placement& after) {
      check_zones(range, after);
    });
    if (random_.percent(70)) use_the_reserve();

    Server& absent = pool_.servers().front();
    pool_.stop(absent, Server::State::kKilled);
    world_.run_for(random_.up_to(5s));
    std::vector<Server*> others = pool_.running_servers();
    std::erase_if(others, [&](const Server* server) { return server->profile.zone == absent.profile.zone; });
    has_lost_a_zone_ = true;
    for (Server* server : others) {
      pool_.stop(*server, Server::State::kCrashed);
      world_.after(random_.up_to(3s), [this, server] { pool_.restart(*server); });
    }
    world_.after(random_.up_to(3s), [&] { pool_.revive(absent); });
    world_.run_for(4s);

    await([&] { return unrepaired(pool_, referee_.table()).empty(); }, "some pages have one copy");
    renew_auditor();
    access_all(Operation::read, world_.now() + 20s);
    referee_.audit();
  }

 private:
  // The zone then has no room to stand in for another of its servers.
  void use_the_reserve() {
    const Json reply = pool_.admin().ask({{"command", "drain"}, {"server", "s2"}, {"use_reserve", true}});
    POOL_CHECK(reply.at("ok") == true, "{}", reply.dump());
    await([&] { return table().server_named("s2")->usage.copies == 0; }, "the drain does not end");
  }

  void check_zones(Range range, const Placement& run) const {
    POOL_CHECK(run.condition != Condition::kLost, "P2: one zone took {} with it", describe(range));
    const ShardId second = location_of(run).backup;
    if (has_lost_a_zone_ || run.primary == kNoShard || second == kNoShard) return;
    POOL_CHECK(table().shard(run.primary).server->zone() != table().shard(second).server->zone(),
               "P2: both copies of {} are in one zone: {}", describe(range), describe(run));
  }

  bool has_lost_a_zone_ = false;
};

}  // namespace

void run_lost_zone_trial(World& world) { LostZoneTrial(world).run(); }

}  // namespace pagepool::sim
