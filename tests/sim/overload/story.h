#pragma once

#include <string>

#include "world/world.h"

namespace pagepool::sim::overload {

/// What a server runs out of. One that is short of packets has many shards, and a virtual machine's clock.
enum class Limit : uint8_t { kLink, kShard, kPackets };

/// What becomes of one server under the story's load.
enum class Fault : uint8_t { kNone, kCrash, kStop };

/// One pool, and a load that it has to carry for a while.
struct Story {
  Limit limit{};
  uint32_t servers = 8;
  uint32_t machines = 16;
  uint32_t guests = 0;  ///< Of each machine's agent. With none, a machine has one client and no agent.
  uint32_t read_percent = 80;
  Duration timeout = 100ms;
  double load = 10;       ///< As a multiple of the peak.
  bool one_page = false;  ///< Otherwise accesses are spread evenly.
  /// With `one_page`, this many pages of one extent instead, so that guests can seldom share a read.
  uint32_t neighbours = 1;
  Duration round_trip = 200us;  ///< The longest on an empty network.
  /// Each computer stops now and then, for up to this long, as a virtual machine on a busy host does.
  Duration pauses{};
  /// Each message to or from a server is held for up to this long, however few there are.
  Duration jitter{};
  Fault fault{};
  uint32_t slow_ports = 0;    ///< Of the servers that are short of packets, so many carry fewer still.
  bool repairs_long = false;  ///< The pool has so many pages that the repair outlasts the failover.

  [[nodiscard]] std::string describe() const;
};

/// The first seeds are fixed stories, and later ones are drawn.
[[nodiscard]] Story draw_story(uint64_t seed, uint32_t servers);

}  // namespace pagepool::sim::overload
