#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <deque>

namespace pagepool::directory {

/// The nonces of the last clients that this leader has fenced. One that never heard its id names only that.
class FencedNonces {
 public:
  void add(uint64_t nonce) {
    if (all_.insert(nonce).second) in_order_.push_back(nonce);
    for (; in_order_.size() > kMost; in_order_.pop_front()) all_.erase(in_order_.front());
  }
  [[nodiscard]] bool contains(uint64_t nonce) const { return all_.contains(nonce); }

 private:
  static constexpr size_t kMost = 262144;

  absl::btree_set<uint64_t> all_;
  std::deque<uint64_t> in_order_;
};

}  // namespace pagepool::directory
