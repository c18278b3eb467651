#pragma once

#include "directory/planning/repairer.h"

namespace pagepool::directory {

/// One replica of an idle run, which could be moved.
struct Replica {
  Range range;
  const NodeEntry* holder = nullptr;
  const NodeEntry* mate = nullptr;  ///< Holds the other replica.
  bool is_primary = false;

  [[nodiscard]] const NodeEntry& sender() const { return is_primary ? *holder : *mate; }
  [[nodiscard]] Need need() const {
    return {.pages = range.size(),
            .beside = mate,
            .replacing = holder,
            .keep_zones_apart = holder->server->zone() != mate->server->zone()};
  }
};

/// Starts and ends moves, and gives the verdict on what their senders ask for.
class Mover {
 public:
  Mover(Term& term, Repairer& repairer) : term_(term), repairer_(repairer) {}

  /// Empty unless the run at `key` is idle.
  [[nodiscard]] std::optional<Replica> replica_at(PageKey key, bool primary) const;
  /// For each partner of `node`, the first replica of that kind which `node` shares with it and `may_move`.
  [[nodiscard]] std::vector<Replica> replicas_on(const NodeEntry& node, bool primary,
                                                 const std::function<bool(Range)>& may_move = {}) const;

  /// The most moves that a node sends, or receives, at a time. It only bounds the node's lists: how fast they
  /// go is for the servers' copy budgets.
  static constexpr size_t kMostMoves = 48;

  /// Both holders are ready, and the sender has no repair and fewer than `most` moves to send.
  [[nodiscard]] bool can_send(const Replica& replica, size_t most = kMostMoves) const;
  /// `node` has no repair, and fewer than `most` moves arriving.
  [[nodiscard]] static bool can_receive(const NodeEntry& node, size_t most = kMostMoves);
  /// A primary's range is cut to the longest intent. Returns the pages that will move.
  uint64_t start(const Replica& replica, const NodeEntry& to);
  /// Starts to make the backup of a primary replica its primary, which copies no page.
  void swap(const Replica& primary);
  void cancel_if(const std::function<bool(Range, const Move&)>& is_unwanted);
  /// Counts the moves and repairs that have ended, however they did.
  [[nodiscard]] uint64_t endings() const { return endings_; }
  [[nodiscard]] uint64_t slices_published() const { return slices_published_; }

  void on_request(NodeId sender, const Publish& publish);
  void on_request(NodeId sender, const Abandon& abandon);
  void on_request(NodeId sender, const Filled& filled);

 private:
  void move_primary(Range range, const NodeEntry& to);
  void cancel(Range range, const Placement& placement);

  Term& term_;
  Repairer& repairer_;
  uint64_t endings_ = 0;
  uint64_t slices_published_ = 0;
};

/// How many of the moves in which `node` has a part pass the test.
template <typename Test>
[[nodiscard]] size_t count_moves(const NodeEntry& node, Test&& test) {
  size_t count = 0;
  node.moves.for_each(kEverything, [&](Range /*range*/, const Move& move) { count += test(move) ? 1 : 0; });
  return count;
}

[[nodiscard]] inline size_t moves_sent_by(const NodeEntry& node) {
  return count_moves(node, [&](const Move& move) { return move.sender == node.id(); });
}

}  // namespace pagepool::directory
