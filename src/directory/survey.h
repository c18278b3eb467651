#pragma once

#include <functional>
#include <optional>
#include <string>

namespace pagepool {

/// Gives the reply to the `directories` command, or nothing while that is being found out. It must not block.
using Survey = std::function<std::optional<std::string>()>;

}  // namespace pagepool
