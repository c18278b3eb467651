// Fits a memory server to what its machine and cgroups allow. Servers fill evenly, so those that are too
// large are all killed at about the same time, and pages lose both copies.
#pragma once

#include "runtime/resources.h"

namespace pagepool {

inline constexpr uint32_t kMostServerShards = 64;

struct ServerSize {
  uint64_t memory = 0;  ///< For pages: --memory.
  uint32_t shards = 1;
};

/// The most that such a server takes once it is full, overhead included.
[[nodiscard]] uint64_t memory_needed(ServerSize size);
/// The largest --memory, in whole MiB, that needs no more than `available`.
[[nodiscard]] uint64_t memory_that_fits(uint64_t available, uint32_t shards);

/// Throws Error(invalid), in terms of the command line, unless `resources` can run such a server.
void check_server_size(ServerSize size, const Resources& resources);
/// The same, unless this process may map all that such a server needs. An earlier one has left `held`
/// bytes of it, which strict overcommit has counted already.
void check_address_space(ServerSize size, uint64_t held);

/// How many cores the process can keep busy.
[[nodiscard]] double cores_of(const Resources& resources);
[[nodiscard]] uint32_t default_shards(const Resources& resources);
/// False if polling could use up the CPU quota, which would stop every shard for up to a period.
[[nodiscard]] bool may_poll(uint32_t shards, const Resources& resources);

}  // namespace pagepool
