#pragma once

#include <string>
#include <vector>

#include "world/port.h"

namespace pagepool::sim {

inline constexpr Duration kLongestStall = 7ms;

/// What makes the servers copy.
enum class Chore : uint8_t { kReplace, kDrain, kRepair, kRepairInDrain, kRebalance };

/// How much of a server's link the accesses need.
enum class Demand : uint8_t {
  kIdle,
  kThird,
  kBursts,     ///< Two thirds for a while, and then none.
  kSaturated,  ///< All that they can get.
};

/// One pool behind limited links, and one thing that it has to do.
struct Story {
  Chore chore{};
  Demand demand = Demand::kThird;
  uint32_t reads_percent = 80;
  uint32_t leaving = 1;  ///< How many servers are drained or replaced at once.
  uint32_t servers = 0;
  uint32_t shards = 0;
  uint64_t copies = 0;  ///< Written pages on a server.
  bool everywhere =
      false;  ///< Otherwise only pages with a copy on a server that leaves are written and used.
  PortOptions port;
  Duration round_trip{};  ///< The longest on an empty network. Jitter takes up to half off it.
  double ceiling = 0;     ///< The operator's rate, as a share of the link. Zero is none.
  bool pauses_a_sender = false;
  /// The share of its time that each server loses in stalls of a few milliseconds, from its start.
  double stolen = 0;
  /// Each server's packets are held up for a few milliseconds now and then, where its shards cannot see it.
  bool jitters = false;
  bool takes_time = false;  ///< Shards take about as long as real ones do.
  /// How many times as fast the links were when the servers joined and measured them. Zero if they did not.
  uint32_t measured_at = 0;

  [[nodiscard]] bool repairs() const { return chore == Chore::kRepair || chore == Chore::kRepairInDrain; }
  /// Pages a second.
  [[nodiscard]] double link() const;
  [[nodiscard]] std::string describe() const;
};

/// 64 servers of 8 shards at 25 Gbit/s, or at a fraction of that with as much less data.
[[nodiscard]] std::vector<Story> tarnby_stories(uint32_t slowdown);
/// A small pool on any network.
[[nodiscard]] Story draw_story(uint64_t seed);

}  // namespace pagepool::sim
