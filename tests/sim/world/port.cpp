#include "world/port.h"

#include <algorithm>

namespace pagepool::sim {

Duration PortOptions::time_for(size_t bytes) const {
  return bits_per_second == 0 ? 0ns : Duration(bytes * 8'000'000'000 / bits_per_second);
}

Duration PortOptions::time_for_packets(size_t packets) const {
  return packets_per_second == 0 ? 0ns : Duration(packets * 1'000'000'000 / packets_per_second);
}

std::optional<Time> Port::cross(Time now, size_t bytes) {
  const Time start = std::max(now, empties_);
  if (start < throttled_until_)
    return empties_ = std::min(start + byte_time_ * static_cast<int64_t>(bytes), throttled_until_);
  const Duration longest =
      options_.time_for(options_.queue_bytes) + options_.time_for_packets(options_.queue_packets);
  if (now >= throttled_until_ && start - now > longest) {
    ++record_.drops;
    return std::nullopt;
  }
  record_.longest_wait = std::max(record_.longest_wait, start - now);
  ++record_.packets;
  return empties_ = start + options_.time_for(bytes) + options_.time_for_packets(1);
}

void Port::throttle(Duration byte_time, Time until) {
  byte_time_ = byte_time;
  throttled_until_ = std::max(throttled_until_, until);
}

}  // namespace pagepool::sim
