#pragma once

#include <deque>
#include <functional>

#include "protocol/agent_messages.h"
#include "protocol/machine.h"
#include "protocol/settings.h"

namespace pagepool::agent {

/// The channels of guests that have hung up without leaving the pool.
///
/// Such a guest is dead, or will dial again. A dead one would count as a client until it timed out, so the
/// agent leaves in its name. It first waits out the guest's lease, so that a client which is no longer listed
/// has no write that can still land.
class Departures {
 public:
  /// True only if the process with that id is certain to have ended.
  using HasEnded = std::function<bool(uint32_t)>;

  Departures(Network& network, const Settings& settings) : network_(network), settings_(settings) {}

  void watch_with(HasEnded has_ended) { has_ended_ = std::move(has_ended); }
  [[nodiscard]] bool has_ended(uint32_t process) const {
    return process != 0 && has_ended_ && has_ended_(process);
  }
  /// `process` is zero if it is not known.
  void add(LinkId directory, uint64_t channel, uint32_t process, Instant now);
  /// The link to the directory has gone, and its channels with it.
  void clear() { waiting_.clear(); }
  [[nodiscard]] Instant on_turn(LinkId directory, Instant now);

 private:
  struct Departure {
    uint64_t channel = 0;
    uint32_t process = 0;
    Instant due{};
  };

  /// When every lease that has been given so far will have run out.
  Instant leases_end(Instant now);
  void end_first(LinkId directory);

  Network& network_;
  const Settings& settings_;
  HasEnded has_ended_;
  std::deque<Departure> waiting_;
  Duration span_{};  ///< A lease and its drift, by the settings as we last saw them.
  Instant leases_end_{};
};

}  // namespace pagepool::agent
