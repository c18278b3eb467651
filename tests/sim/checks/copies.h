#pragma once

#include <map>

#include "checks/arrivals.h"
#include "checks/committed_table.h"

namespace pagepool::sim {

/// P2, from the servers' stores: a version is on two servers before any client is told of it, and afterwards
/// only a crash takes it below two, unless the run could not be rebuilt from the second copy.
class Copies final : public ShardObserver {
 public:
  Copies(Pool& pool, CommittedTable& table, const Arrivals& arrivals);

  /// Looks at every page.
  void audit() const { audit(kEverything); }
  /// Counts only the servers that still ran when an operator asked, and was told that all pages have two
  /// copies.
  void audit_since(Time asked) const;

 private:
  void on_shard_sent(ShardProcess& shard, Socket& socket, const Frame& frame) override;
  void on_shard_given(ShardProcess& shard, Socket& socket, const Frame& frame) override;
  void on_shard_step(ShardProcess& shard) override;
  /// Called before `shard` reads a View, which may make it discard what it holds.
  void note_partial_write(const ShardProcess& shard);
  void on_shown(const ShardProcess& shard, PageKey key, uint64_t version);
  [[nodiscard]] bool is_left_by_the_dead(const ShardProcess& shard, PageKey key, uint64_t version) const;
  void audit(Range range) const;
  [[nodiscard]] bool drops_useless_partial_backup(const Placement& before, const Placement& after) const;
  void note_dropped(Range range, const Placement& before, const Placement& after);
  [[nodiscard]] bool had_backup_since(PageKey key, Time since) const;
  /// Two, or one if a useless partial backup held the second, even while its confirmation was still on its
  /// way.
  [[nodiscard]] size_t copies_due(PageKey key, uint64_t version) const;
  [[nodiscard]] bool holds_adopted(const ShardProcess& shard, PageKey key, uint64_t version) const;
  [[nodiscard]] size_t copies_of(PageKey key, uint64_t version, Time running_at = {}) const;

  Pool& pool_;
  const CommittedTable& table_;
  const Arrivals& arrivals_;
  std::map<PageKey, uint64_t>
      shown_;  ///< The highest version of each page that a shard has told a client of.
  /// The useless partial backups that each run has dropped since it last had a whole backup.
  RangeMap<std::vector<ShardId>> dropped_;
  /// The newest version of each page that one of those held, or that a dead primary may have left unfinished.
  std::map<PageKey, uint64_t> partial_writes_;
  /// The version that each write makes, if any, by its primary, its page and its id.
  std::map<std::pair<ShardId, PageKey>, std::map<uint64_t, Version>> sent_;
  std::vector<Range> changed_;  ///< What the shard that is running has been told of, and so may discard.
};

}  // namespace pagepool::sim
