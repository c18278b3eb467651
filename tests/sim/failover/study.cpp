#include "failover/study.h"

#include "overload/load.h"
#include "pool/agents.h"

namespace pagepool::sim::failover {
namespace {

constexpr PortOptions kRackPort{1'250'000'000, size_t{4} << 20U};
constexpr double kAccessesForServer = 11'700;
constexpr uint64_t kRegionPagesForServer = 1U << 20U;
/// For the link trials to end, and the pool to be long at rest.
constexpr Duration kAcquaintance = 21s;
constexpr Duration kStallLength = 2s;

class Study {
 public:
  Study(const Story& story, uint64_t seed) : story_(story), world_(seed, false) {}

  Findings run() {
    start_servers();
    std::vector<Client*> clients = open_region();
    overload::Load load(world_, referee_, std::move(clients), choose_pages());
    load.fill();
    load.set({.read_percent = 80,
              .timeout = 100ms,
              .rate = kAccessesForServer * story_.servers,
              .most_open = SIZE_MAX,
              .retries = true});
    world_.run_for(300ms);

    Findings found;
    const uint64_t refused = refusals();
    const Time began = world_.now();
    const Time over = fail(pool_.servers().front());
    time([&] { return table().totals().evictions > 0; }, began, found.evicted);
    time([&] { return found.evicted > 0s && table().damaged_pages() == 0; }, over, found.whole);
    const overload::Served gap = load.measure(story_.fault == Fault::kKill ? 100ms : 500ms);
    found.longest = gap.longest;
    found.failed = gap.failed;
    found.refusals = refusals() - refused;
    if (over > world_.now()) world_.run_for(over - world_.now());
    while (found.whole == 0s) {
      POOL_CHECK(world_.now() < began + 1min, "a minute passes before every page has two copies");
      const overload::Served served = load.measure(100ms);
      found.longest = std::max(found.longest, served.longest);
      found.p99_in_repair = std::max(found.p99_in_repair, served.p99);
    }
    found.p99_settled = load.measure(100ms).p99;
    if (const auto asked = world_.tally().find("host_asked_directory"); asked != world_.tally().end())
      found.inquiries = asked->second;
    POOL_CHECK(table().totals().evictions == 1, "a healthy server is evicted");
    return found;
  }

 private:
  [[nodiscard]] const Table& table() const { return referee_.table().table(); }

  void start_servers() {
    for (uint32_t index = 0; index < story_.servers; ++index) {
      Computer& computer = *pool_.add_server().computer;
      computer.in = computer.out = Port(kRackPort);
      world_.run_for(world_.random().up_to(pool_.settings().heartbeat));
    }
    world_.run_for(kAcquaintance);
    POOL_CHECK(pool_.admin().ask({{"command", "rebalance"}, {"enabled", false}}).at("ok") == true,
               "the rebalancer stays on");
  }

  std::vector<Client*> open_region() {
    std::vector<Client*> clients;
    for (uint32_t index = 0; index < story_.machines; ++index) {
      Computer& computer = pool_.add_computer(fmt::format("h{}", index));
      if (story_.guests > 0) agents_.start(computer);
      for (uint32_t count = 0; count < std::max(story_.guests, 1U); ++count) {
        Client& client = *clients.emplace_back(&pool_.add_client(computer));
        bool opened = false;
        client.post([&] {
          client.call(clients.size() == 1 ? RegionVerb::kCreate : RegionVerb::kOpen, "r",
                      story_.servers * kRegionPagesForServer,
                      [&](const CallResult& result) { opened = result.status == Status::ok; });
        });
        POOL_CHECK(world_.run_until([&] { return opened; }, 1min, 1ms), "the region does not open");
      }
    }
    return clients;
  }

  [[nodiscard]] std::vector<PageKey> choose_pages() const {
    const uint64_t written = story_.copies * story_.servers / (2 * table().runs().size());
    std::vector<PageKey> pages;
    table().runs().for_each(kEverything, [&](Range range, const Placement& /*run*/) {
      for (uint64_t page = 0; page < written; ++page) pages.push_back(range.first + page);
    });
    return pages;
  }

  /// Returns when the repair can begin.
  Time fail(Server& victim) {
    if (story_.fault == Fault::kStall) return victim.computer->paused_until = world_.now() + kStallLength;
    if (story_.fault == Fault::kStop) victim.computer->paused_until = world_.now() + 1h;
    if (story_.fault == Fault::kKill) pool_.stop(victim, Server::State::kCrashed);
    return world_.now();
  }

  void time(const std::function<bool()>& has_happened, Time from, Duration& taken) {
    if (has_happened()) {
      taken = world_.now() - from;
    } else {
      world_.after(500us, [=, this, &taken] { time(has_happened, from, taken); });
    }
  }

  uint64_t refusals() {
    uint64_t count = 0;
    for (const Server& server : pool_.servers() | std::views::drop(1))
      count += server.shards.front()->shard().stats().counters.refusals;
    return count;
  }

  Story story_;
  World world_;
  Pool pool_{world_,
             {.settings = {.heartbeat = story_.silence / 4, .silence = story_.silence},
              .wire = {.latency = 25us, .batching_percent = 0},
              .etcd_latency = 3ms,
              .shard_capacity_pages = 4 * kRegionPagesForServer,
              .link_trials = true,
              .shard_work = {.for_frame = 10us, .for_page = 4us}}};
  Referee referee_{pool_, false};
  Agents agents_{pool_};
};

}  // namespace

Findings study(const Story& story, uint64_t seed) { return Study(story, seed).run(); }

std::string broken_promises(const Story& story, const Findings& found) {
  // The accesses that pile up during the silence take up to three quarters as long again.
  const Duration after_stop = story.silence <= 100ms ? 150ms : story.silence * 7 / 4;
  if (found.longest > (story.fault == Fault::kKill ? 50ms : after_stop)) return "an access waits long";
  if (story.fault == Fault::kKill && found.failed > 0) return "a kill fails calls";
  if (found.inquiries > story.machines / 10) return "clients crowd to the directory";
  return {};
}

}  // namespace pagepool::sim::failover
