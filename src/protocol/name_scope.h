#pragma once

#include <string_view>

namespace pagepool {

/// Whether a client's name is one name for all jobs. The leader repeats such a name in the `message` of its
/// answer to a takeover, which a client of release 0.6.0 requires.
[[nodiscard]] inline bool is_for_all_jobs(std::string_view name) { return name.starts_with("*/"); }

}  // namespace pagepool
