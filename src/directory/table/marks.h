#pragma once

#include <deque>

#include "directory/table/changes.h"

namespace pagepool {

/// The latest Marks of the log. A leader that resumes an image of itself and its etcd keeps its term, and
/// reaches the same indexes by other changes. Only the marks tell the two histories apart.
class Marks {
 public:
  /// How many stay behind Mark::vouched.
  static constexpr size_t kKept = 1024;
  static constexpr size_t kMost = 65536;

  void take(const Mark& mark);

  /// Zero if there is none.
  [[nodiscard]] uint32_t last() const { return all_.empty() ? 0 : all_.back().hash; }
  /// True also if the position has no mark, or is older than those that are kept.
  [[nodiscard]] bool agree_with(Position position) const;
  /// Those that positions from `index` on have had, but for the last.
  [[nodiscard]] std::vector<uint32_t> earlier_from(uint64_t index) const;
  [[nodiscard]] const std::deque<Mark>& in_order() const { return all_; }

 private:
  [[nodiscard]] std::deque<Mark>::const_iterator first_after(uint64_t index) const;

  std::deque<Mark> all_;
};

}  // namespace pagepool
