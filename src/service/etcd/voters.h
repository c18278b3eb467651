// Keeps etcd's voters the same as the directories of the pool's file. The guard counts a majority by the
// file.
#pragma once

#include "service/etcd/members.h"

namespace pagepool {

/// Whether an operator has removed the directory `name`. Empty if `member` does not say.
[[nodiscard]] std::optional<bool> is_removed(EtcdGateway& member, const std::string& name);

/// The machine that has a directory's name.
struct NameHolder {
  std::string peer_url;  ///< Empty if none has had it.
  uint64_t member = 0;   ///< 0 while it rejoins.
};
/// Empty if `member` does not say. Its list must be fresh, as after is_removed().
[[nodiscard]] std::optional<NameHolder> holder_of(EtcdGateway& member, const std::string& name);
/// Keeps the name for `own` while it rejoins, when etcd does not list it. A full etcd cannot, and must not
/// keep a member out for that.
void hold_name(EtcdGateway& member, const DirectoryEntry& own);

/// How the file of `cluster` differs from what `member` knows. Empty if it does not.
[[nodiscard]] std::string difference_from_file(const EtcdCluster& cluster, EtcdGateway& member);
/// The same, by a list of members as etcd gives it on either port.
[[nodiscard]] std::string vote_outside_file(const EtcdCluster& cluster, const nlohmann::json& listed);

// These two throw, and change nothing, unless every member of `cluster` serves and no other votes but those
// in `names`. Either may be repeated.

/// No new member may have one of these, since a name is all that keeps the old one out.
[[nodiscard]] std::vector<std::string> removed_names(const EtcdCluster& cluster);
/// Takes the votes of `names`, and keeps them from joining again. `cluster` has those that stay.
void remove_voters(const EtcdCluster& cluster, const std::vector<std::string>& names);

/// The names of etcd's members. Throws unless one of `cluster` serves.
[[nodiscard]] std::vector<std::string> member_names(const EtcdCluster& cluster);

}  // namespace pagepool
