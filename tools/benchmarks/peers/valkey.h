#pragma once

#include <cstdint>
#include <memory>

#include "bench/backend.h"

namespace pagepool::peers {

/// A Valkey Cluster on loopback, found through the node at `port`. A page is a key, and a write is done once
/// a replica has it. A server's name is its port.
[[nodiscard]] std::unique_ptr<bench::Backend> valkey_backend(uint16_t port, uint64_t pages);

}  // namespace pagepool::peers
