#pragma once

#include <memory>
#include <vector>

#include "server/copying/transfers.h"
#include "server/links/directory_link.h"
#include "server/links/holders.h"
#include "server/replication/replicator.h"

namespace pagepool {

/// Drives the moves of which this node is the source: revoke, copy, publish, remap, free.
class Mover {
 public:
  struct Parts {
    DirectoryLink& directory;
    Partners& partners;
    Holders& holders;
    const Replicator& replicator;
    Transfers& transfers;
  };

  Mover(NodeContext& context, Parts parts) : context_(context), parts_(parts) {}

  [[nodiscard]] bool is_frozen(PageKey key) const {
    return std::ranges::any_of(moves_, [&](const Move& move) { return move.frozen.contains(key); });
  }
  /// The start of `range`, up to its first frozen page.
  [[nodiscard]] Range until_frozen(Range range) const {
    for (const Move& move : moves_) {
      if (move.frozen.overlaps(range)) range.end = move.frozen.first;
    }
    return range;
  }

  /// Starts a move for a new intent, and takes any other change as the verdict on the intent that was there.
  void on_change(Range range, const Placement& placement);
  /// Whether `range` has gone to a target, so that freeing it is this object's job.
  [[nodiscard]] bool is_leaving(Range range) const {
    return std::ranges::any_of(leaving_,
                               [&](const Leaving& slice) { return slice.handover.range.covers(range); });
  }
  /// The target serves `handover.range`.
  void on_handover(const Handover& handover);
  /// Repeats the requests that the previous link to the directory may have lost.
  void on_new_directory();
  void on_heartbeat();
  void on_turn();

 private:
  enum class Step : uint8_t {
    kRevoking,
    kResting,   ///< Between slices.
    kFreezing,  ///< The slice's unfinished writes are finishing.
    kCopying,
    kPublishing,  ///< Only the directory's verdict ends this step.
    kAbandoned,
  };

  struct Move {
    Placement intent;
    Range whole;
    Range remaining;             ///< It starts at the intent's cursor.
    Duration notice_interval{};  ///< Between telling one holder and the next.
    Holders::RevocationId revocation = 0;
    Pacer pacer;
    Step step = Step::kRevoking;
    Range frozen;
    Instant frozen_at{};
    std::shared_ptr<Transfer> copy;
  };
  /// A published slice that is kept until the target serves it.
  struct Leaving {
    Handover handover;
    NodeId target{};
  };

  void begin(Range range, const Placement& intent);
  void advance(Move& move);
  [[nodiscard]] bool is_copying_to(NodeId target) const;
  void rest(Move& move);
  [[nodiscard]] PageStore::Prefix next_slice(const Move& move) const;
  void abandon(Move& move);
  void ask_directory(const Move& move);
  void take_verdict(Move& move, Range decided, const Placement& placement);
  void hand_over(const Move& move, Range range);
  void free(const Handover& handover);

  NodeContext& context_;
  Parts parts_;
  std::vector<Move> moves_;
  std::vector<Leaving> leaving_;
};

}  // namespace pagepool
