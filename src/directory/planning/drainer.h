#pragma once

#include <absl/container/flat_hash_map.h>

#include "directory/planning/drain_forecast.h"
#include "directory/planning/move_planner.h"

namespace pagepool::directory {

struct DrainProgress {
  uint64_t pages_sent = 0;
  std::string_view blocked;  ///< Why nothing moves, if it should.
  DrainForecast forecast;
};

/// Empties the servers that the table says are draining or sick.
class Drainer {
 public:
  Drainer(Term& term, Chooser& chooser, MovePlanner& mover) : term_(term), chooser_(chooser), mover_(mover) {}

  /// Begins, changes or ends a drain, and cancels the moves that no longer fit.
  void set_order(const ServerEntry& server, DrainOrder order);
  void run();

  /// Some drain has copies left, is not paused, and has not been blocked for Settings::rebalance_delay.
  [[nodiscard]] bool is_busy() const { return busy_; }
  /// The most bytes a second that a server's drain may copy, or zero for no limit. Unless the operator says,
  /// many partners share a rate: each could fill its link, but its accesses would then wait far longer.
  [[nodiscard]] uint64_t rate_of(const ServerEntry& server) const;
  /// The weight by which `sender` shares that rate.
  [[nodiscard]] uint64_t weight_of(const ServerEntry& server, ShardId sender) const;
  [[nodiscard]] DrainProgress progress(const ServerEntry& server) const;
  [[nodiscard]] bool is_safe_to_switch_off(const ServerEntry& server) const;

 private:
  struct Drain {
    DrainProgress progress;
    Instant last_unblocked{};
    /// Also those that have sent all they had, and so are partners no longer. Not those that have failed.
    absl::btree_set<ServerId> partners;
    absl::flat_hash_map<ShardId, uint64_t> shared;  ///< The most pages that each shard has had with it.
    bool lacks_zone = false;  ///< The only places for some copy are in the zone of its page's other copy.
  };

  [[nodiscard]] size_t partners_of(const ServerEntry& server) const;
  [[nodiscard]] bool partners_send(const ServerEntry& server) const;
  /// Backlog::enough for one partner of `shard`.
  [[nodiscard]] uint64_t pages_ahead_of_partner(const ShardEntry& shard) const;
  /// How much of the extent of `primary` its partner is handed at a time.
  [[nodiscard]] uint64_t piece_of(const Replica& primary) const;
  [[nodiscard]] bool wants_move(const Replica& replica) const;
  [[nodiscard]] bool start_swap(Replica primary);
  void note_partners(const ServerEntry& server, Drain& drain) const;
  void advance(const ServerEntry& server, Drain& drain);
  /// Cancels one move of a slower drain that keeps a copy on `server` from leaving. False if there is none.
  [[nodiscard]] bool overtake_slower_drain(const ServerEntry& server, Drain& drain);
  /// The condition of the server's order that no longer holds, or nothing.
  [[nodiscard]] std::string_view broken_condition(const ServerEntry& server) const;
  [[nodiscard]] std::string_view trouble_with_replacement(const ServerEntry& server) const;
  void start_moves(const ServerEntry& server, Drain& drain);
  [[nodiscard]] std::string_view why_nothing_moves(const ServerEntry& server, const Drain& drain) const;
  [[nodiscard]] bool start_one(const ShardEntry& shard, bool primary, Drain& drain);
  /// May cut `replica` short, to what there is room for.
  [[nodiscard]] const ShardEntry* find_room(Replica& replica, Drain& drain);
  [[nodiscard]] const ShardEntry* choose_target(const Replica& replica, Drain& drain);
  [[nodiscard]] const ShardEntry* choose(const Need& need, const ServerEntry* only);
  /// Null unless its drain names one that the table lists.
  [[nodiscard]] const ServerEntry* replacement_of(const ServerEntry& server) const;
  [[nodiscard]] const ShardEntry* target_of_neighbour(const Replica& replica) const;

  Term& term_;
  Chooser& chooser_;
  MovePlanner& mover_;
  absl::btree_map<ServerId, Drain> drains_;
  Trigger trigger_;
  uint64_t orders_ = 0;
  bool busy_ = false;
};

/// The copies that are on `server`, or that a repair may still need from it.
[[nodiscard]] uint64_t copies_left_on(const ServerEntry& server);
/// The same, less those that unfinished moves have sent, if its drain has sent `sent` in all. Many partners
/// may each be half way through a run. It is zero only when no copy is left.
[[nodiscard]] uint64_t copies_left_to_send(const ServerEntry& server, uint64_t sent);

}  // namespace pagepool::directory
