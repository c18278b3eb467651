#pragma once

#include "service/etcd/member_process.h"
#include "service/etcd/table_check.h"

namespace pagepool {

/// Leaves a stopped member without a disk. That is deleted only if it has no table, or `successor`, which is
/// of the cluster `successors_cluster`, has all of it. Otherwise it is set aside for an operator, since it
/// could be the last copy.
void give_up_disk(const EtcdCluster& cluster, const MemberFolders& folders, const TableCheck& successor = {},
                  uint64_t successors_cluster = 0);

}  // namespace pagepool
