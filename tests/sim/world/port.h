#pragma once

#include <optional>
#include <utility>

#include "world/world.h"

namespace pagepool::sim {

struct PortOptions {
  uint64_t bits_per_second = 0;  ///< Zero is no limit.
  size_t queue_bytes = 0;
  /// Each frame, and each step of a handshake, is a packet. Zero is no limit.
  uint64_t packets_per_second = 0;
  size_t queue_packets = 0;

  [[nodiscard]] Duration time_for(size_t bytes) const;
  [[nodiscard]] Duration time_for_packets(size_t packets) const;
};

/// One direction of a computer's link. Frames cross it one at a time, and wait for their turn in a queue.
class Port {
 public:
  /// What its queue has been like.
  struct Record {
    Duration longest_wait{};
    uint64_t drops = 0;
    uint64_t packets = 0;  ///< That have crossed.
  };

  Port() = default;
  explicit Port(PortOptions options) : options_(options) {}

  /// When a frame that comes now will have crossed. Empty if the queue is full, and the frame is dropped.
  [[nodiscard]] std::optional<Time> cross(Time now, size_t bytes);
  /// Until then each byte takes `byte_time`, and the kernel keeps whatever has to wait.
  void throttle(Duration byte_time, Time until);
  [[nodiscard]] bool counts_packets() const { return options_.packets_per_second > 0; }
  /// Since the last call.
  Record take_record() { return std::exchange(record_, {}); }

 private:
  PortOptions options_;
  Time empties_{};
  Time throttled_until_{};
  Duration byte_time_{};
  Record record_;
};

}  // namespace pagepool::sim
