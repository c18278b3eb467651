#pragma once

#include "directory/balancing/loads.h"

namespace pagepool::directory {

/// The most that a server is to hold.
struct Limit {
  uint64_t primaries = 0;
  uint64_t copies = 0;
};

/// The time for which a server keeps a Limit.
struct Probation {
  /// True if it begins now. Each one is twice as long as the last.
  bool extend(Instant now, Duration first);

  uint32_t strikes = 0;
  Instant until = Instant::min();
};

/// Finds the servers that get much less CPU time than the rest, or whose ports carry less, by their own word.
///
/// Such a server is *throttled*, and is to hold less. That keeps both replicas of every page, so it is done on
/// far less evidence than sickness needs. None of it is committed.
class Throttling {
 public:
  Throttling(Term& term, const Loads& loads) : term_(term), loads_(loads) {}

  void observe();
  /// Once in each health round. A server whose port still has a queue gets a lower limit.
  void observe_ports();

  /// As of the last observe().
  [[nodiscard]] bool lacks_cpu(const ServerEntry& server) const;
  /// It has handed over pages for its port's sake since the health round before.
  [[nodiscard]] bool is_shedding(const ServerEntry& server) const;
  /// Empty for nearly all. A server may have a limit on trial, and not yet be throttled.
  [[nodiscard]] std::optional<Limit> limit_of(const ServerEntry& server) const;
  [[nodiscard]] bool is_throttled(const ServerEntry& server) const;
  /// Counts the times that a limit has been set.
  [[nodiscard]] uint64_t findings() const { return findings_; }

 private:
  struct Case {
    uint64_t process = 0;
    Probation cpu;
    Instant lacked_cpu = Instant::min();
    Probation port;
    Limit limit;  ///< While `port` lasts.
    uint32_t queued_rounds = 0;
    uint64_t held = 0;  ///< Its primaries and its copies, at the last health round.
    bool is_shedding = false;
  };

  [[nodiscard]] Case& case_of(const ServerEntry& server);
  [[nodiscard]] const Case& case_of(const ServerEntry& server) const;
  void on_lack(const ServerEntry& server, CpuShares own, CpuShares usual);
  void lower_limit(const ServerEntry& server, double work);

  Term& term_;
  const Loads& loads_;
  absl::btree_map<ServerId, Case> cases_;
  Instant observed_{};
  uint64_t findings_ = 0;
};

}  // namespace pagepool::directory
