#pragma once

#include <string>

#include "world/world.h"

namespace pagepool::sim::failover {

enum class Fault : uint8_t {
  kKill,
  kStop,   ///< For good, and with its sockets open.
  kStall,  ///< For two seconds.
};

/// One server of a loaded pool fails. Each is like one shard of the rack.
struct Story {
  Fault fault{};
  uint32_t servers = 0;
  uint32_t machines = 0;
  uint32_t guests = 0;  ///< Of each machine's agent. With none, a machine has one client and no agent.
  uint64_t copies = 0;  ///< Written pages on a server.
  Duration silence{};   ///< The setting, which lasts four heartbeats.
};

struct Findings {
  Duration evicted{};  ///< From the fault until that is committed.
  Duration longest{};  ///< Of any access, with the calls that repeat it.
  uint64_t failed = 0;
  uint64_t refusals = 0;
  uint64_t inquiries = 0;  ///< To the directory, for mappings.
  Duration whole{};        ///< Until two copies, from the fault or from the end of a stall.
  Duration p99_in_repair{};
  Duration p99_settled{};
};

[[nodiscard]] Findings study(const Story& story, uint64_t seed);
/// Empty if the pool kept them all.
[[nodiscard]] std::string broken_promises(const Story& story, const Findings& found);

}  // namespace pagepool::sim::failover
