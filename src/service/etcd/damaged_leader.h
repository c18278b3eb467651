// A member that is far behind is sent the leader's database. If that is damaged, two members then agree on
// the damage, and the sound one looks like the odd one out.
#pragma once

#include "runtime/system.h"
#include "service/etcd/cluster.h"

namespace pagepool {

/// With this flag, `pagepool etcd` only calls may_take_database() on its standard input, and succeeds if that
/// gives true.
inline constexpr const char* kCheckDatabaseFlag = "--check-database";

enum class LeaderVerdict : uint8_t {
  kStands,
  kUnfinished,  ///< A second member began to answer, and stopped.
  kDeposed,
};

/// If another member differs from etcd's leader and is shown to be the sound one, asks the leader to hand
/// over to it. It needs no answer from `own`.
[[nodiscard]] LeaderVerdict depose_damaged_leader(const EtcdCluster& cluster, const DirectoryEntry& own);

/// Whether the pool's table loads from the database in `request_body`, and the leader stands.
[[nodiscard]] bool may_take_database(const EtcdCluster& cluster, const DirectoryEntry& own,
                                     const Descriptor& request_body);

}  // namespace pagepool
