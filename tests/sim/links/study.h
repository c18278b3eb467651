#pragma once

#include "links/accesses.h"
#include "links/story.h"

namespace pagepool::sim {

/// The longest waits at any server's port, and the frames that all of them dropped.
struct Queues {
  Duration in{};
  Duration out{};
  uint64_t drops = 0;
};

/// How a story went. Rates are shares of one link.
struct Findings {
  Duration length{};
  double rate = 0;  ///< Of the chore's copies, through the port that carried most.
  size_t senders = 0;
  size_t frozen = 0;
  Queues queues_before;
  Queues queues;
  Tail p99_before;
  Tail p99;
  double total_rate = 0;       ///< Of a drain with a ceiling, through all ports together.
  double peak_rate = 0;        ///< The same, in its busiest moment.
  double chunk_pages = 0;      ///< Its mean.
  double drain_in_repair = 0;  ///< Pages that a drain sent for each one of a repair, while that lasted.
  uint64_t expired_credits = 0;
};

/// Runs the story in simulated time. It aborts if an answer is wrong or the chore does not end.
[[nodiscard]] Findings study(const Story& story, uint64_t seed);

}  // namespace pagepool::sim
