#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// Knows under which names a retired client may still have a write under way. Once a retirement has reached
/// every shard it is final, so no later fault makes anyone wait for it again.
///
/// None of this is stored. A new leader takes it that a client of any name has just been retired.
class Retirements {
 public:
  explicit Retirements(Term& term) : term_(term), any_name_(term.table.totals().index), awaited_(any_name_) {}

  /// Call it after the retirement has been recorded.
  void add(const std::string& name);
  void run();

  /// At or after the retirement of every client with this name whose writes may yet land.
  [[nodiscard]] uint64_t index_for(const std::string& name) const;
  /// Whether no write can land from a client that was retired by `index`, which index_for() has given.
  [[nodiscard]] bool have_stopped(uint64_t index) const { return index <= stopped_; }

 private:
  static constexpr size_t kMostNames = 65536;

  [[nodiscard]] bool is_idle() const { return have_stopped(any_name_) && by_name_.empty(); }

  Term& term_;
  uint64_t any_name_;
  uint64_t awaited_;  ///< It stands still until it is reached, since shards are always a little behind.
  uint64_t stopped_ = 0;
  absl::btree_map<std::string, uint64_t> by_name_;
};

}  // namespace pagepool::directory
