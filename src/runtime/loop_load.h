#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace pagepool {

/// How much of a core one loop needs, as a percentage. It is kWhole if the loop should not share a thread.
class LoopLoad {
 public:
  static constexpr int kWhole = 100;

  /// A turn ran from `start` to `end`. `bulk_work` is any count that rises while the loop does bulk work.
  void on_turn(Instant start, Instant end, uint64_t bulk_work) {
    busy_ += end - start;
    if (end - start > kLongTurn) need_whole_core(end + kWindow);
    if (std::exchange(bulk_work_, bulk_work) != bulk_work) need_whole_core(end + kAfterBulkWork);
    if (end - window_start_ < kWindow) return;
    if (end >= whole_until_) percent_ = static_cast<int>(busy_ * kWhole / (end - window_start_));
    window_start_ = end;
    busy_ = {};
  }

  /// The loop's thread has stopped polling, so it has no core to save or to share.
  void on_sleep(Instant now) { need_whole_core(now + kWindow); }

  /// Any thread.
  [[nodiscard]] int percent() const { return percent_; }

 private:
  static constexpr Duration kWindow = 2ms;
  /// About twenty requests. Those of another loop should not wait behind more.
  static constexpr Duration kLongTurn = 300us;
  /// Longer than the pauses in a paced copy.
  static constexpr Duration kAfterBulkWork = 100ms;

  void need_whole_core(Instant until) {
    whole_until_ = std::max(whole_until_, until);
    if (percent_ != kWhole) percent_ = kWhole;
  }

  std::atomic<int> percent_ = kWhole;
  Instant window_start_{};
  Duration busy_{};
  Instant whole_until_{};
  uint64_t bulk_work_ = 0;
};

}  // namespace pagepool
