#pragma once

#include "service/etcd/cluster.h"

namespace pagepool {

/// Whether the disk of a stopped member is shown to be damaged: it cannot be read, or etcd dies or hangs on a
/// copy of it and yet runs on an empty folder. The others start without a damaged member, so in doubt the
/// answer is no. The disk is left as it was, and the copy cannot vote. The member's peer port must be free.
/// A start counts as hung after `patience`, and more for a large database.
[[nodiscard]] bool is_disk_damaged(const EtcdCluster& cluster, const DirectoryEntry& own,
                                   Duration patience = 15s);

}  // namespace pagepool
