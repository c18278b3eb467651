#pragma once

#include <map>

#include "checks/arrivals.h"
#include "checks/committed_table.h"

namespace pagepool::sim {

/// From the servers' stores: while no server has crashed, one flipped bit never costs the last sound copy of
/// a page, and does not make it `corrupt`.
class SoundCopies final : public ShardObserver {
 public:
  SoundCopies(Pool& pool, const CommittedTable& table) : pool_(pool), table_(table) {}

  /// A bit has just flipped in one copy of the page.
  void on_flip(PageKey key);
  /// Whether a crash or a second flip may have left no sound copy.
  [[nodiscard]] bool may_have_none(PageKey key) const;

 private:
  /// What has been seen of a page since a bit flipped in it.
  struct Page {
    std::vector<Version> sound;  ///< On a shard that the placement counts on.
    std::vector<Version> damaged;
    bool flipped_again = false;
  };

  void on_shard_step(ShardProcess& shard) override;
  void look_at(const ShardProcess& shard, PageKey key, Page& page) const;
  void check_kept(PageKey key, const Page& page) const;
  [[nodiscard]] bool has_any_crashed() const;

  Pool& pool_;
  const CommittedTable& table_;
  std::map<PageKey, Page> pages_;
};

}  // namespace pagepool::sim
