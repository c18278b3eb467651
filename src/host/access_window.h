#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace pagepool {

/// Limits the attempts that await an answer on one link, once some have timed out there.
///
/// A call that times out frees its place, but the node still has to work through it. Without a limit, an
/// overloaded node ends up answering only calls that have already ended.
class AccessWindow {
 public:
  [[nodiscard]] bool is_full() const { return awaited_ >= limit_; }

  void on_sent() { ++awaited_; }

  void on_answered(bool promptly) {
    --awaited_;
    if (promptly && limit_ < kUnlimited) ++limit_;
  }

  /// Attempts that were under way together count as one sign of overload.
  void on_given_up(bool overdue, Instant sent, Instant now) {
    if (overdue && sent >= halved_at_) {
      limit_ = std::max(std::min(limit_, awaited_) / 2, 1U);
      halved_at_ = now;
    }
    --awaited_;
  }

 private:
  static constexpr uint32_t kUnlimited = UINT32_MAX;

  uint32_t awaited_ = 0;
  uint32_t limit_ = kUnlimited;
  Instant halved_at_ = Instant::min();
};

}  // namespace pagepool
