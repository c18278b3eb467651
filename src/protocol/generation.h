#pragma once

#include <cstdint>

namespace pagepool {

/// One run of a virtual machine, by the counter that its hypervisor changes whenever it resumes a snapshot.
///
/// Ask after taking an input and the time, and before acting on them. What was taken before the snapshot has
/// the same effect in both histories, and whatever comes later meets the new count.
class Generation {
 public:
  /// Of a machine with no such counter.
  Generation() = default;
  explicit Generation(const volatile uint64_t& counter) : counter_(&counter), began_(counter) {}

  [[nodiscard]] bool is_counted() const { return counter_ != nullptr; }
  [[nodiscard]] bool has_ended() const { return counter_ != nullptr && *counter_ != began_; }

 private:
  const volatile uint64_t* counter_ = nullptr;
  uint64_t began_ = 0;
};

}  // namespace pagepool
