#pragma once

#include <map>

#include "checks/arrivals.h"
#include "checks/committed_table.h"

namespace pagepool::sim {

/// From the servers' stores: while only one server has damaged a page, and no other has crashed, another
/// server always has a sound copy as new as the primary's. So no step frees or outdates the last sound copy,
/// and the bad server may flip more bits or crash at any moment.
class SoundCopies final : public ShardObserver {
 public:
  SoundCopies(Pool& pool, const CommittedTable& table) : pool_(pool), table_(table) {}

  /// A bit has just flipped in a copy of the page on `server`.
  void on_flip(PageKey key, const Server& server);
  /// Whether a second server's flip or crash may have left no sound copy.
  [[nodiscard]] bool may_have_none(PageKey key) const { return may_have_none(pages_.at(key)); }

 private:
  struct Page {
    std::string bad_server;
    bool has_two_bad_servers = false;
    /// When last seen, `keeper` had a sound copy as new as `kept`.
    const ShardProcess* keeper = nullptr;
    Version kept;
  };

  void on_shard_step(ShardProcess& shard) override;
  [[nodiscard]] bool may_have_none(const Page& page) const;
  void check(PageKey key, Page& page, const ShardProcess& stepped);

  Pool& pool_;
  const CommittedTable& table_;
  std::map<PageKey, Page> pages_;
};

}  // namespace pagepool::sim
