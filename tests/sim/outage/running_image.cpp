#include "outage/running_image.h"

#include "checks/aftermath.h"
#include "outage/filled_pool.h"

namespace pagepool::sim {
namespace {

class RunningImageTrial final : private FilledPool {
 public:
  // The checks of shards would object to the image itself, so only what the programs are given is judged.
  explicit RunningImageTrial(World& world)
      : FilledPool(world,
                   {.settings = {.return_wait = world.random().one_of({0s, 3s})},
                    .etcd_latency = world.random().one_of({1ms, 8ms}),
                    .virtual_percent = 100,
                    .shard_capacity_pages = kShardPages},
                   false) {}

  void run() {
    pool_.configure = [](Server& server, ShardConfig& /*config*/) { server.is_taped = true; };
    start(random_.one_of({3U, 4U, 6U}), kShardPages / 2);
    const Placement first = referee_.table().placement(random_.pick(programs_.front().pages()));
    ShardProcess& victim = *pool_.shard(random_.percent(50) ? first.primary : first.backup);
    const ShardId id = victim.id();
    const bool has_leader = random_.percent(50);
    if (!has_leader) std::ranges::for_each(pool_.directories(), &DirectoryProcess::kill);

    victim.take_running_image();
    world_.run_for(random_.one_of({0, 2, 40}) * pool_.settings().heartbeat);
    access_all(Operation::write, world_.now() + 20s);
    world_.run_for(random_.between(3, 10) * pool_.settings().heartbeat);
    const Time resumes = world_.now() + random_.one_of({0ms, 30ms, 3000ms});
    // Only the leader can tell an image that hears no peer.
    const bool peers_are_away = has_leader && random_.percent(50);
    for (const Server* server : pool_.running_servers()) {
      if (peers_are_away && server != &victim.server()) server->computer->paused_until = resumes + 12s;
    }
    victim.resume_running_image(resumes, !peers_are_away && random_.percent(30), random_.percent(50));
    world_.run_for(resumes - world_.now() + (peers_are_away ? 13s : 2s));

    pool_.restart_directories();
    await([&] { return victim.id() > id; }, "P1: an old image stays a member");
    await([&] { return unrepaired(pool_, referee_.table()).empty(); }, "some pages have one copy");
    renew_auditor();
    access_all(Operation::read, world_.now() + 20s);
    referee_.audit();
  }
};

}  // namespace

void run_running_image_trial(World& world) { RunningImageTrial(world).run(); }

}  // namespace pagepool::sim
