#pragma once

#include <vector>

#include "runtime/endpoint.h"
#include "server/shard.h"
#include "service/http/http_server.h"

namespace pagepool {

/// A shard, which may be touched only through its loop.
struct WatchedShard {
  Loop& loop;
  const Endpoint& endpoint;
  const Shard& shard;
};

/// /metrics and /health of a memory server.
[[nodiscard]] HttpPages server_pages(const std::vector<WatchedShard>& shards);

}  // namespace pagepool
