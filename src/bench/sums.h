#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <vector>

namespace pagepool::bench {

/// Checks the counters of pages whose only writes add 1. Any thread may call it.
///
/// Each addition raises the counter and the version together, so one that is lost shows as a change in their
/// difference. One that lands twice takes the counter further than the additions that were sent.
class Sums {
 public:
  /// Without `sole_writer`, other processes may add too.
  Sums(uint64_t pages, bool sole_writer) : pages_(pages), sole_writer_(sole_writer) {}

  void begin_addition(uint64_t index) {
    const std::lock_guard lock(lock_of(index));
    ++pages_[index].additions;
  }
  /// It had no effect and never will.
  void refuse_addition(uint64_t index) {
    const std::lock_guard lock(lock_of(index));
    --pages_[index].additions;
  }

  /// Whether the counter can have been `before` just before an access, and `after` at its `version`.
  [[nodiscard]] bool is_right(uint64_t index, uint64_t before, uint64_t after, uint64_t version) {
    const std::lock_guard lock(lock_of(index));
    Page& page = pages_[index];
    if (page.lowest == kUnseen) page.other_writes = version - after;
    page.lowest = std::min(page.lowest, before);
    page.highest = std::max(page.highest, after);
    return after <= version && version - after == page.other_writes &&
           (!sole_writer_ || page.highest - page.lowest <= page.additions);
  }

 private:
  static constexpr uint64_t kUnseen = UINT64_MAX;

  struct Page {
    uint64_t other_writes = 0;
    uint64_t lowest = kUnseen;
    uint64_t highest = 0;
    uint64_t additions = 0;
  };
  struct alignas(64) Lock : std::mutex {};

  std::mutex& lock_of(uint64_t index) { return locks_[index % locks_.size()]; }

  std::vector<Page> pages_;
  std::vector<Lock> locks_{4096};
  bool sole_writer_;
};

}  // namespace pagepool::bench
