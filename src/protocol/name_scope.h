#pragma once

#include <string_view>

namespace pagepool {

/// Whether a client's name is one name for all jobs. A leader that knows this rule repeats such a name in the
/// `message` of its answer to a takeover. One of release 0.5.0 does not, and may have spared a predecessor.
[[nodiscard]] inline bool is_for_all_jobs(std::string_view name) { return name.starts_with("*/"); }

}  // namespace pagepool
