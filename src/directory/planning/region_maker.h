#pragma once

#include <absl/container/flat_hash_map.h>

#include "directory/planning/chooser.h"

namespace pagepool::directory {

/// The id for a new region. A program can keep a Region for longer than its pool lasts, and the id is all
/// that an access carries. So the first region of a term skips a random number of ids, and a pool that is
/// made again, or restored from an old copy, is most unlikely to give another region an id that a program
/// holds. If it does, that program refuses the region: see RegionReply::issuers.
[[nodiscard]] uint32_t next_region_id(const Table& table, bool first_of_term);

/// Places the runs of a new region, or those that one grows by, a few commits' worth at a time. The region
/// gets its name or its new size only with the last.
class RegionMaker {
 public:
  enum class Progress : uint8_t { kUnderWay, kWaiting, kMade, kNoSpace, kUnheard, kTakenBack };

  /// If `record` names a checkpoint, the region is one that is being restored.
  RegionMaker(Term& term, Chooser& chooser, RegionRecord record, RequestId caller);
  /// Grows a region to `pages`, which is more than it has.
  RegionMaker(Term& term, Chooser& chooser, RegionRecord record, uint64_t pages);

  [[nodiscard]] Progress advance();
  /// Gives up a new region, which then leaves no trace. A growth goes on. Returns whether it gave up.
  [[nodiscard]] bool take_back();
  [[nodiscard]] const Region& region() const { return record_.region; }

 private:
  /// Gets ready to place the pages from `first` on.
  void begin(uint64_t first);
  [[nodiscard]] Progress finish_new();
  [[nodiscard]] Progress finish_growth();
  /// Whether every shard that can serve the region's first page knows of the growth.
  [[nodiscard]] bool is_known_at_first_page() const;
  /// Returns how much of the front of `range` it found room for.
  [[nodiscard]] uint64_t place_some(Range range);
  /// False if no pair has room for it.
  [[nodiscard]] bool place(Range range);
  [[nodiscard]] Progress wait_or_give_up();

  Term& term_;
  Chooser& chooser_;
  RegionRecord record_;
  RequestId caller_;
  Allowances allowances_;
  bool keeps_zones_apart_ = false;
  PageKey next_ = 0;
  size_t takers_ = 0;  ///< When it began.
  Instant stuck_since_ = kNever;
  bool has_given_up_ = false;
  uint64_t announced_ = 0;  ///< The index at which shards hear of a growth, or of a new region's last run.
  Instant patience_end_{};
  /// The pages that it has given each primary and backup.
  absl::flat_hash_map<std::pair<ShardId, ShardId>, int64_t> leads_;
};

}  // namespace pagepool::directory
