#pragma once

#include <string>

namespace pagepool {

/// A client's name that no living process has. It is this one's until it ends, and then goes to the next on
/// this machine that has the same command line. Throws Error.
[[nodiscard]] std::string take_lasting_name();

}  // namespace pagepool
