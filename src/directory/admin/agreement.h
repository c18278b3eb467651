#pragma once

#include "directory/admin/json.h"

namespace pagepool::directory {

/// Whether the field `name` of `cost`, a list of servers or a number of pages for each region, is more than
/// that of `agreed`, if that has one. See protocol/agreement.h.
[[nodiscard]] bool exceeds(const Json& cost, const Fields& agreed, const char* name);

}  // namespace pagepool::directory
