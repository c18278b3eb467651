#include "outage/lost_zone.h"

#include "checks/aftermath.h"
#include "load/undertaker.h"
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
    const bool is_full = random_.percent(50);
    const uint64_t most = (in_each_zone - 1) * kShardPages;
    // Otherwise one zone has room for both copies of all pages, and of one more.
    start(2 * in_each_zone, (is_full ? most : most / 2 - 1) - random_.below(kShardPages / 2));
    referee_.table().listen([this](Range range, const Placement& /*before*/, const Placement& after) {
      check_zones(range, after);
    });
    if (is_full) {
      lose_a_zone_beside_an_absentee();
    } else {
      random_.percent(50) ? lose_the_zones_in_turn() : give_up_a_zone();
    }
    await_repair();
    renew_auditor();
    access_all(Operation::read, world_.now() + 20s);
    access_all(Operation::write, world_.now() + 20s);
    referee_.audit();
  }

 private:
  static constexpr Duration kAway = 15s;

  [[nodiscard]] std::vector<Server*> servers_in(std::string_view zone) {
    std::vector<Server*> servers = pool_.running_servers();
    std::erase_if(servers, [&](const Server* server) { return server->profile.zone != zone; });
    return servers;
  }

  void await_repair() {
    await([&] { return unrepaired(pool_, referee_.table()).empty(); }, "some pages have one copy");
  }

  void lose_second_zone() {
    for (Server* server : servers_in("z1")) {
      pool_.stop(*server, Server::State::kCrashed);
      world_.after(random_.up_to(3s), [this, server] { pool_.restart(*server); });
    }
  }

  void lose_a_zone_beside_an_absentee() {
    if (random_.percent(70)) use_the_reserve();
    Server& absent = pool_.servers().front();
    pool_.stop(absent, Server::State::kKilled);
    world_.run_for(random_.up_to(5s));
    lose_second_zone();
    world_.after(random_.up_to(3s), [&] { pool_.revive(absent); });
    world_.run_for(4s);
  }

  /// Returns once the pool has shown that it reads, makes no copy and no region, and says why.
  void wait_for_first_zone(const std::vector<Server*>& absent) {
    Json names = Json::array();
    for (const Server* server : absent) names.push_back(server->name());
    std::sort(names.begin(), names.end());
    await(
        [&] {
          return pool_.admin().ask({{"command", "status"}}).at("zone_bound_servers") == names;
        },
        "status does not name the servers that are awaited");
    access_all(Operation::read, world_.now() + 2s);
    std::optional<Status> made;
    auditor_->post([&] {
      auditor_->call(RegionVerb::kCreate, "r1", 1, [&](const CallResult& result) { made = result.status; });
    });
    await([&] { return made.has_value(); }, "a call to make a region does not end");
    POOL_CHECK(made == Status::unavailable, "a new region does not wait for the second zone");
  }

  void lose_the_zones_in_turn() {
    const std::vector<Server*> absent = servers_in("z0");
    const Time back = world_.now() + kAway;
    for (Server* server : absent) server->computer->paused_until = back;
    wait_for_first_zone(absent);
    world_.run_for(random_.up_to(back - world_.now()));
    lose_second_zone();
    world_.run_for(back - world_.now() + 4s);
    world_.count("sim_zones_lost_in_turn");
  }

  void give_up_a_zone() {
    const std::vector<Server*> absent = servers_in("z0");
    for (Server* server : absent) pool_.stop(*server, Server::State::kCrashed);
    wait_for_first_zone(absent);
    world_.run_for(4s);
    has_consent_ = true;
    if (random_.percent(50)) return give_up_second_zone(pool_);
    for (const Server* server : absent) {
      const Json reply = pool_.admin().ask({{"command", "declare_dead"}, {"server", server->name()}});
      POOL_CHECK(reply.at("ok") == true, "{}", reply.dump());
    }
  }

  // The zone then has no room to stand in for another of its servers.
  void use_the_reserve() {
    const Json reply = pool_.admin().ask({{"command", "drain"}, {"server", "s2"}, {"use_reserve", true}});
    POOL_CHECK(reply.at("ok") == true, "{}", reply.dump());
    await([&] { return table().server_named("s2")->usage.copies == 0; }, "the drain does not end");
  }

  void check_zones(Range range, const Placement& run) const {
    POOL_CHECK(run.condition != Condition::kLost, "P2: one zone took {} with it", describe(range));
    const ShardId second = location_of(run).backup;
    if (has_consent_ || run.primary == kNoShard || second == kNoShard) return;
    POOL_CHECK(table().shard(run.primary).server->zone() != table().shard(second).server->zone(),
               "P2: both copies of {} are in one zone: {}", describe(range), describe(run));
  }

  bool has_consent_ = false;
};

}  // namespace

void run_lost_zone_trial(World& world) { LostZoneTrial(world).run(); }

}  // namespace pagepool::sim
