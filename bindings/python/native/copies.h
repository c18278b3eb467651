#pragma once

#include <optional>
#include <tuple>

#include "pagepool/pagepool.hpp"

namespace pagepool::python {

/// An Ancestry, as Python can pickle it.
using AncestryTuple = std::tuple<uint64_t, std::string, uint64_t>;

template <typename Handle>
AncestryTuple ancestry_tuple_of(const Handle& handle) {
  Ancestry ancestry = handle.ancestry();
  return {ancestry.origin, std::move(ancestry.job), ancestry.attempt};
}

/// For Options::context. Only a copy needs one.
inline std::shared_ptr<Context> context_for(const std::optional<AncestryTuple>& ancestry) {
  if (!ancestry) return nullptr;
  const auto& [origin, job, attempt] = *ancestry;
  return std::make_shared<Context>(Ancestry{origin, job, attempt});
}

}  // namespace pagepool::python
