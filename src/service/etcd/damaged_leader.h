// A member that is far behind is sent the leader's database. If that is damaged, two members then agree on
// the damage, and the sound one looks like the odd one out.
#pragma once

#include "service/etcd/cluster.h"

namespace pagepool {

/// With this flag, `pagepool etcd` only calls depose_damaged_leader(), and succeeds if that gives true.
inline constexpr const char* kDeposeFlag = "--depose-damaged";

/// If another member differs from etcd's leader and is shown to be the sound one, asks the leader to hand
/// over to it, and gives true. It needs no answer from `own`.
[[nodiscard]] bool depose_damaged_leader(const EtcdCluster& cluster, const DirectoryEntry& own, PoolId pool);

}  // namespace pagepool
