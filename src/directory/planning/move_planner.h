#pragma once

#include <variant>

#include "directory/planning/repair_planner.h"

namespace pagepool::directory {

/// One replica of an idle run, which could be moved.
struct Replica {
  Range range;
  const ShardEntry* holder = nullptr;
  const ShardEntry* mate = nullptr;  ///< Holds the other replica.
  bool is_primary = false;

  [[nodiscard]] const ShardEntry& sender() const { return is_primary ? *holder : *mate; }
  [[nodiscard]] Need need() const {
    return {.pages = range.size(),
            .beside = mate,
            .replacing = holder,
            .keep_zones_apart = holder->server->zone() != mate->server->zone()};
  }
};

/// Moves that a shard has been given and has yet to finish. It gets the next before the last has ended, so
/// that the beat, the commit and the revocation between them cost no time, however few written pages each
/// has.
struct Backlog {
  static constexpr uint64_t kPagesAhead = 1024;
  /// Moves share their sender's pace, so many at once make small chunks and end in bursts. It gets more than
  /// a few only if they are very short.
  static constexpr size_t kFewMoves = 4;
  static constexpr size_t kMostMoves = 32;

  size_t moves = 0;
  uint64_t pages = 0;  ///< Those that are likely to be written.
  uint64_t enough = kPagesAhead;
  uint64_t enough_of_many = kPagesAhead / 2;

  [[nodiscard]] bool wants_more(size_t least_moves) const {
    return moves < least_moves ||
           (moves < kMostMoves && pages < (moves < kFewMoves ? enough : enough_of_many));
  }
};

/// Starts and ends moves, and decides on what their senders ask for.
class MovePlanner {
 public:
  using Request = std::variant<Publish, Abandon, Filled>;

  MovePlanner(Term& term, RepairPlanner& repairer) : term_(term), repairer_(repairer) {}

  /// Empty unless the run at `key` is idle.
  [[nodiscard]] std::optional<Replica> replica_at(PageKey key, bool primary) const;
  /// For each partner of `shard`, the first replica of that kind which `shard` shares with it and `may_move`.
  /// The search begins at the key `from`, and wraps round.
  [[nodiscard]] std::vector<Replica> replicas_on(const ShardEntry& shard, bool primary,
                                                 const std::function<bool(Range)>& may_move = {},
                                                 PageKey from = 0) const;

  /// The most moves that a shard sends, or receives, at a time. It only bounds the shard's lists: how fast
  /// they go is for the servers' copy budgets.
  static constexpr size_t kMostMoves = 48;

  /// Both holders are ready, and the sender has no repair and fewer than `most` moves to send.
  [[nodiscard]] bool can_send(const Replica& replica, size_t most = kMostMoves) const;
  /// `shard` has no repair, and fewer than kMostMoves arriving.
  [[nodiscard]] static bool can_receive(const ShardEntry& shard);
  /// The part of a shard's copies that is written. Shards say how many pages they hold, and not which.
  [[nodiscard]] double density(const ShardEntry& shard) const;
  /// Of the moves in which `shard` has a part, those that pass the test.
  [[nodiscard]] Backlog backlog(const ShardEntry& shard, const std::function<bool(const Move&)>& test) const;
  /// A primary's range is cut to the longest intent. Returns the pages that will move.
  uint64_t start(const Replica& replica, const ShardEntry& to);
  /// Starts to make the backup of a primary replica its primary, which copies no page.
  /// `slice` may be larger than the setting, to hurry it.
  void swap(const Replica& primary, uint64_t slice = 0);
  void cancel_if(const std::function<bool(Range, const Move&)>& is_unwanted);
  /// Counts the moves and repairs that have ended, however they did.
  [[nodiscard]] uint64_t endings() const { return endings_; }
  [[nodiscard]] uint64_t slices_published() const { return slices_published_; }

  /// A move's request waits for the next beat. A repair's is decided at once.
  void on_request(ShardId sender, const Request& request);
  /// Decides the requests whose beat has come.
  void run();
  [[nodiscard]] Instant due() const { return due_; }
  /// Whether the next beat will likely need a commit, which others can share. If so it is due().
  [[nodiscard]] bool join_beat();

 private:
  void decide(ShardId sender, const Publish& publish);
  void decide(ShardId sender, const Abandon& abandon);
  void decide(ShardId sender, const Filled& filled);
  void move_primary(Range range, const ShardEntry& to, uint64_t slice = 0);
  void cancel(Range range, const Placement& placement);

  Term& term_;
  RepairPlanner& repairer_;
  std::vector<std::pair<ShardId, Request>> requests_;
  Instant due_ = kNever;
  Instant last_asked_ = Instant::min();  ///< The latest beat for which there was a request.
  uint64_t endings_ = 0;
  uint64_t slices_published_ = 0;
};

/// How many of the moves in which `shard` has a part pass the test.
template <typename Test>
[[nodiscard]] size_t count_moves(const ShardEntry& shard, Test&& test) {
  size_t count = 0;
  shard.moves.for_each(kEverything, [&](Range /*range*/, const Move& move) { count += test(move) ? 1 : 0; });
  return count;
}

[[nodiscard]] inline size_t moves_sent_by(const ShardEntry& shard) {
  return count_moves(shard, [&](const Move& move) { return move.sender == shard.id(); });
}

}  // namespace pagepool::directory
