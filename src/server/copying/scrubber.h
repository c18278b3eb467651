#pragma once

#include "server/copying/mender.h"

namespace pagepool {

/// Checks all of a shard's pages in turn, so that damage which nobody reads is found while the other copy is
/// good. A pass is spread over a period.
///
/// A few pages are checked at each heartbeat however busy the shard is, which is all that a small one needs.
/// The rest is owed, and is done in short slices while no message is waiting.
class Scrubber {
 public:
  /// Half of the hour that is promised, which leaves room for busy stretches.
  static constexpr Duration kPeriod = 30min;

  Scrubber(ShardContext& context, Mender& mender, Duration period = kPeriod)
      : context_(context), mender_(mender), period_(period) {}

  void on_heartbeat();
  void on_turn();
  [[nodiscard]] PageKey next() const { return next_; }

 private:
  /// Stops early at the end of a pass.
  void check(uint64_t pages);

  ShardContext& context_;
  Mender& mender_;
  Duration period_;
  PageKey next_ = 0;
  double owed_pages_ = 0;
  std::optional<uint64_t> heard_;  ///< What had arrived by the last turn, if that asked for this one at once.
  Instant busy_until_{};
};

}  // namespace pagepool
