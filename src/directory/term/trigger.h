#pragma once

#include <cstdint>

#include "base/time.h"

namespace pagepool::directory {

/// Tells whether something has happened since it last said so, or else enough time has passed.
class Trigger {
 public:
  /// `events` is any count that rises when the work is needed.
  [[nodiscard]] bool fires(Instant now, Duration period, uint64_t events = 0) {
    if (events == events_ && now < next_) return false;
    events_ = events;
    next_ = now + period;
    return true;
  }

 private:
  uint64_t events_ = 0;
  Instant next_ = Instant::min();
};

}  // namespace pagepool::directory
