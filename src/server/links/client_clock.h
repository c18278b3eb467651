#pragma once

#include "base/time.h"
#include "protocol/settings.h"

namespace pagepool {

/// Measures the age of a read lease by a client's clock, for the case that this shard's own has stood still.
class ClientClock {
 public:
  /// A message that the client stamped `sent` is here at `now`.
  void observe(Instant sent, Instant now, const Settings& settings) {
    // A reading is of use only for leases asked for after it. Keeping one that is a whole lease old covers
    // all.
    if (newer_.here != kNever && now - newer_.here < settings.read_lease) return;
    older_ = newer_;
    newer_ = {sent, now};
  }

  /// Whether the client's clock proves that it stamped `sent` less than `length` after this shard's clock
  /// read `asked`.
  [[nodiscard]] bool is_within(Instant sent, Instant asked, Duration length, const Settings& settings) const {
    const auto proves = [&](const Reading& reading) {
      if (reading.here >= asked) return false;
      // A stop of our clock can only shorten `before_asking`, which makes the read look later.
      const Duration before_asking = asked - reading.here;
      return sent < reading.there + before_asking - settings.drift_over(before_asking) + length;
    };
    // A reading that has waited in a queue makes every read look later by as much.
    return proves(newer_) || proves(older_);
  }

 private:
  struct Reading {
    Instant there{};
    Instant here = kNever;
  };

  Reading older_;
  Reading newer_;
};

}  // namespace pagepool
