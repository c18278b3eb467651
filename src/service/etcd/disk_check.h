#pragma once

#include "service/etcd/cluster.h"

namespace pagepool {

inline constexpr Duration kLongestStart = 15s;

/// Whether etcd starts with the member's flags on an empty folder, and serves a read through its gateway.
/// The member's peer port must be free.
[[nodiscard]] bool does_etcd_start(const EtcdCluster& cluster, const DirectoryEntry& own);

/// Whether the disk of a stopped member is shown to be damaged: it cannot be read, or etcd dies or hangs on a
/// copy of it and yet runs on an empty folder. The others start without a damaged member, so in doubt the
/// answer is no. The disk is left as it was, and the copy cannot vote. The member's peer port must be free.
/// A copy of another member's disk counts as damaged, since it would vote under that member's id.
/// A start counts as hung after `patience`, and more for a large database.
[[nodiscard]] bool is_disk_damaged(const EtcdCluster& cluster, const DirectoryEntry& own,
                                   Duration patience = kLongestStart);

}  // namespace pagepool
