#include "outage/told_image.h"

#include "checks/aftermath.h"
#include "outage/filled_pool.h"

namespace pagepool::sim {
namespace {

class ToldImageTrial final : private FilledPool {
 public:
  // The checks of shards would object to the image itself, so only what the programs are given is judged.
  explicit ToldImageTrial(World& world)
      : FilledPool(world,
                   {.settings = {.return_wait = world.random().one_of({0s, 3s})},
                    .etcd_latency = world.random().one_of({1ms, 8ms}),
                    .virtual_percent = 100,
                    .shard_capacity_pages = kShardPages},
                   false) {}

  void run() {
    pool_.configure = [this](Server& server, ShardConfig& config) {
      server.is_taped = server.earlier == nullptr;
      config.generation = Generation(server.computer->generation);
      config.machine.was_resumed = std::exchange(was_resumed_, false);
      config.on_errand = [this, &server] {
        world_.after(random_.spread(10us, 20ms), [this, &server] { start_again(server); });
      };
    };
    start(random_.one_of({2U, 3U, 4U}), kShardPages / 2);
    const Placement first = referee_.table().placement(random_.pick(programs_.front().pages()));
    ShardProcess* victim = pool_.shard(first.primary);
    ShardProcess* partner = pool_.shard(first.backup);
    if (random_.percent(50)) std::swap(victim, partner);
    load_ = {.lanes = 2, .longest_pause = random_.one_of({500us, 5000us}), .hot_percent = 40};
    world_.run_for(50ms);
    const uint32_t kind = random_.between(0, 9);
    if (kind == 0) {
      resume_both(*victim, *partner);
    } else if (kind == 1) {
      resume_lone_survivor(*victim, *partner);
    } else {
      resume_beside_a_loss(*victim, *partner);
    }
    await([&] { return unrepaired(pool_, referee_.table()).empty(); }, "some pages have one copy");
    renew_auditor();
    access_all(Operation::read, world_.now() + 20s);
    referee_.audit();
  }

 private:
  void start_again(Server& server) {
    world_.count("sim_server_was_told_of_its_image");
    pool_.stop(server, Server::State::kKilled);
    was_resumed_ = true;
    pool_.revive(server);
  }

  void kill_directories() { std::ranges::for_each(pool_.directories(), &DirectoryProcess::kill); }

  // A new write would hide the loss of an earlier one.
  void go_back(ShardProcess& victim) {
    load_.read_percent = 100;
    victim.resume_running_image(world_.now() + random_.one_of({0ms, 0ms, 30ms, 300ms}), random_.percent(50),
                                random_.percent(50));
  }

  void resume_beside_a_loss(ShardProcess& victim, ShardProcess& partner) {
    // With no leader, no count of heartbeats shows the image up.
    const bool has_leader = random_.percent(50);
    if (!has_leader) kill_directories();
    world_.run_for(random_.between(1, 60'000) * 1us);
    victim.take_running_image();
    world_.run_for(random_.spread(50us, has_leader ? 50ms : 500ms));
    go_back(victim);
    Server* killed = random_.percent(50) ? &server_of(partner) : nullptr;
    if (killed != nullptr) {
      pool_.stop(*killed, Server::State::kKilled);
    } else {
      partner.computer().paused_until = world_.now() + 4s;
    }
    pool_.restart_directories();
    world_.run_for(500ms);
    load_.longest_pause = 30ms;
    world_.run_for(3500ms);
    if (killed != nullptr) pool_.revive(*killed);
    world_.run_for(1s);
  }

  // A machine that is saved and resumed loses nothing, but only an operator can know that.
  void resume_both(ShardProcess& one, ShardProcess& other) {
    load_.longest_pause = 30ms;
    const std::string name = one.server().name();
    const std::string others_name = other.server().name();
    for (ShardProcess* shard : {&one, &other}) {
      shard->take_running_image();
      ++shard->computer().generation;
    }
    world_.run_for(8s);
    POOL_CHECK(!table().merging_by_region().empty(), "P1: two images that may lack one write are served");
    const Json reply = pool_.admin().ask({{"command", "declare_current"}, {"servers", {name, others_name}}});
    POOL_CHECK(reply.at("ok") == true, "the word is refused: {}", reply.dump());
  }

  void resume_lone_survivor(ShardProcess& victim, ShardProcess& partner) {
    load_.longest_pause = 30ms;
    partner.computer().paused_until = world_.now() + 3s;
    world_.run_for(random_.between(1000, 3000) * 1ms);
    victim.take_running_image();
    world_.run_for(3s);
    await([&] { return unrepaired(pool_, referee_.table()).empty(); }, "some pages have one copy");
    renew_auditor();
    access_all(Operation::write, world_.now() + 20s);
    kill_directories();
    go_back(victim);
    world_.run_for(2s);
    pool_.restart_directories();
    world_.run_for(2s);
  }

  Server& server_of(const ShardProcess& shard) {
    return *std::ranges::find(pool_.servers(), &shard.server(), [](const Server& server) { return &server; });
  }

  bool was_resumed_ = false;
};

}  // namespace

void run_told_image_trial(World& world) { ToldImageTrial(world).run(); }

}  // namespace pagepool::sim
