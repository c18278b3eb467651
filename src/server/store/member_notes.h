#pragma once

#include "base/range_map.h"
#include "base/time.h"
#include "server/store/ledger.h"

namespace pagepool {

/// What a new process must know of one of its shard's ids, to make a retained copy of its pages and records.
class MemberNotes {
 public:
  struct Standing {
    Bookmark seen;
    Duration longest_lease{};  ///< No read lease that it has granted was longer.
    PageKey scrubbers_place = 0;
    uint64_t heartbeats = 0;  ///< As in Report.
  };

  MemberNotes(Ledger& ledger, ShardId owner) : ledger_(ledger), owner_(owner) {}

  /// Until the first call, a new process would drop all that the id owns.
  void set_standing(const Standing& standing);
  [[nodiscard]] const Standing& standing() const { return standing_; }
  /// The former replica in the placement of `range`, if any. It is all that a retained copy needs of that.
  void set_former(Range range, ShardId former);
  /// Whether that would cut a note in two.
  [[nodiscard]] bool would_split(Range range, ShardId former) const;
  /// The parts of `range` that have another former replica, or none.
  [[nodiscard]] std::vector<Range> not_under(ShardId former, Range range) const;
  /// A new process will drop all that the id owns.
  void erase();

  /// Takes up a note of an earlier process. Nothing may be set afterwards.
  void recover(CellId cell, const Ledger::Note& note);

 private:
  /// GCC takes no initializers here, since RangeMap needs the type before this class is complete.
  struct Noted {
    ShardId former;
    CellId cell;

    bool operator==(const Noted&) const = default;
  };

  void add_former(Range range, ShardId former);

  Ledger& ledger_;
  ShardId owner_;
  Standing standing_;
  CellId standing_cell_ = kNoCell;
  RangeMap<Noted> formers_;
  std::vector<CellId> recovered_;
};

}  // namespace pagepool
