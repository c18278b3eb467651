#pragma once

#include <algorithm>

#include "server/local_table.h"
#include "server/scheduling/ceiling.h"

namespace pagepool {

/// Keeps the copies that a shard sends for each drain, and for the rebalancer, to that job's own rate.
/// A copy's job is known by the shard that it leaves. One that leaves none is a repair's, and has no rate.
class Rates {
 public:
  explicit Rates(const LocalTable& table) : table_(table) {}

  /// In pages a second, or zero for no limit.
  [[nodiscard]] uint64_t rate_of(ShardId leaving) const {
    if (leaving == kNoShard) return 0;
    const Pace* pace = pace_of(leaving);
    return pace != nullptr ? pace->pages_per_second : table_.pages_per_second;
  }
  /// Whether an operator gave that rate.
  [[nodiscard]] bool is_reserved(ShardId leaving) const {
    return std::ranges::count(table_.rated, leaving) > 0;
  }
  [[nodiscard]] Ceiling& ceiling_of(ShardId leaving) {
    const Pace* pace = pace_of(leaving);
    return pace != nullptr ? paced_ceilings_[pace->job] : ceiling_;
  }
  [[nodiscard]] bool are_of_one_job(ShardId one, ShardId other) const {
    return (one == kNoShard) == (other == kNoShard) && pace_of(one) == pace_of(other);
  }
  /// Time in which a job has no part of a rate here pays for nothing.
  void rest_idle_jobs(Instant now) {
    if (table_.pages_per_second == 0) ceiling_.rest(now);
    absl::erase_if(paced_ceilings_, [&](const auto& ceiling) {
      const auto pace = std::ranges::find(table_.paces, ceiling.first, &Pace::job);
      return pace == table_.paces.end() || pace->pages_per_second == 0;
    });
  }

  /// The directory credits what is not counted here to the job that has no Pace. So a repair's pages count
  /// for job zero, which is no drain's.
  void count_sent(ShardId leaving, uint64_t pages) {
    const Pace* pace = pace_of(leaving);
    if (pace == nullptr && leaving != kNoShard) return;
    const uint32_t job = pace != nullptr ? pace->job : 0;
    auto count = std::ranges::find(paced_, job, &PacedPages::job);
    if (count == paced_.end()) count = paced_.insert(count, {.job = job});
    count->pages += pages;
  }
  [[nodiscard]] std::vector<PacedPages> take_paced() { return std::exchange(paced_, {}); }

 private:
  [[nodiscard]] const Pace* pace_of(ShardId leaving) const {
    const auto found = std::ranges::find_if(
        table_.paces, [&](const Pace& pace) { return std::ranges::count(pace.leaving, leaving) > 0; });
    return found != table_.paces.end() ? &*found : nullptr;
  }

  const LocalTable& table_;
  Ceiling ceiling_;
  absl::btree_map<uint32_t, Ceiling> paced_ceilings_;
  std::vector<PacedPages> paced_;
};

}  // namespace pagepool
