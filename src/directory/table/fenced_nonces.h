#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <deque>

namespace pagepool {

/// The nonces of the last fenced clients that may never have heard their ids. Such a client names only that.
class FencedNonces {
 public:
  void add(uint64_t nonce) {
    if (all_.insert(nonce).second) in_order_.push_back(nonce);
    for (; in_order_.size() > kMost; in_order_.pop_front()) all_.erase(in_order_.front());
  }
  [[nodiscard]] bool contains(uint64_t nonce) const { return all_.contains(nonce); }
  [[nodiscard]] const std::deque<uint64_t>& in_order() const { return in_order_; }

 private:
  static constexpr size_t kMost = 262144;

  absl::btree_set<uint64_t> all_;
  std::deque<uint64_t> in_order_;
};

}  // namespace pagepool
