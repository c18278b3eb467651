#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "protocol/client_usage.h"
#include "protocol/operations.h"

namespace pagepool {

/// Counts a client's accesses and their bytes, and the time for which any is under way. It reads no clock.
class UsageMeter {
 public:
  /// An access begins, and no other is under way.
  void on_busy(Instant now) {
    busy_since_ = now;
    covers_from_ = std::min(covers_from_, now);
  }
  /// The last access under way has ended.
  void on_idle(Instant now) { waited_ += now - std::exchange(busy_since_, kNever); }

  void count(const Request& request, bool reads_whole_page) {
    if (is_write(request.operation)) {
      ++counts_.writes;
      counts_.written_bytes += is_on_word(request.operation) ? kWordSize : size_of_input(request);
    } else {
      ++counts_.reads;
      counts_.read_bytes += reads_whole_page ? kPageSize : size_of_output(request);
    }
  }

  /// Empty if it has been idle since the last call. That time then goes into the next that is not.
  [[nodiscard]] ClientUsage take(Instant now) {
    if (busy_since_ != kNever) waited_ += now - std::exchange(busy_since_, now);
    const Duration waited = std::max(std::exchange(waited_, {}), Duration{});
    if (waited == Duration{} && counts_ == ClientUsage{}) return {};
    const Duration elapsed = std::min(now - std::exchange(covers_from_, now), kLongestCover);
    counts_.elapsed_us = std::max(elapsed, waited) / 1us;
    counts_.waited_us = waited / 1us;
    return std::exchange(counts_, {});
  }

 private:
  /// So that a long rest does not hide the waits that follow it.
  static constexpr Duration kLongestCover = 5s;

  ClientUsage counts_;
  Duration waited_{};
  Instant busy_since_ = kNever;
  Instant covers_from_ = kNever;
};

}  // namespace pagepool
