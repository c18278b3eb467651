// Which marks the table keeps, so that it can check whoever comes back. docs/internals/protocol/identity.md.
#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// The Join's server, if the table counts on its shard or its copies, and has no mark to check it by.
[[nodiscard]] const ServerEntry* unchecked_server(const Table& table, const Join& join);

/// Lets go of the marks that no shard can have. One that is away has a position from before its link closed,
/// and any other has one that is no older than it has vouched for.
class MarkKeeper {
 public:
  MarkKeeper(Term& term, LogWriter& log) : term_(term), log_(log) {}

  /// At each tick.
  void run();

 private:
  static constexpr size_t kFewestToThin = 2 * Marks::kKept;
  static constexpr size_t kBetweenThinnings = Marks::kKept / 4;

  void note_unclaimed();
  void close_silent_links();
  void thin_out();

  Term& term_;
  LogWriter& log_;
  uint64_t link_changes_ = 0;
  uint64_t last_changed_ = term_.table.totals().index;  ///< No link has opened or closed since this index.
  RangeSet unclaimed_;                                  ///< Indexes with which no shard can come.
  size_t thins_at_ = kFewestToThin;
};

}  // namespace pagepool::directory
