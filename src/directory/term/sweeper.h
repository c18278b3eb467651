#pragma once

#include "directory/term/views.h"

namespace pagepool::directory {

/// Takes runs out of the table a slice at a time: those of a region that is dropped or was left half made,
/// and those of a growth that will not finish.
///
/// Shards are told at once that all of them have gone, and never hear of them again. The region's record says
/// what is left to do, so a new leader goes on with it. See journal/slices.md.
class Sweeper {
 public:
  /// About ten milliseconds in the largest pool.
  static constexpr size_t kRunsInSlice = 1024;

  Sweeper(const Table& table, LogWriter& log, Outbox& outbox, Views& views)
      : table_(table), log_(log), outbox_(outbox), views_(views) {}

  void drop_region(uint32_t region, RequestId caller);
  /// No client has used the pages that it takes back.
  void cancel_growth(uint32_t region);

  /// No region may be made, grown, sealed or dropped meanwhile.
  [[nodiscard]] bool is_busy() const { return !regions_.empty(); }
  /// Takes out one slice, if it is busy.
  void run();

 private:
  void end_moves_in(Range keys);
  [[nodiscard]] Range first_slice_of(Range keys) const;
  /// Returns whether that was the region's last.
  [[nodiscard]] bool take_slice(const RegionRecord& record);

  const Table& table_;
  LogWriter& log_;
  Outbox& outbox_;
  Views& views_;
  std::vector<uint32_t> regions_;
};

}  // namespace pagepool::directory
