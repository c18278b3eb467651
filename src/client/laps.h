// Keeps each page's order in a queue: a batch that is given copies of its own failures at its end.
//
// A page's requests run in *laps*. A failure holds back the rest of its lap, and a copy of it that joins the
// batch later begins the next. If that copy fails too, its own copy comes after those of the first lap, which
// it must precede. So each failure gets a *mark*, which names its batch and its lap. Any batch can then tell
// that it has been given a page's failures out of their first order.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <span>
#include <utility>
#include <vector>

#include "client_core/outcomes.h"

namespace pagepool {

/// For each page, the lowest first turn of a failure that its SiblingFailures have held back. Only an earlier
/// failure may pass it.
using HeldPages = absl::flat_hash_map<PageKey, uint64_t>;

struct Lap {
  FailedPages failed;
  HeldPages held;
  FailedPages yielded;  ///< A write to each has ended unsent, so as not to abandon a doubt in a later part.
};

/// A failure's page and its mark.
using Marked = std::pair<PageKey, uint64_t>;

/// The failures that lie behind one to their page which they must precede.
[[nodiscard]] std::vector<Marked> find_overtaken(std::span<const Request> batch);

/// A mark that is of no lap.
[[nodiscard]] uint64_t new_mark();

class SiblingFailures;

/// A failure's place in its first batch. New work has none.
struct Rank {
  [[nodiscard]] bool precedes(Rank other) const { return among == other.among && turn < other.turn; }

  const SiblingFailures* among = nullptr;  ///< It is only compared.
  uint64_t turn = 0;
};

class Laps {
 public:
  /// Tells the batch from the others of this process. It is never zero.
  [[nodiscard]] uint64_t name();
  /// Holds back the page of each until it comes, unless it failed in this batch, which then does so already.
  void await(std::span<const Marked> overtaken);
  /// The lap of the batch's next request. It is asked once for each, in the order of the array.
  [[nodiscard]] size_t enter(const Request& request, Rank rank);
  [[nodiscard]] Lap& operator[](size_t lap) { return laps_[lap]; }
  /// Marks a request that has failed in `lap`.
  void on_failed(Request& request, size_t lap, bool is_doubt);

  /// How many writes in doubt may yet be run again. A program gives its failures back in turn, so one that
  /// a later failure has overtaken was settled elsewhere, or given up.
  [[nodiscard]] size_t doubts() const { return doubts_.size(); }
  [[nodiscard]] bool has_failures() const { return turns_ > 0 || !failures_.empty(); }
  /// The failures that hold back their pages now.
  [[nodiscard]] std::vector<Marked> holding() const;

 private:
  struct Failure {
    size_t lap = 0;
    uint64_t turn = 0;
  };

  [[nodiscard]] size_t current_lap(PageKey page) const;

  uint64_t name_ = 0;                               ///< Until it is first asked for.
  absl::node_hash_map<size_t, Lap> laps_;           ///< The core points into them.
  absl::flat_hash_map<PageKey, size_t> current_;    ///< Of the pages that have left the first.
  absl::btree_multimap<Marked, Failure> failures_;  ///< Until they come back.
  absl::flat_hash_map<PageKey, Rank> openers_;      ///< Of their current laps.
  uint64_t turns_ = 0;
  absl::btree_set<uint64_t> doubts_;  ///< Their turns.
};

}  // namespace pagepool
