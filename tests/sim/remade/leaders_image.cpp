#include "remade/leaders_image.h"

#include "base/check.h"
#include "directory/table/table.h"
#include "remade/tenant.h"
#include "world/describe.h"

namespace pagepool::sim {
namespace {

PoolShape draw_image_shape(Random& random) {
  return {.settings = {.host_retirement = 1h},
          .etcd_latency = random.one_of({1ms, 8ms}),
          .most_shards = random.between(1, 2),
          .tapes_directories = true};
}

class LeadersImageTrial final : private Observer {
 public:
  explicit LeadersImageTrial(World& world)
      : world_(world), random_(world.random()), pool_(world, draw_image_shape(random_)) {}

  void run() {
    pool_.wire().watch(*this);
    for (DirectoryProcess* standby : std::span(pool_.directories()).subspan(1)) standby->kill();
    for (uint32_t count = random_.between(3, 4); count > 0; --count) pool_.add_server();
    Tenant& idle = add_tenant();
    world_.run_for(2s);
    settle_in();
    await("etcd is never idle", [&] { return !directory().awaits_etcd(); });
    directory().take_running_image();

    for (uint32_t count = random_.between(1, 3); count > 0; --count) settle_in();
    if (random_.percent(50)) std::ignore = pool_.admin().ask({{"command", "drain"}, {"server", "s0"}});
    world_.run_for(random_.spread(1ms, 1s));
    const Time heard_again = world_.now() + random_.one_of({0ms, 30ms, 300ms, 3000ms});
    go_back(heard_again);

    // New servers vouch for anything.
    for (uint32_t count = random_.one_of({0U, 2U}); count > 0; --count) pool_.add_server();
    idle.create_region("idle");
    for (uint32_t count = random_.one_of({0U, 150U}); count > 0; --count) {
      pool_.admin().call({{"command", "rebalance"}, {"enabled", count % 2 == 0}},
                         [](const Json& /*reply*/) {});
    }
    for (uint32_t count = random_.one_of({1U, 3U, 40U}); count > 0; --count)
      add_tenant().create_region(fmt::format("late{}", count));
    world_.run_for(heard_again - world_.now());
    await("the directory does not halt", [&] { return !directory().alive(); });
    world_.run_for(1s);
    world_.count("sim_leaders_image_halted");
  }

 private:
  DirectoryProcess& directory() { return *pool_.directories().front(); }

  void await(std::string_view failure, const std::function<bool()>& done) {
    POOL_CHECK(world_.run_until(done, 60s, 500us), "after a minute, {}", failure);
  }

  Tenant& add_tenant() { return tenants_.emplace_back(pool_, tenants_.size() + 1); }

  void settle_in() {
    Tenant& tenant = add_tenant();
    tenant.create_region(fmt::format("r{}", tenants_.size()));
    await("a host is not served", [&] { return tenant.has_written(); });
  }

  void go_back(Time heard_again) {
    const bool is_one_way = random_.percent(50);
    for (const Server* server : pool_.running_servers()) {
      pool_.wire().cut(*server->computer, directory().computer(), heard_again);
      if (!is_one_way) pool_.wire().cut(directory().computer(), *server->computer, heard_again);
    }
    lost_ = directory().directory().table().position();
    for (const ShardProcess& shard : pool_.shards()) knowing_.push_back(&shard);
    directory().resume_running_image(random_.percent(50), random_.percent(50));
  }

  // The pages show a mix only by luck. To take two clients for one is already the fault.
  void on_sent(Socket& from, const Frame& frame) override {
    if (frame.type != ClientWelcome::kType) return;
    const Actor* client = from.peer->owner;
    const ClientId id = claims_.at(from.id);
    POOL_CHECK(clients_.try_emplace({from.owner->name(), id}, client).first->second == client,
               "{} takes {} for another client {}", from.owner->name(), client->name(), raw(id));
  }

  void on_delivered(Socket& to, const Frame& frame) override {
    if_holds<ClientHello>(frame, [&](const ClientHello& hello) { claims_[to.id] = hello.client; });
  }

  void on_step(Actor& actor) override {
    for (const ShardProcess* shard : knowing_) {
      if (shard != &actor) continue;
      POOL_CHECK(shard->shard().stats().seen.position.index <= lost_.index + 1, "{} follows two histories",
                 shard->name());
    }
  }

  World& world_;
  Random& random_;
  Pool pool_;
  std::deque<Tenant> tenants_;
  Position lost_;  ///< How far the history that was lost had got, but for its last mark.
  std::vector<const ShardProcess*> knowing_;
  std::map<LinkId, ClientId> claims_;
  std::map<std::pair<std::string, ClientId>, const Actor*> clients_;
};

}  // namespace

void run_leaders_image_trial(World& world) { LeadersImageTrial(world).run(); }

}  // namespace pagepool::sim
