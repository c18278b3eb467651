#pragma once

#include "protocol/lulls.h"
#include "runtime/links/link_table.h"
#include "runtime/schedule.h"

namespace pagepool {

/// Runs a loop's background work in steps. A step reads one chunk from a bulk link, and gives turns with
/// leeway. A loop that has no such work reads no clock for it.
class BackgroundWork {
 public:
  BackgroundWork(LinkTable& links, Schedule& schedule) : links_(links), schedule_(schedule) {}

  /// Time before this may have gone by in a wait, and earns nothing.
  void begin_round(Instant now) {
    counted_to_ = now;
    debt_.begin_round();
  }
  /// The round's events were all of bulk links.
  void use_lull();
  /// Counts the other work since the last call, and does the steps that are due.
  void take_owed();
  /// Whether the loop must look for a lull, and not sleep.
  [[nodiscard]] bool is_ready() const { return links_.has_bulk_input() || schedule_.background().is_ready; }

 private:
  [[nodiscard]] ReservedShare reservation() const;
  void step(Leeway leeway);
  /// Since the last call, or the start of the round.
  [[nodiscard]] Duration take_span();

  LinkTable& links_;
  Schedule& schedule_;
  BackgroundDebt debt_;
  Instant counted_to_ = kNever;
};

}  // namespace pagepool
