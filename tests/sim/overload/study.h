#pragma once

#include "overload/load.h"
#include "overload/story.h"

namespace pagepool::sim::overload {

struct Findings {
  double peak = 0;  ///< Accesses a second, from programs that are patient and keep every server just busy.
  Served before;    ///< A light load, or with pauses the story's own load with a long timeout.
  Served onset;     ///< The start of the story's load: half a second, or two if it is all on one page.
  Served during;    ///< The rest of it.
  Served after;     ///< The light load again, from a second after the story's load has ended.
  // With a fault, all four are of the story's load: before it, for half a second each, and from then on.
  uint64_t evictions = 0;
  double upkeep = 0;  ///< The share of a port's packets that the idle pool takes, where those are short.

  [[nodiscard]] Duration longest() const { return std::max({onset.longest, during.longest, after.longest}); }
};

[[nodiscard]] Findings study(const Story& story, uint64_t seed);
/// Empty if the pool kept them all.
[[nodiscard]] std::string broken_promises(const Story& story, const Findings& found);

}  // namespace pagepool::sim::overload
