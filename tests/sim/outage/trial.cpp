#include "outage/trial.h"

#include "checks/aftermath.h"
#include "outage/filled_pool.h"
#include "world/describe.h"

namespace pagepool::sim {
namespace {

/// Longer than the directory waits for servers that fall silent together.
constexpr Duration kOutage = 3500ms;
constexpr Duration kMostWait = 2s;

PoolShape draw_shape(Random& random) {
  Settings settings;
  settings.return_wait = 1min;  // Or the outage would be long enough for repairs to begin.
  return {.settings = settings,
          .etcd_latency = random.one_of({1ms, 8ms}),
          .shard_capacity_pages = FilledPool::kShardPages};
}

class OutageTrial final : public Observer, private FilledPool {
 public:
  explicit OutageTrial(World& world) : FilledPool(world, draw_shape(world.random())) {}

  void run() {
    start(random_.percent(4) ? 64 : random_.one_of({5U, 7U, 12U, 25U}));
    pool_.wire().watch(*this);
    const std::vector<Server*> absent = choose_absent();
    Time healed = cut_off(absent, random_.one_of({0ms, 600ms}));
    if (random_.percent(30)) {
      interrupt_merge(healed);
      healed = cut_off(absent, 0ms);
    }
    if (random_.percent(25)) {
      lose(*absent.front());
      healed += 20s;
    }
    await_heal();
    access_all(Operation::read, healed + kMostWait);
    await([&] { return unrepaired(pool_, referee_.table()).empty(); }, "some pages have one copy");
    referee_.audit();
    pool_.wire().unwatch(*this);
  }

 private:
  void await_heal() { world_.run_for(std::max<Duration>(cut_until_ - world_.now(), 0s)); }

  /// Both servers of one page, and others up to just under half of the pool.
  [[nodiscard]] std::vector<Server*> choose_absent() {
    const Placement& run = referee_.table().placement(page_key(region_.id, 0));
    std::vector<Server*> servers = pool_.running_servers();
    const auto holds = [&](const Server* server) { return run.has_copy_on(server->shards.front()->id()); };
    std::stable_partition(servers.begin(), servers.end(), holds);
    if (random_.percent(50)) std::swap(servers[0], servers[1]);
    servers.resize(random_.between(2, static_cast<uint32_t>(servers.size() - 1) / 2));
    return servers;
  }

  /// They go within `going`, and come back together or one after another. Returns when the last will.
  Time cut_off(const std::vector<Server*>& absent, Duration going) {
    const Duration coming = random_.one_of({0ms, 0ms, 500ms});
    cut_until_ = world_.now() + going + kOutage + coming;
    for (const Server* server : absent) {
      world_.after(random_.up_to(going), [this, server, end = cut_until_ - random_.up_to(coming)] {
        for (const Computer* other : computers()) {
          if (other == server->computer) continue;
          pool_.wire().cut(*server->computer, *other, end);
          pool_.wire().cut(*other, *server->computer, end);
        }
      });
    }
    const auto is_merging = [&] { return !table().merging_by_region().empty(); };
    POOL_CHECK(world_.run_until(is_merging, going + kOutage, kLook), "no page has lost both replicas");
    return cut_until_;
  }

  [[nodiscard]] std::vector<const Computer*> computers() {
    std::vector<const Computer*> all{&auditor_->computer()};
    for (const Server* server : pool_.running_servers()) all.push_back(server->computer);
    for (const Program& program : programs_) all.push_back(&program.client().computer());
    for (const DirectoryProcess* directory : pool_.directories()) all.push_back(&directory->computer());
    return all;
  }

  /// Returns when pages have begun to leave a survivor's retained copy.
  void interrupt_merge(Time healed) {
    compared_ = 0;
    const uint64_t enough = random_.between(1, 3);
    if (world_.run_until([&] { return compared_ >= enough; }, healed + kMostWait - world_.now(), 20us))
      world_.count("sim_resume_interrupted");
  }

  void lose(Server& server) {
    may_copy_all_ = true;
    await_heal();
    world_.run_for(random_.spread(1ms, 600ms));
    pool_.stop(server, Server::State::kCrashed);
    const Json command{{"command", "declare_dead"}, {"server", server.name()}};
    while (pool_.admin().ask(command).at("ok") != true) world_.run_for(100ms);
    world_.count("sim_full_pool_lost_a_server");
  }

  void on_sent(Socket& from, const Frame& frame) override {
    if_holds<PagesReceived>(frame, [&](const PagesReceived& receipt) {
      const Placement& run = referee_.table().placement(receipt.range.first);
      const ShardProcess* backup =
          run.lineage.succeeds_survivor(run.incoming) ? pool_.shard(run.incoming) : nullptr;
      if (backup != nullptr && &backup->computer() == from.computer) ++compared_;
    });
    if_holds<Pages>(frame, [&](const Pages& chunk) {
      // Backups are moved aside, to let pages that have none take writes. The pool's free room bounds that.
      if (referee_.table().placement(chunk.range.first).backup != kNoShard) return;
      // A shard that has not heard of its eviction goes on with such a move.
      const ShardProcess& sender = *as_shard(*from.owner);
      const Placement* believed = sender.placement(chunk.range.first);
      if (referee_.table().is_evicted(sender.id()) && believed != nullptr && believed->backup != kNoShard)
        return;
      for (const PageHeader& page : chunk.pages) {
        POOL_CHECK(may_copy_all_ || std::ranges::count(sample_of(region_), page.key) > 0,
                   "page {} is copied, though no program uses it", describe_page(page.key));
      }
    });
  }

  Time cut_until_{};
  uint64_t compared_ = 0;
  bool may_copy_all_ = false;
};

}  // namespace

void run_outage_trial(World& world) { OutageTrial(world).run(); }

}  // namespace pagepool::sim
