#pragma once

#include "directory/table/transitions.h"
#include "directory/term/trigger.h"
#include "directory/term/views.h"

namespace pagepool::directory {

/// What all parts of a leader share for one term, and their only way to change the table: each change is
/// applied at once, queued for etcd, and told to those whom it concerns once it is committed.
class Term {
 public:
  Term(Network& network, const Table& ledger_table, LedgerWriter& log, const Settings& pool_settings,
       Instant now);

  const Settings& settings;
  const Table& table;
  Outbox outbox;
  Watch watch;
  Views views;

  [[nodiscard]] Instant now() const { return watch.now(); }
  /// What is sent from now on waits for a later commit, which proves that we still led when it was decided.
  /// Returns that commit's number.
  uint64_t confirm();

  void put_run(Range range, Placement placement);
  void put_node(const NodeRecord& record);
  void forget_node(NodeId node);
  void drop_region(uint32_t region, Caller caller);
  void seal_region(uint32_t region);
  void retire_host(HostId host);
  /// For a change that no node or host needs to hear of.
  void record(const Change& change) { log_.record(change); }

  [[nodiscard]] uint32_t format_level() const { return log_.level(); }
  [[nodiscard]] Levels own_levels() const { return log_.supported(); }
  void raise_format_level(uint32_t level) { log_.raise_level(level); }

  void evict(const NodeEntry& node, bool stalled = false);
  void evict(const ServerEntry& server, std::string_view reason);
  /// `node` must be evicted.
  void declare_dead(const NodeEntry& node);
  [[nodiscard]] transition::Fates fates() const;

  /// Whether every member has acted on the table up to `index` and on the last eviction. From then on an
  /// evicted node can serve only pages that no member has whole.
  [[nodiscard]] bool has_settled(uint64_t index) const;

  /// Counts the changes to nodes.
  [[nodiscard]] uint64_t node_changes() const { return node_changes_; }
  /// The extents of which only a part has changed since the last call.
  [[nodiscard]] absl::btree_set<PageKey> take_split_extents() { return std::exchange(split_extents_, {}); }

 private:
  LedgerWriter& log_;
  uint64_t node_changes_ = 1;
  absl::btree_set<PageKey> split_extents_;
};

}  // namespace pagepool::directory
