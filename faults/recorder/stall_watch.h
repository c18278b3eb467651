#pragma once

#include <atomic>
#include <chrono>
#include <thread>

namespace pagepool::recorder {

[[nodiscard]] inline std::chrono::nanoseconds monotonic_now() {
  return std::chrono::steady_clock::now().time_since_epoch();
}

/// Adds up the time for which this process was stopped or kept off the processors, so that a call's lateness
/// is blamed on the library only if it had the chance to be on time.
class StallWatch {
 public:
  [[nodiscard]] std::chrono::nanoseconds total() const {
    const std::chrono::nanoseconds ongoing = monotonic_now() - last_.load() - kTick;
    return total_.load() + std::max(ongoing, std::chrono::nanoseconds{});
  }

 private:
  static constexpr std::chrono::milliseconds kTick{5};

  void watch(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::this_thread::sleep_for(kTick);
      total_ = total();
      last_ = monotonic_now();
    }
  }

  std::atomic<std::chrono::nanoseconds> total_{};
  std::atomic<std::chrono::nanoseconds> last_ = monotonic_now();
  std::jthread thread_{[this](const std::stop_token& stop) { watch(stop); }};
};

}  // namespace pagepool::recorder
