#pragma once

#include "directory/planning/move_planner.h"

namespace pagepool::directory {

/// Why `server` can never be restarted without a cost to accesses, as things are. Empty if it can.
[[nodiscard]] std::string why_not_restart(const Term& term, const ServerEntry& server, bool allow_same_zone);

/// Takes the servers that are queued for a restart through its steps, one at a time. All that it needs is in
/// the table, so the next leader goes on. docs/internals/protocol/absences.md.
class Restarter {
 public:
  Restarter(Term& term, Chooser& chooser, MovePlanner& mover)
      : term_(term), chooser_(chooser), mover_(mover) {}

  void run(bool draining);
  /// A server is past the queue, so its share of the primaries is meant to be uneven.
  [[nodiscard]] bool is_busy() const { return busy_; }
  /// What the restart waits for, if that is not its own steps.
  [[nodiscard]] const std::string& obstacle() const { return obstacle_; }

 private:
  void begin_next(bool draining);
  /// Drops the order of a server that has started again by itself, or has been given up.
  [[nodiscard]] bool drops_order(const ServerEntry& server);
  [[nodiscard]] std::string find_obstacle(const ServerEntry& server, bool draining) const;
  void hand_over(const ServerEntry& server, bool draining);
  void send_away(const ServerEntry& server);
  void await(const ServerEntry& server);
  void take_back(const ServerEntry& server);
  void start_swaps(const ShardEntry& shard, const std::function<std::vector<Replica>()>& primaries);
  void fail(const ServerEntry& server, std::string_view reason);
  [[nodiscard]] bool is_ready(const ServerEntry& server) const;
  [[nodiscard]] uint64_t unix_ms() const { return term_.outbox.date(term_.now()) / 1ms; }
  [[nodiscard]] bool is_overdue(const Absence& absence) const;

  Term& term_;
  Chooser& chooser_;
  MovePlanner& mover_;
  Trigger trigger_;
  bool busy_ = false;
  std::string obstacle_;
  uint64_t roll_call_ = 0;  ///< The index of the one that is under way, if any.
};

}  // namespace pagepool::directory
