#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <vector>

#include "base/time.h"

namespace pagepool {

/// Lets threads that poll with nothing to do take jobs off a busy one. So the shards of a server queue as one
/// for their sends, which are over half of their work. See journal/packets-for-an-access.md.
///
/// Each member is numbered, and is one thread.
class WorkShare {
 public:
  using Job = absl::FunctionRef<void(size_t)>;

  explicit WorkShare(size_t members) : boards_(members) {}

  /// Whether another member has lately had time to spare.
  [[nodiscard]] bool has_helper(size_t member, Instant now) const;
  /// Calls `job` once for each number below `count`, here or on helpers' threads, and starts them in order.
  /// Returns when all have returned. They must not throw or wait.
  void run(size_t member, size_t count, Job job);
  /// `member` has nothing to do. It does one job of another's, if any waits.
  void help(size_t member, Instant now);

 private:
  static constexpr size_t kCacheLine = 64;

  struct Board {
    /// False if none was left.
    bool do_next();

    alignas(kCacheLine) std::atomic<size_t> unclaimed = 0;
    std::atomic<size_t> unfinished = 0;
    size_t count = 0;
    const Job* job = nullptr;
    alignas(kCacheLine) std::atomic<Instant> spare_until{};
  };

  std::vector<Board> boards_;
};

}  // namespace pagepool
