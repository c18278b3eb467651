#pragma once

#include "service/etcd/cluster.h"

namespace pagepool {

/// Waits until start_rule.h lets the etcd member of `own` vote, and then becomes etcd.
/// With `alone`, it makes a new cluster of one from its own disk, whatever that lacks.
/// Throws Error if the member is already running or cannot be started.
[[noreturn]] void run_etcd_member(const EtcdCluster& cluster, const DirectoryEntry& own, bool alone);

}  // namespace pagepool
