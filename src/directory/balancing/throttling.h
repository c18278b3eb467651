#pragma once

#include "directory/balancing/ports.h"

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
/// Such a server is *throttled*, and is to hold less. That keeps both replicas of every page, so it is done
/// on far less evidence than sickness needs. None of it is committed.
class Throttling {
 public:
  Throttling(Term& term, const Loads& loads) : term_(term), loads_(loads) {}

  void observe();
  /// Once in each health round. A server whose port still has a queue gets a lower limit.
  void observe_ports();

  /// As of the last observe().
  [[nodiscard]] bool lacks_cpu(const ServerEntry& server) const;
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
    Instant lacking_since = kNever;
    Probation port;
    std::optional<Limit> limit;  ///< From its last step, while either lasts.
    uint32_t trials = 0;         ///< Steps that it has been given in that time without being found slow.
    uint32_t full_rounds = 0;    ///< In a row.
    PortLoad capacity;           ///< The most that it has carried in them.
  };

  [[nodiscard]] Case& case_of(const ServerEntry& server);
  [[nodiscard]] const Case& case_of(const ServerEntry& server) const;
  [[nodiscard]] Duration first_probation() const;
  void on_lack(const ServerEntry& server, CpuShares own, CpuShares usual);
  void lower_limit(const ServerEntry& server, uint64_t one_in);
  void on_full_port(const ServerEntry& server, PortLoad carried, PortLoad usual);
  [[nodiscard]] bool may_try(const Case& known) const;

  Term& term_;
  const Loads& loads_;
  absl::btree_map<ServerId, Case> cases_;
  Instant observed_{};
  PortLoad usual_;  ///< At the last health round.
  uint64_t findings_ = 0;
};

}  // namespace pagepool::directory
