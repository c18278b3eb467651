// The ports are as fast as the story says, but the data is scaled down: a few hundred pages at the start of
// each extent are written, and the rest move for free. Processors take no time.
#include "links/study.h"

#include "links/tap.h"

namespace pagepool::sim {
namespace {

constexpr uint64_t kPagesForShard = 1U << 20U;
constexpr uint32_t kClients = 8;
constexpr Duration kBurst = 20ms;
constexpr Duration kPause = 300ms;
constexpr Duration kShortestStall = 1ms;
constexpr Duration kSpell = 15ms;
constexpr double kSpellsPerSecond = 10;
constexpr Work kWork{.for_frame = 5us, .for_page = 4us};

Settings settings_of(const Story& story) {
  Settings settings{.clock_drift_percent = 1};
  // The pause is there to test credit, so it must not get the sender evicted.
  if (story.pauses_a_sender) settings.silence += kPause;
  return settings;
}

class Study {
 public:
  Study(const Story& story, uint64_t seed) : story_(story), world_(seed, false) {}

  Findings run() {
    for (uint32_t index = 0; index < story_.servers; ++index) add_server();
    await_servers();
    order({{"command", "rebalance"}, {"enabled", false}});
    std::vector<Client*> clients = open_region();
    const std::vector<PageKey> pages = choose_pages();
    Accesses accesses(pool_, referee_, std::move(clients), pages, story_.reads_percent);
    accesses.fill();
    if (story_.chore == Chore::kReplace || story_.chore == Chore::kRebalance) add_server();
    await_servers();
    limit_ports(story_.port);

    Findings findings;
    start_load(accesses, pages);
    if (story_.demand == Demand::kIdle) world_.run_for(2s);
    // Long enough to meet a good number of stalls, too.
    const Duration calm = std::max<Duration>(story_.stolen > 0 || story_.jitters ? 1s : 2 * kBurst,
                                             story_.port.time_for(4000 * kPageSize));
    for (int pass = 0; pass < 2; ++pass) {  // The first warms up.
      world_.run_for(calm);
      findings.p99_before = accesses.take_tail();
      findings.queues_before = take_queues();
    }

    if (story_.repairs()) {
      accesses.spare(victim());
      world_.run_for(calm);
    }

    pool_.wire().watch(tap_);
    if (story_.chore == Chore::kRepair) crash();
    std::ignore = accesses.take_tail();
    const Time began = world_.now();
    do_chore();
    findings.length = world_.now() - began;
    findings.p99 = accesses.take_tail();
    measure(findings);
    return findings;
  }

 private:
  [[nodiscard]] const Table& table() const { return referee_.table().table(); }
  [[nodiscard]] bool is_empty(const Server& server) const {
    return table().server_named(server.name())->usage.copies == 0;
  }

  void await(std::string_view what, const std::function<bool()>& done) {
    // As long as a server's copies would take at 4% of a link, and time to notice a crash.
    const Duration patience = 25 * story_.port.time_for(story_.leaving * story_.copies * kPageSize) + 2s;
    POOL_CHECK(world_.run_until(done, patience, 1ms), "{} s pass before {}", patience / 1s, what);
  }

  void order(const Json& command) {
    const Json reply = pool_.admin().ask(command);
    POOL_CHECK(reply.at("ok") == true, "{} is refused: {}", command.dump(), reply.dump());
  }

  void add_server() {
    const std::string name = fmt::format("s{}", pool_.servers().size());
    Computer& computer = pool_.add_computer(name);
    pool_.start(
        {.server = name, .zone = name, .shards = story_.shards, .capacity_pages = 32 * kPagesForShard},
        computer);
    if (story_.stolen > 0) steal_from(computer);
    if (story_.jitters) disturb(computer);
  }

  void disturb(Computer& computer) {
    world_.after(kSpell + world_.random().gap(kSpellsPerSecond), [this, &computer] {
      computer.slow_until = world_.now() + world_.random().up_to(kSpell);
      computer.slowness = kLongestStall / 2;
      disturb(computer);
    });
  }

  void steal_from(Computer& computer) {
    Random& random = world_.random();
    const double stalls = story_.stolen / (1 - story_.stolen) / seconds((kShortestStall + kLongestStall) / 2);
    const Duration length = kShortestStall + random.up_to(kLongestStall - kShortestStall);
    world_.at(std::max(world_.now(), computer.paused_until) + random.gap(stalls), [=, this, &computer] {
      computer.paused_until = world_.now() + length;
      steal_from(computer);
    });
  }

  void limit_ports(const PortOptions& port) {
    for (Server& server : pool_.servers()) server.computer->in = server.computer->out = Port(port);
  }

  void await_servers() {
    if (story_.measured_at > 0) {
      limit_ports(
          {story_.port.bits_per_second * story_.measured_at, story_.port.queue_bytes * story_.measured_at});
      world_.run_for(3s);
    }
    await("the servers join",
          [&] { return std::ranges::count(pool_.shards(), kNoShard, &ShardProcess::id) == 0; });
    world_.run_for(2 * pool_.settings().heartbeat);
  }

  std::vector<Client*> open_region() {
    std::vector<Client*> clients;
    for (uint32_t index = 0; index < kClients; ++index) {
      Client& client =
          *clients.emplace_back(&pool_.add_client(pool_.add_computer(fmt::format("h{}", index))));
      bool opened = false;
      client.post([&] {
        client.call(index == 0 ? RegionVerb::kCreate : RegionVerb::kOpen, "r",
                    pool_.shards().size() * kPagesForShard,
                    [&](const CallResult& result) { opened = result.status == Status::ok; });
      });
      await("the region is open", [&] { return opened; });
    }
    return clients;
  }

  std::vector<PageKey> choose_pages() {
    // After a crash, a second server is the one whose accesses go on.
    const uint32_t used = story_.leaving + (story_.chore == Chore::kRepair ? 1 : 0);
    std::vector<PageKey> extents;
    table().runs().for_each(kEverything, [&](Range range, const Placement& run) {
      const auto leaves = [&](const Server& server) {
        return std::ranges::any_of(server.shards,
                                   [&](const ShardProcess* shard) { return run.has_copy_on(shard->id()); });
      };
      const auto& servers = pool_.servers();
      if (story_.everywhere || std::any_of(servers.begin(), servers.begin() + used, leaves))
        extents.push_back(range.first);
    });
    const uint64_t written = story_.copies * story_.servers / (2 * table().runs().size());
    std::vector<PageKey> pages;
    for (const PageKey extent : extents) {
      for (uint64_t page = 0; page < written; ++page) pages.push_back(extent + page);
    }
    return pages;
  }

  // A primary sends a page for each access: to the client if it is a read, and to the backup if it is a
  // write.
  void start_load(Accesses& accesses, const std::vector<PageKey>& pages) {
    const double primaries = 2 * static_cast<double>(pages.size()) / static_cast<double>(story_.copies);
    // A replacement ends up with the accesses of all whom it replaces.
    const double full = story_.link() * primaries / (story_.chore == Chore::kReplace ? story_.leaving : 1);
    if (story_.demand == Demand::kThird) accesses.keep_rate(full / 3);
    if (story_.demand == Demand::kBursts) accesses.keep_rate(full * 2 / 3, kBurst);
    if (story_.demand == Demand::kSaturated)
      accesses.keep_open(static_cast<size_t>(full * seconds(story_.round_trip) * 1.5 + 16 * primaries));
  }

  Server& victim() { return pool_.servers().at(story_.chore == Chore::kRepair ? 0 : 1); }

  void crash() {
    pool_.stop(victim(), Server::State::kCrashed);
    await("the crash is noticed", [&] { return table().damaged_pages() > 0; });
  }

  void do_chore() {
    if (story_.chore == Chore::kRebalance) return rebalance();
    const auto& servers = pool_.servers();
    for (uint32_t index = 0; index < story_.leaving && story_.chore != Chore::kRepair; ++index) {
      Json command{{"command", "drain"}, {"server", servers.at(index).name()}};
      if (story_.chore == Chore::kReplace) command["replacement"] = servers.back().name();
      if (story_.ceiling > 0)
        command["rate"] = static_cast<uint64_t>(story_.ceiling * story_.link()) * kPageSize;
      order(command);
    }
    if (story_.chore == Chore::kRepairInDrain) crash();
    if (story_.pauses_a_sender) {
      await("a third has been sent", [&] { return tap_.sent(Priority::kDrain).pages() > story_.copies / 3; });
      const auto& moves = table().moves().entries(kEverything);
      const auto backup =
          std::ranges::find_if(moves, [](const auto& move) { return !move.value.of_primary(); });
      if (backup != moves.end())
        pool_.shard(backup->value.sender)->computer().paused_until = world_.now() + kPause;
    }
    await("the copies end", [&] {
      return table().damaged_pages() == 0 && std::all_of(servers.begin(), servers.begin() + story_.leaving,
                                                         [&](const Server& each) { return is_empty(each); });
    });
  }

  void rebalance() {
    order({{"command", "rebalance"}, {"enabled", true}, {"now", true}});
    const uint64_t even = 2 * table().pages() / pool_.servers().size();
    const std::string& newcomer = pool_.servers().back().name();
    await("the new server is half full", [&] {
      return tap_.sent(Priority::kRebalance).pages() > story_.copies / 2 &&
             table().server_named(newcomer)->usage.copies > even / 2;
    });
  }

  Queues take_queues() {
    Queues worst;
    for (Server& server : pool_.servers()) {
      const Port::Record in = server.computer->in.take_record();
      const Port::Record out = server.computer->out.take_record();
      worst = {std::max(worst.in, in.longest_wait), std::max(worst.out, out.longest_wait),
               worst.drops + in.drops + out.drops};
    }
    return worst;
  }

  void measure(Findings& findings) {
    const bool repairs = story_.repairs();
    POOL_CHECK(table().totals().evictions == (repairs ? 1 : 0), "{}: a live server is evicted",
               story_.describe());
    const Priority elective = story_.chore == Chore::kRebalance ? Priority::kRebalance : Priority::kDrain;
    findings.rate = tap_.busiest(repairs ? Priority::kRepair : elective).steady_rate() / story_.link();
    findings.senders = tap_.most_senders();
    findings.frozen = tap_.most_frozen();
    findings.queues = take_queues();
    const Flow& drain = tap_.sent(Priority::kDrain);
    if (story_.ceiling > 0) {
      findings.chunk_pages = drain.mean_chunk();
      findings.total_rate = drain.steady_rate() / story_.link();
      const Duration moment =
          std::max<Duration>(10ms + 10 * story_.round_trip, story_.port.time_for(500 * kPageSize));
      findings.peak_rate = drain.peak_rate(moment) / story_.link();
    }
    if (story_.chore == Chore::kRepairInDrain) {
      const Flow& repair = tap_.sent(Priority::kRepair);
      const Time end = repair.first() + (repair.last() - repair.first()) / 2;
      findings.drain_in_repair = static_cast<double>(drain.pages_between(repair.first(), end)) /
                                 static_cast<double>(repair.pages_between(repair.first(), end));
    }
    if (const auto expired = world_.tally().find("credit_expired"); expired != world_.tally().end())
      findings.expired_credits = expired->second;
  }

  Story story_;
  World world_;
  Pool pool_{world_,
             {.settings = settings_of(story_),
              .wire = {.latency = story_.round_trip / 4, .batching_percent = 0},
              .link_trials = story_.measured_at > 0,
              .shard_work = story_.takes_time ? kWork : Work{}}};
  Referee referee_{pool_, false};
  Tap tap_;
};

}  // namespace

Findings study(const Story& story, uint64_t seed) { return Study(story, seed).run(); }

}  // namespace pagepool::sim
