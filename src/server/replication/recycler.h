#pragma once

#include <array>
#include <memory>
#include <vector>

#include "pagepool/request.hpp"

namespace pagepool {

using PageBuffer = std::array<std::byte, kPageSize>;

/// Hands used objects out again, as they were left, so that steady traffic allocates nothing.
template <typename T>
class Recycler {
 public:
  [[nodiscard]] std::unique_ptr<T> take() {
    if (spare_.empty()) return std::make_unique<T>();
    auto item = std::move(spare_.back());
    spare_.pop_back();
    return item;
  }

  void give(std::unique_ptr<T> item) {
    if (spare_.size() < kMaxSpare) spare_.push_back(std::move(item));
  }

 private:
  static constexpr size_t kMaxSpare = 512;
  std::vector<std::unique_ptr<T>> spare_;
};

}  // namespace pagepool
