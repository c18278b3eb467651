#pragma once

#include "links/study.h"

namespace pagepool::sim {

/// Says which of the scheduler's promises the findings break. Empty if they keep all.
[[nodiscard]] std::string broken_promises(const Story& story, const Findings& found);

}  // namespace pagepool::sim
