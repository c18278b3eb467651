#include "outage/old_image.h"

#include "checks/aftermath.h"
#include "outage/filled_pool.h"

namespace pagepool::sim {
namespace {

class OldImageTrial final : private FilledPool {
 public:
  explicit OldImageTrial(World& world)
      : FilledPool(world, {.settings = {.return_wait = world.random().one_of({0s, 3s})},
                           .etcd_latency = world.random().one_of({1ms, 8ms}),
                           .virtual_percent = world.random().one_of({50U, 100U}),
                           .shard_capacity_pages = kShardPages}) {}

  void run() {
    // Where bare metal is declared, no hypervisor hides.
    pool_.configure = [this](Server& /*server*/, ShardConfig& config) {
      config.machine.may_be_virtual = pool_.settings().bare_metal || random_.percent(50);
    };
    start(random_.one_of({3U, 4U, 6U}), kShardPages / 2);
    key_ = random_.pick(programs_.front().pages());
    const Placement first = referee_.table().placement(key_);
    std::array pair{&server_of(first.primary), &server_of(first.backup)};
    if (random_.percent(50)) std::swap(pair[0], pair[1]);
    const auto [restored, partner] = pair;
    const bool is_partner_lost = random_.percent(40);

    for (DirectoryProcess* directory : pool_.directories()) directory->kill();
    std::ranges::for_each(restored->shards, &ShardProcess::copy_memory);
    access_all(Operation::write, world_.now() + 20s);
    std::ranges::for_each(restored->shards, &ShardProcess::go_back_to_image);
    const std::vector<Server*> servers = pool_.running_servers();
    for (Server* server : servers) {
      const bool loses_writes = server == restored || (server == partner && is_partner_lost);
      pool_.stop(*server, loses_writes ? Server::State::kCrashed : Server::State::kKilled);
    }
    pool_.restart_directories();
    for (Server* server : servers) {
      if (server != restored && server != partner) pool_.revive(*server);
    }
    // If it is back before its partner is evicted, it is the former replica of all their runs.
    world_.run_for(random_.one_of({0s, 8s, 8s}));
    pool_.start(restored->profile, *restored->computer, restored);
    await([&] { return is_doubted(*restored); }, "status does not name the server that is doubted");
    expect_no_service();

    if (is_partner_lost) {
      const Json command{{"command", "declare_dead"}, {"server", partner->name()}};
      await([&] { return pool_.admin().ask(command).at("ok") == true; }, "it cannot be declared dead");
      expect_no_service();
      POOL_CHECK(is_doubted(*restored), "status does not name the server whose copy is the last");
      return;
    }
    pool_.revive(*partner);
    await([&] { return unrepaired(pool_, referee_.table()).empty(); }, "some pages have one copy");
    renew_auditor();
    access_all(Operation::read, world_.now() + 20s);
    referee_.audit();
  }

 private:
  [[nodiscard]] Server& server_of(ShardId shard) {
    return *std::ranges::find(pool_.servers(), table().shard(shard).server->name(), &Server::name);
  }

  [[nodiscard]] bool is_doubted(const Server& server) {
    return std::ranges::count(pool_.admin().ask({{"command", "status"}}).at("doubted_servers"),
                              Json(server.name())) > 0;
  }

  // The referee judges whatever the programs are given meanwhile.
  void expect_no_service() {
    world_.run_for(pool_.settings().return_wait + 2s);
    POOL_CHECK(referee_.table().placement(key_).awaits_sources(), "P1: an old image is merged alone");
  }

  PageKey key_ = 0;
};

}  // namespace

void run_old_image_trial(World& world) { OldImageTrial(world).run(); }

}  // namespace pagepool::sim
