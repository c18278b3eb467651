#pragma once

#include <map>

#include "checks/arrivals.h"
#include "checks/committed_table.h"

namespace pagepool::sim {

/// P2, from the servers' stores: a version is on two servers before any host is told of it, and afterwards
/// only a crash takes it below two, unless the run could not be rebuilt from the second copy.
class Copies final : public NodeObserver {
 public:
  Copies(Pool& pool, CommittedTable& table, const Arrivals& arrivals);

  /// Looks at every page.
  void audit() const { audit(kEverything); }
  /// Counts only the servers that still ran when an operator asked, and was told that all pages have two
  /// copies.
  void audit_since(Time asked) const;

 private:
  void on_node_sent(Node& node, Socket& socket, const Frame& frame) override;
  void on_node_given(Node& node, Socket& socket, const Frame& frame) override;
  void on_node_step(Node& node) override;
  /// Called before `node` reads a View, which may make it discard what it holds.
  void note_witnessed(const Node& node);
  void on_shown(const Node& node, PageKey key, uint64_t version);
  void audit(Range range) const;
  [[nodiscard]] bool drops_useless_witness(const Placement& before, const Placement& after) const;
  void note_dropped(Range range, const Placement& before, const Placement& after);
  [[nodiscard]] bool had_backup_since(PageKey key, Time since) const;
  /// Two, or one if a useless witness held the second, even while its confirmation was still on its way.
  [[nodiscard]] size_t copies_due(PageKey key, uint64_t version) const;
  [[nodiscard]] size_t copies_of(PageKey key, uint64_t version, Time running_at = {}) const;

  Pool& pool_;
  const CommittedTable& table_;
  const Arrivals& arrivals_;
  std::map<PageKey, uint64_t> shown_;  ///< The highest version of each page that a node has told a host of.
  /// The useless witnesses that each run has dropped since it last had a whole backup.
  RangeMap<std::vector<NodeId>> dropped_;
  std::map<PageKey, uint64_t> witnessed_;  ///< The newest version of each page that one of those held.
  std::vector<Range> changed_;  ///< What the node that is running has been told of, and so may discard.
};

}  // namespace pagepool::sim
