// etcd raises the alarm NOSPACE when a member's database passes its quota. It then takes no write, even after
// keys are deleted, until the database has been made smaller and the alarm cleared.
#pragma once

#include "service/etcd/cluster.h"
#include "service/etcd/members.h"

namespace pagepool {

/// Whether a member that gave this reason for refusing a call is out of space.
[[nodiscard]] bool is_out_of_space(std::string_view problem);

/// Drops old revisions, defragments each member that answers, and clears NOSPACE. If the keys in use are
/// themselves too many, the next write raises it again. Other alarms mean damage, and stay. Blocks.
void reclaim_space(const EtcdCluster& cluster);

/// How much of a member's database its keys and their revisions take.
[[nodiscard]] std::optional<uint64_t> bytes_in_use(EtcdGateway& member);

struct MemberHealth {
  bool in_quorum = false;
  bool is_seconded = false;  ///< Another member was seen to hold the same in all that was compared.
  std::string differs_from;  ///< A member that holds other data, unless a third holds the same as this one.
  std::vector<std::string> alarms;  ///< Those of the whole cluster, such as "NOSPACE".
  uint64_t database_bytes = 0;
  std::string wrong_voters;  ///< How etcd's voters differ from the directories of the file, if they do.
};

[[nodiscard]] MemberHealth health_of(const EtcdCluster& cluster, const DirectoryEntry& own,
                                     KeyRange compared);

}  // namespace pagepool
