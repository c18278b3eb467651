// Lets a page go on when a batch that is still growing is given one of that page's failures again.
//
// A page's requests run in *laps*. A failure holds back the rest of its lap, and a copy of it that joins the
// batch later begins the next. A receipt cannot tell that copy from an equal request that failed in an
// earlier round, so each failure gets a mark of its own.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "client_core/outcomes.h"

namespace pagepool {

struct Lap {
  FailedPages failed;
  FailedPages yielded;  ///< A write to each has ended unsent, so as not to abandon a doubt in a later part.
};

class Laps {
 public:
  /// The lap of the batch's next request. It is asked once for each, in the order of the array.
  [[nodiscard]] size_t enter(const Request& request);
  [[nodiscard]] Lap& operator[](size_t lap) { return laps_[lap]; }
  /// Marks a request that has failed in `lap`.
  void on_failed(Request& request, size_t lap, bool is_doubt);

  /// How many writes in doubt may yet be run again. A program gives its failures back in turn, so one that
  /// a later failure has overtaken was settled elsewhere, or given up.
  [[nodiscard]] size_t doubts() const { return doubts_.size(); }

 private:
  struct Failure {
    PageKey page = 0;
    size_t lap = 0;
    uint64_t turn = 0;
  };

  absl::node_hash_map<size_t, Lap> laps_;            ///< The core points into them.
  absl::flat_hash_map<PageKey, size_t> current_;     ///< Of the pages that have left the first.
  absl::flat_hash_map<uint64_t, Failure> failures_;  ///< By mark, until they come back.
  uint64_t turns_ = 0;
  absl::btree_set<uint64_t> doubts_;  ///< Their turns.
};

}  // namespace pagepool
