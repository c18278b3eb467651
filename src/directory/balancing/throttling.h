#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// Finds the servers that are denied much more of their CPU time than the rest, by their own word.
///
/// Such a server is *throttled*, and is to be primary of nothing. That copies no page and keeps both
/// replicas, so it is done on far less evidence than sickness needs. None of it is committed.
class Throttling {
 public:
  explicit Throttling(Term& term) : term_(term) {}

  void observe();
  /// As of the last observe().
  [[nodiscard]] bool lacks_cpu(const ServerEntry& server) const;
  /// It lacks CPU time, or has not had enough for long.
  [[nodiscard]] bool is_throttled(const ServerEntry& server) const { return probation_left(server) > 0s; }
  [[nodiscard]] Duration probation_left(const ServerEntry& server) const;
  /// Counts the times that a server has become throttled.
  [[nodiscard]] uint64_t findings() const { return findings_; }

 private:
  struct Case {
    uint64_t process = 0;
    uint32_t strikes = 0;
    Instant lacked_cpu{};
  };

  void on_lack(const ServerEntry& server, CpuShares own, CpuShares usual);

  Term& term_;
  absl::btree_map<ServerId, Case> cases_;
  Instant observed_{};
  uint64_t findings_ = 0;
};

}  // namespace pagepool::directory
