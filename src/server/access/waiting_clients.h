#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "server/links/partners.h"
#include "server/links/sessions.h"

namespace pagepool {

/// The links whose accesses were refused because a whole run is out of service here, as in a failover or a
/// merge. Each is told when that changes, so it need not keep asking. This decides nothing about an access.
class WaitingClients {
 public:
  WaitingClients(ShardContext& context, Sessions& sessions, const Partners& partners)
      : context_(context), sessions_(sessions), partners_(partners) {}

  /// False if the access's run is in service, and so the link will be told nothing.
  [[nodiscard]] bool add(LinkId link, const Access& access);
  /// The table has changed, or what the shard thinks of a partner.
  void on_change();

 private:
  struct Wait {
    Range range;
    Epoch epoch{};
    absl::btree_set<LinkId> links;
  };

  /// Null unless there is one, and it is out of service.
  [[nodiscard]] const RangeMap<Placement>::Entry* closed_run(PageKey key, bool writes) const;

  ShardContext& context_;
  Sessions& sessions_;
  const Partners& partners_;
  /// By the run's first key, and whether they would write.
  absl::btree_map<std::pair<PageKey, bool>, Wait> waits_;
};

}  // namespace pagepool
