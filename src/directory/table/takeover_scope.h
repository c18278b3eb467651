#pragma once

#include "protocol/name_scope.h"

namespace pagepool {

/// Whether a takeover of `name` covers clients named `other`. A name that begins with `*/` and ends with a
/// slash covers all that begin with it. In sorted order, the names that one covers follow it with no gap.
[[nodiscard]] inline bool takeover_covers(std::string_view name, std::string_view other) {
  return is_for_all_jobs(name) && name.ends_with('/') ? other.starts_with(name) : other == name;
}

}  // namespace pagepool
