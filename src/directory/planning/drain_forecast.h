#pragma once

#include <deque>
#include <optional>

#include "directory/term/term.h"

namespace pagepool::directory {

/// How fast a drain has gone of late, when it will end at that speed, and what keeps it from going faster.
class DrainForecast {
 public:
  /// What the drain's copies wait for, and on which server.
  struct Limit {
    Bottleneck bottleneck{};
    ServerId server{};
    auto operator<=>(const Limit&) const = default;
  };

  /// `sent` counts the pages whose bytes were sent, and `left` also the unwritten ones, which move for free.
  void observe(const Term& term, const ServerEntry& server, uint64_t left, uint64_t sent);

  [[nodiscard]] double pages_per_second() const;
  /// Empty until some copies have left.
  [[nodiscard]] std::optional<double> seconds_left() const;
  /// The one that most of its moves have reported in the last second or so. Empty if none has.
  [[nodiscard]] std::optional<Limit> limit() const;

 private:
  struct Sample {
    Instant time{};
    uint64_t left = 0;
    uint64_t sent = 0;
  };

  /// The part of the recent past in which copies left and no page was sent.
  struct Unwritten {
    double seconds = 0;
    uint64_t pages = 0;
  };

  [[nodiscard]] double seconds() const;
  [[nodiscard]] Unwritten unwritten() const;

  std::deque<Sample> recent_;
  uint64_t written_left_ = 0;
  absl::btree_map<Limit, double> votes_;
};

}  // namespace pagepool::directory
