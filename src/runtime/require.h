#pragma once

#include <string>

#include "pagepool/pagepool.hpp"

namespace pagepool {

/// Refuses a bad option or argument with Error(invalid). Our own invariants take POOL_CHECK.
inline void require(bool condition, const std::string& rule) {
  if (!condition) throw Error(Status::invalid, rule);
}

}  // namespace pagepool
