#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// Joins neighbouring runs that have come to share their replicas, so that the table does not grow with time.
class Folder {
 public:
  explicit Folder(Term& term);

  void run();
  /// The extents that are in pieces, and since when.
  [[nodiscard]] const absl::btree_map<PageKey, Instant>& split_extents() const { return split_; }

 private:
  /// False if some of it has to wait.
  [[nodiscard]] bool fold(Range extent);

  Term& term_;
  Trigger trigger_;
  absl::btree_set<PageKey> changed_;
  absl::btree_map<PageKey, Instant> split_;
};

}  // namespace pagepool::directory
