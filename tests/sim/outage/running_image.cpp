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
    random_.percent(70) ? resume_young_image(victim) : resume_old_image(victim);
    renew_auditor();
    access_all(Operation::read, world_.now() + 20s);
    referee_.audit();
  }

 private:
  // It may have missed nothing, and so need not leave.
  void resume_young_image(ShardProcess& victim) {
    load_ = {.lanes = 2, .longest_pause = random_.one_of({500us, 5000us}), .hot_percent = 40};
    world_.run_for(50ms);
    const bool moves = random_.percent(50);
    if (moves) {
      pool_.admin().call({{"command", "drain"}, {"server", any_server().name()}});
    } else if (random_.percent(50)) {
      std::ranges::for_each(pool_.directories(), &DirectoryProcess::kill);
    }
    world_.run_for(random_.between(1, 60'000) * 1us);
    victim.take_running_image();
    world_.run_for(random_.spread(50us, 50ms));
    // A new write would hide the loss of an earlier one.
    if (random_.percent(50)) load_.read_percent = 100;
    const Time resumes = world_.now() + random_.one_of({0ms, 0ms, 30ms, 300ms});
    victim.resume_running_image(resumes, random_.percent(50), random_.percent(50));
    world_.run_for(resumes - world_.now() + 100ms);
    load_.longest_pause = 30ms;
    world_.run_for(6s);

    pool_.restart_directories();
    await_repair();
    // What a backup has lost shows only once it takes over.
    any_server().computer->paused_until = world_.now() + 2s;
    world_.run_for(3s);
    await_repair();
  }

  void resume_old_image(ShardProcess& victim) {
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
    await_repair();
  }

  const Server& any_server() {
    const std::vector<Server*> servers = pool_.running_servers();
    return *random_.pick(servers);
  }

  void await_repair() {
    await([&] { return unrepaired(pool_, referee_.table()).empty(); }, "some pages have one copy");
  }
};

}  // namespace

void run_running_image_trial(World& world) { RunningImageTrial(world).run(); }

}  // namespace pagepool::sim
