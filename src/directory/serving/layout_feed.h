#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <map>

#include "directory/term/term.h"
#include "protocol/layout_messages.h"

namespace pagepool::directory {

/// Tells clients what has changed in the layouts that they hold. It does so in rounds and at a bounded pace,
/// so that neither a drain nor a failover has it write to every client at once.
class LayoutFeed {
 public:
  explicit LayoutFeed(Term& term) : term_(term) {}

  /// False if no working client would ask this.
  [[nodiscard]] bool on_follow(LinkId link, const FollowLayouts& follow);
  /// Returns when it has more to send.
  [[nodiscard]] Instant run();

 private:
  struct Follower {
    absl::btree_set<uint32_t> regions;
    uint64_t index = 0;                         ///< It has been sent every change to those up to here.
    absl::btree_map<uint32_t, uint64_t> added;  ///< Its other regions, each with such an index.
    uint64_t mark = 0;
    uint64_t told = 0;  ///< The index that it was last sent.
    bool needs_position = false;
    TenantId tenant{};  ///< A region that it may not read is, to it, one that was dropped.
  };
  struct Changed {
    RangeSet pages;
    absl::btree_set<uint32_t> dropped;
    absl::btree_set<uint32_t> grown;  ///< Or perhaps.
  };

  [[nodiscard]] uint64_t emptied_servers();
  void begin_round();
  /// These pay for their work out of the pace.
  [[nodiscard]] Changed catch_up(Follower& follower);
  void tell(LinkId link, Follower& follower);

  Term& term_;
  std::map<LinkId, Follower> followers_;
  std::deque<LinkId> line_;  ///< The followers that this round has yet to reach.
  Trigger round_;
  Trigger positions_;
  Trigger count_;
  uint64_t emptied_ = 0;
  Instant paid_to_{};
};

}  // namespace pagepool::directory
