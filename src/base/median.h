#pragma once

#include <algorithm>
#include <vector>

namespace pagepool {

/// The lower of the two in the middle, if there are two. There must be some.
template <typename Value>
[[nodiscard]] Value lower_median(std::vector<Value> values) {
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace pagepool
