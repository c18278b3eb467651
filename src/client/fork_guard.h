#pragma once

#include <cstdint>

namespace pagepool {

/// Tells whether its owner was made by an ancestor of this process. Such an object shares that process's
/// sockets, has lost its threads, and may hold a lock for ever, so it must be neither used nor destroyed.
class ForkGuard {
 public:
  ForkGuard();

  [[nodiscard]] bool forked() const;
  /// Throws Error(invalid) if forked().
  void check() const;

 private:
  uint64_t generation_;
};

}  // namespace pagepool
