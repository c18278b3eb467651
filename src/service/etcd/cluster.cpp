#include "service/etcd/cluster.h"

#include <fmt/core.h>

#include <algorithm>

#include "pagepool/pagepool.hpp"

namespace pagepool {

EtcdCluster::EtcdCluster(const Config& config, Endpoint::Log log)
    : members(config.directories),
      pool(config.credentials.pool),
      token(fmt::format("pagepool-{}", raw(config.credentials.pool))),
      patience(config.settings.takeover / 2),
      log(std::move(log)) {
  for (const Role role : {Role::kOperator, Role::kServer}) {
    const auto& key = config.credentials.key(role);
    if (!key)
      throw Error(Status::invalid, fmt::format("a directory's machine needs the {} key", name_of(role)));
    secret.own.append(key->begin(), key->end());
    const Key spare = config.credentials.spare_key(role).value_or(*key);
    secret.spare.append(spare.begin(), spare.end());
  }
  if (secret.spare == secret.own) secret.spare.clear();
  for (const DirectoryEntry& member : members) {
    if (member.etcd_client.port == 0 || member.etcd_peer.port == 0) {
      throw Error(Status::invalid, fmt::format("directory {} needs etcd_client and etcd_peer", member.name));
    }
  }
}

size_t EtcdCluster::place_of(const DirectoryEntry& member) const {
  return std::ranges::find(members, member.name, &DirectoryEntry::name) - members.begin();
}

}  // namespace pagepool
