// A day is its moves, without the idle time between them: 5% of the pool's bytes, and a thousand single
// pages.
#include "directory/log/format.h"
#include "scale/large_pool.h"

namespace pagepool::sim {
namespace {

constexpr uint32_t kOneServerDrainedIn = 80;
constexpr uint32_t kSinglePagesInDay = 1000;
constexpr size_t kMostEventsOfAKind = 200;
constexpr Duration kPinTime = 2s;

class MonthStudy {
 public:
  explicit MonthStudy(const ScaleOptions& options)
      : options_(options), large_({.rebalance_delay = 500ms, .pin_time = kPinTime}, options.servers) {
    large_.referee.table().listen([this](Range range, const Placement& before, const Placement& after) {
      if (!before.exists() || (before.primary == after.primary && before.backup == after.backup)) return;
      moved_pages_ += range.size();
      single_pages_ += range.size() == 1 ? 1 : 0;
    });
  }

  Json run() {
    large_.world.run_for(2s);
    const Json before = size();
    const Time began = large_.world.now();
    const Duration busy = large_.pool.leader()->busy();
    for (uint32_t day = 1; day <= options_.days; ++day) {
      pass_day();
      fmt::print(stderr, "day {} of {} ends at {:.1f} s, with {:.1f} s of the leader's time\n", day,
                 options_.days, seconds(large_.world.now() - began),
                 seconds(large_.pool.leader()->busy() - busy));
    }
    large_.world.run_for(2 * kPinTime);
    rebalance();
    const double span = seconds(large_.world.now() - began);
    return {{"measured", {{"leader_logic_cores", seconds(large_.pool.leader()->busy() - busy) / span}}},
            {"simulated",
             {{"days", options_.days},
              {"seconds", span},
              {"moved_tb", static_cast<double>(moved_pages_ * kPageSize) / 1e12},
              {"single_page_moves", single_pages_},
              {"before", before},
              {"after", size()},
              {"peak", {{"table_runs", peak_runs_}, {"etcd_bytes", peak_bytes_}}}}}};
  }

 private:
  [[nodiscard]] Json size() {
    uint64_t bytes = 0;
    uint64_t event_bytes = 0;  // The log of events starts empty, and has a bound of its own.
    std::map<std::string, size_t> events;
    large_.table().describe([&](const Change& change) {
      if (std::holds_alternative<Mark>(change)) return;  // Likewise.
      const auto* event = std::get_if<EventRecord>(&change);
      (event != nullptr ? event_bytes : bytes) += encode_change(change).size();
      if (event != nullptr) ++events[event->kind];
    });
    POOL_CHECK(
        std::ranges::all_of(events, [](const auto& kind) { return kind.second <= kMostEventsOfAKind; }),
        "the log of events has no bound");
    POOL_CHECK(large_.table().marks().in_order().size() <= Marks::kKept * 5 / 4, "old marks are kept");
    return {{"table_runs", large_.table().runs().size()},
            {"table_bytes", bytes},
            {"event_bytes", event_bytes},
            {"etcd_bytes", large_.pool.etcd().stored_bytes()}};
  }

  void await(std::string_view what, const std::function<bool()>& done) {
    large_.await(what, [&] {
      peak_runs_ = std::max<uint64_t>(peak_runs_, large_.table().runs().size());
      peak_bytes_ = std::max(peak_bytes_, large_.pool.etcd().stored_bytes());
      return done();
    });
  }

  /// Some servers are emptied, and the rebalancer fills them again.
  void pass_day() {
    Random& random = large_.world.random();
    std::set<std::string> drained;
    while (drained.size() < std::max(options_.servers / kOneServerDrainedIn, 1U)) {
      drained.insert(random.pick(large_.pool.servers()).name());
    }
    for (const std::string& server : drained) large_.order({{"command", "drain"}, {"server", server}});
    uint32_t unanswered = kSinglePagesInDay;
    for (uint32_t page = 0; page < kSinglePagesInDay; ++page) {
      const Region& region = random.pick(large_.regions);
      const Json command{{"command", "move"},
                         {"region", region.name},
                         {"page", random.below(region.pages)},
                         {"to", random.pick(large_.pool.servers()).name()}};
      large_.pool.admin().call(command, [&](const Json& /*reply*/) { --unanswered; });
    }
    await("a day's drains finish", [&] {
      return unanswered == 0 &&
             std::ranges::all_of(drained, [&](const auto& name) { return large_.is_empty(name); });
    });
    for (const std::string& server : drained) large_.order({{"command", "cancel_drain"}, {"server", server}});
    rebalance();
  }

  void rebalance() {
    large_.order({{"command", "rebalance"}, {"now", true}});
    await("the rebalancer rests", [&] {
      return large_.order({{"command", "rebalance"}}).at("rebalance").at("active") == false;
    });
  }

  ScaleOptions options_;
  LargePool large_;
  uint64_t moved_pages_ = 0;
  uint64_t single_pages_ = 0;
  uint64_t peak_runs_ = 0;
  uint64_t peak_bytes_ = 0;
};

}  // namespace

Json simulate_month(const ScaleOptions& options) { return MonthStudy(options).run(); }

}  // namespace pagepool::sim
