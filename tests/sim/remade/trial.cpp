#include "remade/trial.h"

#include <set>

#include "base/check.h"
#include "plan.h"
#include "remade/tenant.h"

namespace pagepool::sim {
namespace {

constexpr Duration kPatience = 60s;

/// How much of the old history etcd has when the pool starts again.
enum class Kept : uint8_t { kNothing, kFirstTerm, kMembers };

PoolShape draw_shape(Random& random) {
  PoolShape shape = draw_plan(random).shape;
  shape.settings.host_retirement = 1h;  // So that only the end of its pool can end a client.
  return shape;
}

class RemadeTrial final : private Observer {
 public:
  explicit RemadeTrial(World& world)
      : world_(world),
        random_(world.random()),
        pool_(world, draw_shape(random_)),
        kept_(random_.one_of({Kept::kNothing, Kept::kNothing, Kept::kFirstTerm, Kept::kMembers})) {}

  void run() {
    const MemoryStore contents = run_old_pool();
    pool_.wire().watch(*this);
    discard(contents);
    run_new_pool();
    end_survivors();
    await("an old host has not been told why it cannot go on", [&] {
      const char* cause = kept_ == Kept::kNothing ? "made again" : "restored";
      return std::ranges::all_of(
          old_, [&](const Tenant& old) { return old.cause_of_end().find(cause) != std::string::npos; });
    });
    world_.count(kept_ == Kept::kNothing ? "sim_pool_made_again" : "sim_pool_restored_with_new_servers");
  }

 private:
  void await(std::string_view failure, const std::function<bool()>& done) {
    const auto tended = [&] {
      pool_.restart_directories();
      return done();
    };
    POOL_CHECK(world_.run_until(tended, kPatience, 100ms), "after a minute, {}", failure);
  }

  void add_servers(uint32_t count) {
    for (; count > 0; --count) pool_.add_server();
    await("a shard has not joined", [&] {
      return std::ranges::none_of(
          pool_.shards(), [](const ShardProcess& shard) { return shard.alive() && shard.id() == kNoShard; });
    });
  }

  void add_tenants(std::deque<Tenant>& tenants) {
    for (uint32_t count = random_.between(1, 3); count > 0; --count)
      tenants.emplace_back(pool_, ++signatures_);
  }

  void settle_in(std::deque<Tenant>& tenants) {
    for (size_t index = 0; index < tenants.size(); ++index)
      tenants[index].create_region(fmt::format("r{}", index));
    await("a host is not served", [&] { return std::ranges::all_of(tenants, &Tenant::has_written); });
  }

  /// Returns what etcd will hold afterwards. Every old client and server knows more than that.
  MemoryStore run_old_pool() {
    MemoryStore contents;
    await("no directory leads", [&] { return pool_.leader() != nullptr; });
    if (kept_ == Kept::kFirstTerm) contents = pool_.etcd().contents();
    add_servers(random_.between(2, 4));
    add_tenants(old_);
    await("a host has not joined", [&] { return old_.back().client().id() != 0; });
    if (kept_ == Kept::kMembers) contents = pool_.etcd().contents();
    add_servers(random_.between(0, 1));
    if (random_.percent(50)) add_tenants(old_);  // A restored etcd hands out their ids again.
    settle_in(old_);
    world_.run_for(2 * pool_.settings().heartbeat);
    for (Tenant& tenant : old_) old_actors_.insert(&tenant.client());
    for (const ShardProcess& shard : pool_.shards()) old_actors_.insert(&shard);
    for (const DirectoryProcess* directory : pool_.directories()) old_actors_.insert(directory);
    return contents;
  }

  void discard(const MemoryStore& contents) {
    world_.trace("== etcd is {}", kept_ == Kept::kNothing ? "wiped" : "restored from an old copy");
    pool_.etcd().contents() = contents;
    for (DirectoryProcess* directory : pool_.directories()) {
      if (random_.percent(70)) directory->kill();
    }
    for (Tenant& tenant : old_) {
      if (random_.percent(30)) tenant.client().stall(world_.now() + random_.up_to(8s));
    }
    for (Server* server : pool_.running_servers()) {
      if (random_.percent(40)) {
        survivors_.push_back(server);
      } else {
        replace(*server);
      }
    }
    // A directory halts if an old server tells it what etcd has lost, so only one that is cut off can survive
    // beside a restored pool. Beside an empty one it need only come second.
    const Time until = world_.now() + (kept_ == Kept::kNothing ? random_.up_to(4s) : 10 * kPatience);
    for (const Server* server : survivors_) {
      for (const DirectoryProcess* directory : pool_.directories())
        pool_.wire().cut(*server->computer, directory->computer(), until);
    }
  }

  void replace(Server& server) {
    pool_.stop(server, Server::State::kCrashed);
    pool_.restart(server);
  }

  void run_new_pool() {
    add_servers(static_cast<uint32_t>(std::min<size_t>(survivors_.size(), 2)));
    // A restored pool makes no region while it has only one of its zones.
    std::set<std::string> zones;
    for (const Server* server : pool_.running_servers()) {
      if (std::ranges::count(survivors_, server) == 0) zones.insert(server->profile.zone);
    }
    if (zones.size() == 1) add_servers(1);
    add_tenants(new_);
    for (Tenant& tenant : new_) tenant.keep(old_.front().region().value_or(Region{}));
    settle_in(new_);
    const DirectoryProcess* leader = pool_.leader();
    world_.run_for(random_.up_to(5s));
    POOL_CHECK(leader == nullptr || leader->alive(),
               "an old server halts a pool that has servers of its own");
  }

  void end_survivors() {
    for (Server* server : survivors_) pool_.stop(*server, Server::State::kCrashed);
  }

  /// The pages show a mix only when ids happen to collide. To take a stranger in is already the fault.
  void on_sent(Socket& from, const Frame& frame) override {
    const Actor& sender = *from.owner;
    const bool accepts =
        frame.type == ClientWelcome::kType || frame.type == Pong::kType || frame.type == Enrolled::kType;
    if (!accepts) return;
    const Actor& receiver = *from.peer->owner;
    POOL_CHECK(old_actors_.contains(&sender) == old_actors_.contains(&receiver),
               "{} takes in {} of another history", sender.name(), receiver.name());
  }

  World& world_;
  Random& random_;
  Pool pool_;
  Kept kept_;
  std::deque<Tenant> old_;
  std::deque<Tenant> new_;
  uint64_t signatures_ = 0;
  std::set<const Actor*> old_actors_;  ///< Never iterated.
  std::vector<Server*> survivors_;
};

}  // namespace

void run_remade_trial(World& world) { RemadeTrial(world).run(); }

}  // namespace pagepool::sim
