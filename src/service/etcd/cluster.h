#pragma once

#include <string>
#include <vector>

#include "runtime/endpoint.h"
#include "service/etcd/certificate.h"

namespace pagepool {

/// The etcd under a pool's directories: one member beside each, under the same name.
struct EtcdCluster {
  /// Throws Error(invalid) if `config` lacks a key or an address that etcd needs.
  EtcdCluster(const Config& config, Endpoint::Log log);

  [[nodiscard]] size_t place_of(const DirectoryEntry& member) const;

  std::vector<DirectoryEntry> members;
  PoolId pool{};
  std::string token;  ///< Tells this pool's cluster from others.
  /// Each takes both the operator's key and the servers'.
  EtcdSecrets secret;
  /// The time that a member has to answer. etcd's election timeout is two thirds of it.
  Duration patience{};
  Endpoint::Log log;  ///< Called from any thread.
};

}  // namespace pagepool
