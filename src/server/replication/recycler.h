#pragma once

#include <memory>
#include <vector>

#include "base/prefetch.h"

namespace pagepool {

/// Hands used objects out again, as they were left, so that steady traffic allocates nothing.
template <typename T, size_t MostSpare = 512>
class Recycler {
 public:
  [[nodiscard]] std::unique_ptr<T> take() {
    if (spare_.empty()) return std::make_unique<T>();
    auto item = std::move(spare_.back());
    spare_.pop_back();
    if (!spare_.empty()) prefetch_object(*spare_.back());
    return item;
  }

  void give(std::unique_ptr<T> item) {
    if (spare_.size() < MostSpare) spare_.push_back(std::move(item));
  }

 private:
  std::vector<std::unique_ptr<T>> spare_;
};

}  // namespace pagepool
