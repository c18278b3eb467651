#include "outage/trial.h"

#include "checks/aftermath.h"
#include "load/program.h"
#include "world/describe.h"

namespace pagepool::sim {
namespace {

constexpr uint64_t kShardPages = 64;
constexpr Duration kLook = 20ms;
/// Longer than the directory waits for servers that fall silent together.
constexpr Duration kOutage = 3500ms;
constexpr Duration kMostWait = 2s;

PoolShape draw_shape(Random& random, Duration return_wait) {
  Settings settings;
  settings.return_wait = return_wait;
  return {
      .settings = settings, .etcd_latency = random.one_of({1ms, 8ms}), .shard_capacity_pages = kShardPages};
}

class OutageTrial final : public Observer {
 public:
  OutageTrial(World& world, Duration return_wait)
      : world_(world),
        random_(world.random()),
        pool_(world, draw_shape(random_, return_wait)),
        referee_(pool_, true) {}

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

  /// The cut is never mended.
  void run_lasting_cut() {
    start(random_.one_of({5U, 7U, 12U, 25U}));
    const std::vector<Server*> pair = choose_absent();
    const Computer& one = *pair[0]->computer;
    const Computer& other = *pair[1]->computer;
    const Computer& leader = pool_.leader()->computer();
    const bool is_one_way = random_.percent(30);
    const auto cut = [&](const Computer& from, const Computer& to) {
      pool_.wire().cut(from, to, world_.now() + 1h);
      if (!is_one_way) pool_.wire().cut(to, from, world_.now() + 1h);
    };
    const uint64_t choice = random_.below(5);
    if (choice == 0) cut(one, other);
    if (choice == 1 || choice == 2) cut(leader, one);
    if (choice == 2) cut(leader, other);
    if (choice == 3) {
      for (const DirectoryProcess* directory : pool_.directories()) cut(directory->computer(), one);
    }
    if (choice == 4) {
      for (const Server* server : pool_.running_servers()) cut(leader, *server->computer);
    }
    world_.run_for(5s);
    // A member that follows no change to the table would hold up every fence, drop and failover.
    const auto follows = [&](const ShardProcess& shard) {
      return shard.id() == kNoShard || referee_.table().is_evicted(shard.id()) ||
             shard.shard().stats().joined;
    };
    await([&] { return std::ranges::all_of(pool_.shards(), follows); }, "a member stays without a leader");
    expect_healing(20s);
    world_.count("sim_lasting_cut_healed");
  }

  /// The crashed server is restarted while its partner is still away.
  void run_pause_and_crash() {
    start(random_.one_of({5U, 12U, 25U}));
    const std::vector<Server*> pair = choose_absent();
    cut_until_ = world_.now() + 5s;
    pair[0]->computer->paused_until = cut_until_;
    world_.run_for(random_.spread(1ms, 1500ms));
    pool_.stop(*pair[1], Server::State::kCrashed);
    world_.run_for(random_.up_to(2s));
    pool_.restart(*pair[1]);
    await_heal();
    expect_healing(20s);
    world_.count("sim_full_pool_healed_after_pause_and_crash");
  }

 private:
  void expect_healing(Duration limit) {
    const auto harm = [&] { return unrepaired(pool_, referee_.table()); };
    POOL_CHECK(world_.run_until([&] { return harm().empty(); }, limit, kLook), "{}", harm());
    access_all(Operation::read, world_.now() + limit);
    access_all(Operation::write, world_.now() + limit);
    referee_.audit();
  }

  [[nodiscard]] const Table& table() const { return referee_.table().table(); }

  void await(const std::function<bool()>& done, std::string_view failure) {
    POOL_CHECK(world_.run_until(done, 20s, kLook), "{}", failure);
  }

  void await_heal() { world_.run_for(std::max<Duration>(cut_until_ - world_.now(), 0s)); }

  /// One server's worth of room must stay free, so 25 servers are 96% full.
  void start(uint32_t servers) {
    for (uint32_t index = 0; index < servers; ++index) pool_.add_server();
    programs_.emplace_back(pool_, referee_, load_, pool_.add_computer("h0"));
    programs_.emplace_back(pool_, referee_, load_, pool_.add_computer("h1"));
    auditor_ = &pool_.add_client(pool_.add_computer("auditor"));
    await([&] { return std::ranges::all_of(programs_, &Program::ready); }, "a client has not joined");
    world_.run_for(1s);
    std::ignore = pool_.admin().ask({{"command", "rebalance"}, {"enabled", false}});

    auditor_->post([this, pages = (servers - 1) * kShardPages / 2] {
      auditor_->call(RegionVerb::kCreate, "r0", pages, [this](const CallResult& result) {
        POOL_CHECK(result.status == Status::ok, "the region is not made: {}", result.message);
        region_ = result.regions.at(0);
      });
    });
    await([&] { return region_.pages > 0; }, "the region is not made");
    access_all(Operation::write, world_.now() + 20s);
    for (Program& program : programs_) program.refresh();
    world_.run_for(200ms);
  }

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

  void access_all(Operation operation, Time deadline) {
    std::deque<PageCall> calls(region_.pages);
    unanswered_ = region_.pages;
    for (uint64_t page = 0; PageCall & call : calls) {
      call.request = {.operation = operation, .region = region_.id, .page = page++};
      if (operation == Operation::read) call.request.into = call.buffer.data();
      if (operation == Operation::write) call.request.from = call.buffer.data();
      auditor_->post([this, &call] { submit(call, referee_.begin(*auditor_, call)); });
    }
    const bool done = world_.run_until([&] { return unanswered_ == 0; }, deadline - world_.now(), kLook);
    POOL_CHECK(done, "{} of {} pages are not served in time", unanswered_, region_.pages);
  }

  void submit(PageCall& call, const PageHistory::Call& began) {
    call.request.timeout = 100ms;
    auditor_->submit(call, [this, &call, began] {
      referee_.finish(*auditor_, began, call);
      if (call.request.status == Status::ok) return void(--unanswered_);
      world_.after(kLook, [this, &call, began] {
        auditor_->post([this, &call, began] {
          submit(call, call.request.in_doubt ? began : referee_.begin(*auditor_, call));
        });
      });
    });
  }

  World& world_;
  Random& random_;
  Pool pool_;
  Referee referee_;
  Load load_{.lanes = 2, .longest_pause = 30ms, .hot_percent = 10};
  std::deque<Program> programs_;
  Client* auditor_ = nullptr;
  Region region_;
  Time cut_until_{};
  uint64_t unanswered_ = 0;
  uint64_t compared_ = 0;
  bool may_copy_all_ = false;
};

}  // namespace

// With a shorter wait, the outage would be long enough for repairs to begin.
void run_outage_trial(World& world) { OutageTrial(world, 1min).run(); }

void run_healing_trial(World& world) {
  const bool cuts = world.random().percent(60);
  OutageTrial trial(world, Settings{}.return_wait);
  cuts ? trial.run_lasting_cut() : trial.run_pause_and_crash();
}

}  // namespace pagepool::sim
