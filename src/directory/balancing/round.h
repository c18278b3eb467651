#pragma once

#include "directory/balancing/loads.h"
#include "directory/balancing/throttling.h"
#include "directory/planning/move_planner.h"

namespace pagepool::directory {

/// Of an overcommitted shard's memory. No move fills one further, so what leaves it does not come back.
inline constexpr double kNearlyFull = 0.9;

/// What the reasons for rebalancing share: the servers that take part, the pages to leave alone, and a gentle
/// way to start a move.
class Round {
 public:
  Round(Term& leaders_term, Chooser& pool_chooser, MovePlanner& pool_mover, const Loads& pool_loads,
        const Throttling& pool_throttling)
      : term(leaders_term),
        chooser(pool_chooser),
        mover(pool_mover),
        loads(pool_loads),
        throttling(pool_throttling) {}

  Term& term;
  Chooser& chooser;
  MovePlanner& mover;
  const Loads& loads;
  const Throttling& throttling;

  /// Takes stock. False if no server is ready.
  [[nodiscard]] bool begin();
  /// Those that may be given pages.
  [[nodiscard]] const std::vector<const ServerEntry*>& servers() const { return servers_; }
  /// The accesses a second that are a server's due, by its cores or its memory, whichever is more. Zero while
  /// the pool is too quiet for its load to matter.
  [[nodiscard]] double fair_load(const ServerEntry& server) const;

  /// A place on `server` that makes nothing worse, unless that it adds a partner.
  [[nodiscard]] std::optional<Offer> offer(const ServerEntry& server, const Replica& replica) const;
  /// The best place, or null. It may yet be one that offer() refuses.
  [[nodiscard]] const ShardEntry* choose(const Replica& replica) const;
  /// The part of its memory that written pages take.
  [[nodiscard]] double written_share(const ShardEntry& shard) const;
  /// Whether `to` is sure not to be left short of memory, even if `replica` is all written pages.
  [[nodiscard]] bool has_memory_for(const Replica& replica, const ShardEntry& to) const;
  /// How much of `replica` can go to `to`, which must not end up nearly full even if all of that is written.
  [[nodiscard]] uint64_t pages_that_fit(const Replica& replica, const ShardEntry& to) const;
  /// Whether `shard` has yet to report how many written pages some moves have brought it.
  [[nodiscard]] bool awaits_count(const ShardEntry& shard) const { return uncounted_.contains(shard.id()); }
  /// No move that it has a part in is under way, or has ended since its last report.
  [[nodiscard]] bool is_counted(const ShardEntry& shard) const;
  /// The placement of a run on the pair of shards that has most of `extent`. The rest is sent there in the
  /// end.
  [[nodiscard]] Placement home_of(Range extent) const;
  /// Some shard of `server` may receive one more move.
  [[nodiscard]] bool has_free_lane(const ServerEntry& server) const;
  [[nodiscard]] bool can_start(const Replica& replica, const ShardEntry& to) const;
  /// Returns the pages that it left for later moves, since one takes at most Settings::move_range_pages.
  Range start(const Replica& replica, const ShardEntry& to);
  /// Cancels the moves that are not for a drain or made by hand.
  void call_off();
  [[nodiscard]] uint64_t copies_moved() const { return copies_moved_; }

  /// Each keeps pages where they are, or are going, for Settings::pin_time. A pin outlives the leader.
  void pin(PageKey key);
  void hold(Range range) { holds_.assign(range, term.now() + term.settings.pin_time); }
  [[nodiscard]] bool is_held(Range range) const;
  void expire_holds();

 private:
  [[nodiscard]] bool has_free_lane(const ShardEntry& shard) const;
  [[nodiscard]] uint64_t uncounted_on(const ShardEntry& shard) const;
  [[nodiscard]] uint64_t most_written_in(const Replica& replica) const;

  std::vector<const ServerEntry*> servers_;
  double load_per_shard_ = 0;
  double load_per_page_ = 0;
  uint64_t copies_moved_ = 0;
  /// The most written pages that moves may have brought an overcommitted shard since it was last counted.
  absl::btree_map<ShardId, uint64_t> uncounted_;
  RangeMap<Instant> holds_;
  Trigger expiry_;
};

}  // namespace pagepool::directory
