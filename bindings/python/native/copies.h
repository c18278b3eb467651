#pragma once

#include <optional>
#include <tuple>

#include "client/ancestry.h"

namespace pagepool::python {

/// An Ancestry, as Python can pickle it.
using AncestryTuple = std::tuple<uint64_t, std::string, uint64_t>;

template <typename Handle>
AncestryTuple ancestry_tuple_of(const Handle& handle) {
  auto [origin, job, attempt] = Ancestry::of(handle);
  return {origin, std::move(job), attempt};
}

/// Calls `connect`, which makes a client: a copy's, if there is an `ancestry`.
auto with_ancestry(const std::optional<AncestryTuple>& given, const auto& connect) {
  Ancestry ancestry;
  if (given) std::tie(ancestry.origin, ancestry.job, ancestry.attempt) = *given;
  const Ancestry::Imposed imposed(given ? &ancestry : nullptr);
  return connect();
}

}  // namespace pagepool::python
