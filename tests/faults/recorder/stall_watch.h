#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <thread>

namespace pagepool::recorder {

[[nodiscard]] inline std::chrono::nanoseconds monotonic_now() {
  return std::chrono::steady_clock::now().time_since_epoch();
}

/// Adds up the time for which this process was stopped, or one of its threads waited for a processor, so that
/// a call's lateness is blamed on the library only if it had the chance to be on time.
class StallWatch {
 public:
  /// As of a few milliseconds ago. Cheap.
  [[nodiscard]] std::chrono::nanoseconds recent_total() const { return recent_total_; }
  [[nodiscard]] std::chrono::nanoseconds total() const { return overslept() + queued(); }

 private:
  static constexpr std::chrono::milliseconds kTick{20};

  [[nodiscard]] std::chrono::nanoseconds overslept() const {
    const std::chrono::nanoseconds ongoing = monotonic_now() - woke_.load() - kTick;
    return overslept_.load() + std::max(ongoing, std::chrono::nanoseconds{});
  }

  [[nodiscard]] static std::chrono::nanoseconds queued() {
    std::chrono::nanoseconds sum{};
    for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
      int64_t running = 0;
      int64_t waiting = 0;
      std::ifstream(thread.path() / "schedstat") >> running >> waiting;
      sum += std::chrono::nanoseconds(waiting);
    }
    return sum;
  }

  void watch(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::this_thread::sleep_for(kTick);
      overslept_ = overslept();
      woke_ = monotonic_now();
      recent_total_ = total();
    }
  }

  std::atomic<std::chrono::nanoseconds> overslept_{};
  std::atomic<std::chrono::nanoseconds> recent_total_{};
  std::atomic<std::chrono::nanoseconds> woke_ = monotonic_now();
  std::jthread thread_{[this](const std::stop_token& stop) { watch(stop); }};
};

}  // namespace pagepool::recorder
