// A server is slowed to some 3,000 pages a second, so that ten times the peak can be simulated. Timeouts and
// the product's own times are not scaled.
#include "overload/study.h"

#include "pool/agents.h"

namespace pagepool::sim::overload {
namespace {

constexpr PortOptions kPort{100'000'000, 250'000};  // 20 ms of queue.
/// A real port carries 8,000 both ways together, of which nearly half are acknowledgements.
constexpr PortOptions kPacketPort{.packets_per_second = 2200, .queue_packets = 275};
constexpr PortOptions kSlowPacketPort{.packets_per_second = 1375, .queue_packets = 275};
/// A read through the backup enters two ports, and a write three. Half of each is left for upkeep and waste.
constexpr double kAccessesForPacket = 0.5 / 2.2;
constexpr uint32_t kShardsBehindPacketPort = 8;
constexpr Work kWork{.for_frame = 5us, .for_page = 300us};
/// For a failover, where it matters that hundreds of accesses are under way.
constexpr Work kQuickerWork{.for_frame = 5us, .for_page = 30us};
/// As on a real shard, a copy is far cheaper than an access.
constexpr Work kWorkInRepair{.for_frame = 25us, .for_page = 5us};
constexpr uint64_t kUsedPagesInRepair = 65'536;
constexpr double kPagesPerSecond = 3000;
constexpr uint64_t kPagesForServer = 1U << 20U;
constexpr uint64_t kUsedPagesForServer = 512;
constexpr double kLightLoad = 0.25;

Work work_of(const Story& story) {
  if (story.limit != Limit::kShard) return {};
  if (story.repairs_long) return kWorkInRepair;
  return story.fault == Fault::kNone ? kWork : kQuickerWork;
}

class Study {
 public:
  Study(const Story& story, uint64_t seed) : story_(story), world_(seed, false) {}

  Findings run() {
    start_servers();
    std::vector<Client*> clients = open_region();
    Load load(world_, referee_, std::move(clients), choose_pages());
    load.fill();

    Findings found;
    if (story_.limit == Limit::kPackets) return run_short_of_packets(load);
    const double busy = story_.one_page ? 1 : story_.servers;
    const double open = busy * (32 + kPagesPerSecond * seconds(story_.round_trip + 2 * story_.jitter));
    load.set({.read_percent = story_.read_percent, .most_open = static_cast<size_t>(open)});
    world_.run_for(300ms);
    found.peak = load.measure(500ms).rate;

    // What patient programs have begun must still be served after the load has fallen.
    const double most_open = found.peak * (story_.timeout < 1s ? 0.6 : 0.25);
    const Load::Demand heavy{story_.read_percent, story_.timeout, story_.load * found.peak,
                             static_cast<size_t>(most_open),
                             story_.pauses > 0s || story_.fault != Fault::kNone};
    if (story_.fault != Fault::kNone) {
      fail_over(load, heavy, found);
    } else if (story_.pauses > 0s) {
      compare_timeouts(load, heavy, found);
    } else {
      overload(load, heavy, found);
    }
    found.evictions = table().totals().evictions;
    return found;
  }

 private:
  [[nodiscard]] const Table& table() const { return referee_.table().table(); }

  void await(std::string_view what, const std::function<bool()>& done) {
    POOL_CHECK(world_.run_until(done, 60s, 1ms), "a minute passes before {}", what);
  }

  /// A closed loop would overflow such ports before it had found their peak, so that is reckoned.
  Findings run_short_of_packets(Load& load) {
    constexpr Duration kIdle = 3s;
    world_.run_for(1s);
    for (uint32_t index = 0; Server & server : pool_.servers())
      server.computer->in = server.computer->out =
          Port(index++ < story_.slow_ports ? kSlowPacketPort : kPacketPort);
    world_.run_for(kIdle);
    const uint64_t packets = pool_.servers().back().computer->in.take_record().packets;
    Findings found{.peak = kAccessesForPacket * story_.servers * kPacketPort.packets_per_second,
                   .upkeep = seconds(kPacketPort.time_for_packets(packets)) / seconds(kIdle)};
    const Load::Demand heavy{story_.read_percent,
                             story_.timeout,
                             story_.load * found.peak,
                             static_cast<size_t>(found.peak),
                             true,
                             1s};
    Load::Demand light = heavy;
    light.rate = kLightLoad * found.peak;
    load.set(light);
    found.before = load.measure(1s);
    load.set(heavy);
    found.onset = load.measure(2s);
    found.during = load.measure(4s);
    load.set(light);
    world_.run_for(5s);
    found.after = load.measure(1s);
    found.evictions = table().totals().evictions;
    return found;
  }

  void overload(Load& load, const Load::Demand& heavy, Findings& found) {
    Load::Demand light = heavy;
    light.rate = kLightLoad * found.peak;
    load.set(light);
    world_.run_for(200ms);
    found.before = load.measure(300ms);
    load.set(heavy);
    found.onset = load.measure(story_.one_page ? 2s : 500ms);
    found.during = load.measure(story_.one_page ? 3s : 1s);
    load.set(light);
    world_.run_for(1s);
    found.after = load.measure(300ms);
  }

  void fail_over(Load& load, const Load::Demand& demand, Findings& found) {
    load.set(demand);
    world_.run_for(200ms);
    found.before = load.measure(300ms);
    Server& victim = pool_.servers().front();
    if (story_.fault == Fault::kCrash) pool_.stop(victim, Server::State::kCrashed);
    if (story_.fault == Fault::kStop) victim.computer->paused_until = world_.now() + 1h;
    found.onset = load.measure(500ms);
    found.during = load.measure(500ms);
    found.after = load.measure(300ms);
  }

  /// Both timeouts meet the very same pauses.
  void compare_timeouts(Load& load, Load::Demand demand, Findings& found) {
    constexpr Duration kSpan = 4s;
    const uint64_t seed = world_.random().next();
    for (Served* served : {&found.before, &found.during}) {
      Random random(seed);
      for (Computer* computer : computers_) plan_pauses(*computer, random, kSpan);
      demand.timeout = served == &found.before ? kSpan : story_.timeout;
      load.set(demand);
      *served = load.measure(kSpan + 500ms);
    }
  }

  Server& add_server(uint32_t index) {
    if (story_.limit != Limit::kPackets) return pool_.add_server();
    const std::string name = fmt::format("s{}", index);
    return pool_.start(
        {.server = name, .zone = name, .shards = kShardsBehindPacketPort, .capacity_pages = kPagesForServer},
        pool_.add_computer(name));
  }

  void start_servers() {
    for (uint32_t index = 0; index < story_.servers; ++index) {
      Computer& computer = *computers_.emplace_back(add_server(index).computer);
      if (story_.limit == Limit::kLink) computer.in = computer.out = Port(kPort);
      computer.slowness = story_.jitter;
      if (story_.jitter > 0s) computer.slow_until = kEndOfTime;
    }
    await("the servers join",
          [&] { return std::ranges::count(pool_.shards(), kNoShard, &ShardProcess::id) == 0; });
    world_.run_for(2 * pool_.settings().heartbeat);
    POOL_CHECK(pool_.admin().ask({{"command", "rebalance"}, {"enabled", false}}).at("ok") == true,
               "the rebalancer stays on");
  }

  std::vector<Client*> open_region() {
    std::vector<Client*> clients;
    for (uint32_t index = 0; index < story_.machines; ++index) {
      Computer& computer = *computers_.emplace_back(&pool_.add_computer(fmt::format("h{}", index)));
      if (story_.guests > 0) agents_.start(computer);
      for (uint32_t count = 0; count < std::max(story_.guests, 1U); ++count) {
        Client& client = *clients.emplace_back(&pool_.add_client(computer));
        client.post([this, &client, verb = clients.size() == 1 ? RegionVerb::kCreate : RegionVerb::kOpen] {
          client.call(verb, "r", story_.servers * kPagesForServer,
                      [this](const CallResult& result) { opened_ += result.status == Status::ok ? 1 : 0; });
        });
        if (clients.size() == 1) await("the region is made", [&] { return opened_ == 1; });
        world_.run_for(500us);
      }
    }
    await("the region is open", [&] { return opened_ == clients.size(); });
    world_.run_for(1500ms);
    return clients;
  }

  [[nodiscard]] std::vector<PageKey> choose_pages() const {
    const Range keys = keys_of(table().regions().begin()->second.region);
    const PageKey end = story_.one_page ? keys.first + story_.neighbours : keys.end;
    const uint64_t used = story_.repairs_long ? kUsedPagesInRepair : kUsedPagesForServer;
    std::vector<PageKey> pages;
    for (PageKey key = keys.first; key < end; key += story_.one_page ? 1 : kPagesForServer / used)
      pages.push_back(key);
    return pages;
  }

  void plan_pauses(Computer& computer, Random& random, Duration span) {
    for (Duration from{}; from < span; from += random.up_to(20ms)) {
      const Duration length = random.spread(story_.pauses / 64, story_.pauses);
      if (length <= story_.pauses / 4 || random.percent(5))  // Long ones are rare.
        world_.after(from, [=, this, &computer] { computer.paused_until = world_.now() + length; });
      from += length;
    }
  }

  Story story_;
  World world_;
  Pool pool_{world_,
             {.settings = {.clock_drift_percent = 1},
              .wire = {.latency = story_.round_trip / 4, .batching_percent = 0},
              .virtual_percent = story_.limit == Limit::kPackets ? 100U : 0U,
              .shard_capacity_pages = 4 * kPagesForServer,
              .shard_work = work_of(story_)}};
  Referee referee_{pool_, false};
  Agents agents_{pool_};
  std::vector<Computer*> computers_;
  size_t opened_ = 0;
};

}  // namespace

Findings study(const Story& story, uint64_t seed) { return Study(story, seed).run(); }

std::string broken_promises(const Story& story, const Findings& found) {
  std::string broken;
  const auto require = [&](bool kept, std::string_view what, double figure) {
    if (!kept) broken += fmt::format("{}{} ({:.2f})", broken.empty() ? "" : "; ", what, figure);
  };
  const auto growth = [&](const Served& later) { return seconds(later.p99) / seconds(found.before.p99); };
  const double useful = found.during.rate / found.peak / std::min(story.load, 1.0);
  // Pages with a replica behind a slow port may fail, but no others.
  const double usual = 1 - 1.0 * story.slow_ports / story.servers;
  require(useful >= std::min(0.9, usual * usual), "useful work falls", useful);
  require(found.evictions == (story.fault == Fault::kNone ? 0 : 1), "load evicts a server",
          static_cast<double>(found.evictions));
  require(found.upkeep <= 0.4, "an idle pool fills its ports", found.upkeep);
  if (story.fault == Fault::kCrash)
    require(found.longest() <= story.timeout, "a crash makes an access wait long", seconds(found.longest()));
  if (story.pauses > 0s) {
    require(growth(found.during) <= 2.5, "a short timeout makes waits longer", growth(found.during));
  } else {
    // A long repair is still under way, and the bound on the longest wait holds instead.
    require(story.repairs_long || found.after.p99 <= found.before.p99 + 10ms,
            "waits stay long after the load", growth(found.after));
    require(found.after.failed == 0, "accesses fail after the load", static_cast<double>(found.after.failed));
  }
  return broken;
}

}  // namespace pagepool::sim::overload
