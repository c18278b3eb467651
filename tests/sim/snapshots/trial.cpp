#include "snapshots/trial.h"

#include <cstring>

#include "checks/aftermath.h"
#include "pool/errands.h"
#include "snapshots/chains.h"

namespace pagepool::sim {
namespace {

class SnapshotTrial {
 public:
  explicit SnapshotTrial(World& world)
      : world_(world),
        random_(world.random()),
        pool_(world, {.settings = {.move_slice_pages = random_.one_of({1U, 8U, 1024U})},
                      .wire = {.latency = random_.one_of<Duration>({50us, 500us})},
                      .etcd_latency = random_.one_of({1ms, 4ms}),
                      .most_shards = 2,
                      .virtual_percent = random_.one_of({0U, 100U}),
                      .shard_capacity_pages = 1024}) {}

  void run() {
    start();
    for (uint32_t left = random_.between(1, 3); left > 0; --left) take_and_save();
    world_.run_for(std::max(faults_end_ - world_.now(), Duration{}));
    pool_.restart_directories();
    chains_->stop();
    for (const Saved& saved : saved_) chains_->check(saved.image, saved.asked, saved.answered);
    if (weather_ == Weather::kCalm || weather_ == Weather::kCramped) {
      POOL_CHECK(chains_->failures() == 0 && chains_->longest_write() < 50ms,
                 "snapshots fail {} writes, and hold one up for {:.3f} s", chains_->failures(),
                 seconds(chains_->longest_write()));
    }
    const bool is_tidy = world_.run_until([&] { return leftovers(pool_, table_).empty(); }, 90s, 500ms);
    POOL_CHECK(is_tidy, "long after the last snapshot, {}", leftovers(pool_, table_));
  }

 private:
  enum class Weather : uint8_t { kCalm, kCramped, kMoving, kStormy };

  struct Saved {
    Image image;
    Time asked{};
    Time answered{};
  };

  void start() {
    for (uint32_t left = random_.between(4, 6); left > 0; --left) pool_.add_server();
    saver_ = &pool_.add_client(pool_.add_computer("saver"));
    world_.run_for(1s);
    std::ignore = pool_.admin().ask({{"command", "rebalance"}, {"enabled", false}});
    for (uint32_t index = random_.between(1, 3); index > 0; --index) {
      const CallResult made = call_and_wait(*saver_, {.verb = RegionVerb::kCreate,
                                                      .name = fmt::format("r{}", index),
                                                      .pages = random_.one_of<uint64_t>({5, 24, 100})});
      POOL_CHECK(made.status == Status::ok, "the region is not made: {}", made.message);
      regions_.push_back(made.regions.at(0));
      const Range keys = keys_of(regions_.back());
      for (PageKey key = keys.first; key < keys.end; ++key) table_.follow(key);
    }
    chains_.emplace(pool_, regions_, random_.between(1, 4));
    world_.run_for(random_.up_to(300ms));
  }

  void move_something() {
    const std::vector<Server*> servers = pool_.running_servers();
    const std::string server = random_.pick(servers)->name();
    const Region& region = random_.pick(regions_);
    const uint64_t choice = random_.below(100);
    if (choice < 50) {
      pool_.admin().call({{"command", "move"},
                          {"region", region.name},
                          {"page", random_.below(region.pages)},
                          {"to", server}});
    } else if (choice < 85 && !std::exchange(drains_, true)) {
      pool_.admin().call({{"command", "drain"}, {"server", server}, {"batch", random_.one_of({0, 0, 4})}});
      world_.after(random_.spread(50ms, 800ms), [this, server] {
        pool_.admin().call({{"command", "cancel_drain"}, {"server", server}});
        drains_ = false;
      });
    } else {
      pool_.admin().call({{"command", "restart"}, {"servers", {server}}, {"patience_ms", 6000}});
    }
  }

  /// Takes a shard's free memory, but for what the job's own pages could need.
  void cramp() {
    const std::vector<Server*> servers = pool_.running_servers();
    const ShardContext* shard = random_.pick(random_.pick(servers)->shards)->shard().context();
    if (shard == nullptr || std::exchange(is_cramped_, true)) return;
    FramePool& frames = shard->frames;
    uint64_t unwritten = 0;
    shard->table.runs.for_each(kEverything, [&](Range range, const Placement& /*run*/) {
      unwritten += range.size() - shard->copies.pages.prefix(range, UINT32_MAX).pages;
    });
    std::vector<FramedPage> taken;
    while (!frames.full()) taken.push_back({.frame = frames.take().value()});
    const auto spared = taken.end() - static_cast<ptrdiff_t>(unwritten + random_.between(8, 200));
    frames.give_back({spared, taken.end()});
    taken.erase(spared, taken.end());
    world_.after(1s, [this, &frames, taken] {
      frames.give_back(taken);
      is_cramped_ = false;
    });
  }

  void strike() {
    const std::vector<Server*> servers = pool_.running_servers();
    Server& server = *random_.pick(servers);
    Computer& victim = *server.computer;
    const Time end =
        world_.now() + (random_.percent(60) ? random_.spread(2ms, 100ms) : random_.spread(100ms, 2s));
    faults_end_ = std::max(faults_end_, end);
    DirectoryProcess* leader = pool_.leader();
    const uint64_t choice = random_.below(100);
    world_.trace("== fault {} strikes {} until {:.6f}", choice, victim.name, seconds(end));
    if (choice < 20) {
      victim.paused_until = std::max(victim.paused_until, end);
    } else if (choice < 45) {
      victim.slowness = random_.spread(1ms, 60ms);
      victim.slow_until = end;
    } else if (choice < 70) {
      for (const DirectoryProcess* directory : pool_.directories()) {
        pool_.wire().cut(directory->computer(), victim, end);
        if (choice % 2 == 0) pool_.wire().cut(victim, directory->computer(), end);
      }
    } else if (choice < 80) {
      const auto& sockets = random_.pick(server.shards)->sockets();
      if (!sockets.empty()) pool_.wire().reset(*random_.pick(sockets).second);
    } else if (choice < 90) {
      pool_.stop(server, Server::State::kKilled);
      world_.at(end, [this, &server] { pool_.revive(server); });
    } else if (leader != nullptr) {
      choice % 2 == 0 ? leader->kill() : leader->stall(end);
      world_.at(end, [this] { pool_.restart_directories(); });
    }
  }

  /// Some come close to the cut, and the others during the save.
  void forecast() {
    const auto some = [&](uint32_t most, void (SnapshotTrial::*action)()) {
      for (uint32_t left = random_.between(1, most); left > 0; --left) {
        const Duration delay = random_.percent(40) ? random_.up_to(40ms) : random_.up_to(1s);
        faults_end_ = std::max(faults_end_, world_.now() + delay + 2s);
        world_.after(delay, [this, action] { (this->*action)(); });
      }
    };
    if (weather_ == Weather::kCramped) some(1, &SnapshotTrial::cramp);
    if (weather_ >= Weather::kMoving) some(8, &SnapshotTrial::move_something);
    if (weather_ == Weather::kStormy) some(3, &SnapshotTrial::strike);
  }

  void take_and_save() {
    forecast();
    world_.run_for(random_.up_to(30ms));
    chains_->longest_pause = 200us;
    // The shards then hear of each step at different times.
    if (DirectoryProcess* leader = pool_.leader(); leader != nullptr && random_.percent(70)) {
      leader->computer().slowness = random_.spread(1ms, 8ms);
      leader->computer().slow_until = world_.now() + 100ms;
    }
    Saved saved{.asked = world_.now()};
    world_.after(100ms, [this] { chains_->longest_pause = 20ms; });
    const CallResult taken = call_and_wait(*saver_, {.verb = RegionVerb::kTakeSnapshot,
                                                     .key = keys_of(regions_.front()).first,
                                                     .snapshot = {.regions = regions_}});
    saved.answered = world_.now();
    const bool is_saved = taken.status == Status::ok && save(taken.snapshot, saved.image);
    const CallResult after = use({.id = taken.snapshot});
    POOL_CHECK(is_saved || weather_ == Weather::kStormy || weather_ == Weather::kCramped,
               "a save fails with no fault: {} {}", taken.message, after.message);
    world_.count(is_saved ? "sim_snapshot_saved" : "sim_snapshot_not_saved");
    if (is_saved) saved_.push_back(std::move(saved));
    if (random_.percent(3)) return world_.count("sim_snapshot_abandoned");
    call_and_wait(*saver_, {.verb = RegionVerb::kEndSnapshot, .snapshot = {.id = taken.snapshot}});
  }

  CallResult use(const SnapshotCall& call) {
    return call_and_wait(*saver_, {.verb = RegionVerb::kUseSnapshot, .snapshot = call});
  }

  const PageCall& look(Operation operation, uint64_t snapshot, PageKey key, uint64_t length = 0) {
    if (random_.percent(10))
      world_.run_for(random_.up_to(operation == Operation::read_snapshot ? 50ms : 300ms));
    look_.request = {.operation = operation,
                     .region = region_of(key),
                     .page = page_of(key),
                     .into = look_.buffer.data(),
                     .operand = snapshot,
                     .offset = static_cast<uint32_t>(length)};
    bool is_done = false;
    uint64_t failures = 0;
    saver_->post([&] {
      run_until_ok(
          *saver_, look_, [&] { is_done = true; }, failures);
    });
    POOL_CHECK(world_.run_until([&] { return is_done; }, 60s, 1ms), "a snapshot's page is never served");
    return look_;
  }

  /// As the library does: it sums every file, and then reads, checks and releases each.
  bool save(uint64_t id, Image& image) {
    std::vector<std::pair<Range, PageSums>> files;
    for (const Region& region : regions_) {
      for (Range rest = keys_of(region); !rest.empty();) {
        const uint64_t length = std::min<uint64_t>(rest.size(), random_.between(1, 30));
        const PageCall& call = look(Operation::scan_snapshot, id, rest.first, length);
        if (call.request.version != id) return false;
        Scan scan;
        std::memcpy(static_cast<void*>(&scan), call.buffer.data(), sizeof scan);
        files.emplace_back(Range{rest.first, rest.first + scan.covered}, scan.sums);
        rest.first += scan.covered;
      }
    }
    for (const auto& [keys, planned] : files) {
      PageSums found;
      for (PageKey key = keys.first; key < keys.end; ++key) {
        const PageCall& call = look(Operation::read_snapshot, id, key);
        if (call.request.version == 0) continue;
        found += {1, call.request.version, page_checksum(key, call.buffer)};
        image[key].first = call.request.version;
        std::memcpy(&image[key].second, call.buffer.data(), sizeof(uint64_t));
      }
      if (found != planned) return false;
      use({.id = id, .part = 1, .parts = 1, .saved = keys});
    }
    return true;
  }

  World& world_;
  Random& random_;
  Weather weather_ = random_.one_of({Weather::kCalm, Weather::kCramped, Weather::kMoving, Weather::kMoving,
                                     Weather::kStormy, Weather::kStormy});
  Pool pool_;
  CommittedTable table_{pool_};
  Errands errands_{pool_};
  Client* saver_ = nullptr;
  PageCall look_;
  std::vector<Region> regions_;
  std::optional<Chains> chains_;
  std::vector<Saved> saved_;
  Time faults_end_{};
  bool drains_ = false;
  bool is_cramped_ = false;
};

}  // namespace

void run_snapshot_trial(World& world) { SnapshotTrial(world).run(); }

}  // namespace pagepool::sim
