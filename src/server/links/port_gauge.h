#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <mutex>

#include "base/time.h"

namespace pagepool {

/// Whether a queue stands at this server's port, which its clients cannot tell from a delay of their own.
///
/// Heartbeats to all partners cross the port, so one quick answer from any of them shows that it has none.
/// All shards call this from their own threads.
class PortGauge {
 public:
  /// A pause of the machine delays the Pings of one heartbeat, but not those of the next.
  void on_asked(Instant now, Duration heartbeat) {
    if (is_awaiting()) return;
    const std::lock_guard lock(mutex_);
    queued_from_.store(now + heartbeat + usual_ + kLeastQueue, std::memory_order_relaxed);
  }

  void on_answered(Duration round_trip, Instant now) {
    if (!is_awaiting()) return;
    const std::lock_guard lock(mutex_);
    // While windows hold a queue at their target, it must not become the usual delay.
    if (has_queue(now)) calm_from_ = now + kCalm;
    if (now >= calm_from_ || samples_ < kFirstSamples) {
      samples_ = std::min(samples_ + 1, kMostSamples);
      usual_ += (std::min(round_trip, kLongestUsual) - usual_) / samples_;
    }
    if (round_trip <= usual_ + kLeastQueue) queued_from_.store(kNever, std::memory_order_relaxed);
  }

  [[nodiscard]] bool has_queue(Instant now) const {
    return now > queued_from_.load(std::memory_order_relaxed);
  }

 private:
  /// Half of what the clients' windows aim at.
  static constexpr Duration kLeastQueue = 10ms;
  static constexpr Duration kLongestUsual = 50ms;
  /// As long as a window's limit lasts.
  static constexpr Duration kCalm = 10s;
  static constexpr int64_t kFirstSamples = 16;
  static constexpr int64_t kMostSamples = 256;

  [[nodiscard]] bool is_awaiting() const { return queued_from_.load(std::memory_order_relaxed) != kNever; }

  std::atomic<Instant> queued_from_ = kNever;  ///< Unless a quick answer comes first.
  std::mutex mutex_;
  Duration usual_{};  ///< The mean round trip, which is long where the network's own delay varies.
  int64_t samples_ = 0;
  Instant calm_from_ = Instant::min();
};

}  // namespace pagepool
