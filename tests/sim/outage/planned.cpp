#include "outage/planned.h"

#include "checks/aftermath.h"
#include "outage/filled_pool.h"
#include "pool/errands.h"
#include "world/describe.h"

namespace pagepool::sim {
namespace {

class PlannedOutageTrial final : public Observer, private FilledPool {
 public:
  // A restart must not depend on `return_wait`.
  explicit PlannedOutageTrial(World& world)
      : FilledPool(world, {.settings = {.return_wait = world.random().one_of({0s, 3s})},
                           .etcd_latency = world.random().one_of({1ms, 8ms}),
                           .virtual_percent = world.random().one_of({0U, 100U}),
                           .shard_capacity_pages = kShardPages}) {}

  void run() {
    start(random_.one_of({4U, 5U, 7U, 12U, 25U}));
    pool_.wire().watch(*this);
    random_.percent(60) ? restart_some() : cut_power();
    await([&] { return unrepaired(pool_, referee_.table()).empty(); }, "some pages have one copy");
    renew_auditor();
    access_all(Operation::read, world_.now() + 20s);
    referee_.audit();
    pool_.wire().unwatch(*this);
  }

 private:
  [[nodiscard]] Json status() { return pool_.admin().ask({{"command", "status"}}); }

  [[nodiscard]] std::map<PageKey, std::string> primaries() const {
    std::map<PageKey, std::string> names;
    table().runs().for_each(kEverything, [&](Range range, const Placement& run) {
      for (PageKey key = range.first; key < range.end; ++key)
        names[key] = table().shard(run.primary).server->name();
    });
    return names;
  }

  void restart_some() {
    const auto before = primaries();
    const Json names{"s0", "s1", "s2"};
    const Json reply = pool_.admin().ask({{"command", "restart"}, {"servers", names}, {"patience_ms", 6000}});
    POOL_CHECK(reply.at("ok") == true, "{}", reply.dump());
    const uint64_t mishap = random_.below(100);
    is_restarting_undisturbed_ = mishap >= 65;
    world_.run_for(random_.up_to(1500ms));
    if (mishap < 50) {
      lose_a_machine();
    } else if (mishap < 65 && pool_.leader() != nullptr) {
      pool_.leader()->kill();
      pool_.restart_directories();
    }
    const auto is_to_restart = [](const auto& listed) { return listed.second.is_to_restart(); };
    await([&] { return std::ranges::none_of(table().servers(), is_to_restart); }, "the restart does not end");
    is_restarting_undisturbed_ = false;
    if (mishap < 50) return;
    POOL_CHECK(status().at("restart").value("restarted", Json()).size() == names.size(), "the restart fails");
    POOL_CHECK(primaries() == before, "a server does not get its primaries back");
  }

  // The pool then has no room for another server to leave.
  void lose_a_machine() {
    may_copy_all_ = true;
    const std::vector<Server*> servers = pool_.running_servers();
    Server& lost = *random_.pick(servers);
    lost.computer->off_until = kEndOfTime;
    pool_.stop(lost, Server::State::kCrashed);
    world_.count("sim_machine_lost_in_a_restart");
    world_.run_for(3s);
    const Json command{{"command", "declare_dead"}, {"server", lost.name()}};
    while (pool_.admin().ask(command).at("ok") != true) world_.run_for(100ms);
    std::ignore = pool_.admin().ask({{"command", "restart"}, {"cancel", true}});
  }

  void cut_power() {
    has_stopped_ = true;
    POOL_CHECK(pool_.admin().ask({{"command", "stop"}}).at("ok") == true, "the stop is refused");
    await([&] { return Errands::are_parked(status()); }, "some server does not park");
    for (DirectoryProcess* directory : pool_.directories()) directory->kill();
    world_.after(random_.up_to(2s), [this] { pool_.restart_directories(); });
    const std::vector<Server*> servers = pool_.running_servers();
    const Server* unlucky = random_.percent(50) ? random_.pick(servers) : nullptr;
    may_copy_all_ = unlucky != nullptr || pool_.settings().return_wait == 0s;
    for (Server* server : servers) {
      errands_.cycle_power(*server, random_.spread(10ms, 6s),
                           server == unlucky ? Errands::Disk::kMissing : Errands::Disk::kSound);
    }
    world_.run_for(6s);
  }

  void on_sent(Socket& /*from*/, const Frame& frame) override {
    if_holds<View>(frame, [&](const View& view) {
      for (const Run& run : view.runs) {
        POOL_CHECK(!is_restarting_undisturbed_ || run.placement.phase() != Phase::kAlone,
                   "{} takes no writes during a restart", describe(run.range));
      }
    });
    if_holds<Pages>(frame, [&](const Pages& chunk) {
      // As after any outage, backups are moved aside for merges whose second server has yet to join.
      if (has_stopped_ && referee_.table().placement(chunk.range.first).has_two_copies()) return;
      for (const PageHeader& page : chunk.pages) {
        POOL_CHECK(may_copy_all_ || std::ranges::count(sample_of(region_), page.key) > 0,
                   "page {} is copied, though no program uses it", describe_page(page.key));
      }
    });
  }

  Errands errands_{pool_};
  bool may_copy_all_ = false;
  bool has_stopped_ = false;
  bool is_restarting_undisturbed_ = false;
};

}  // namespace

void run_planned_outage_trial(World& world) { PlannedOutageTrial(world).run(); }

}  // namespace pagepool::sim
