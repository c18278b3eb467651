// Which keys the pool has given up. A directory's file can be out of date, and the log cannot.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace pagepool {

/// Keys are named by their fingerprints.
struct KeySuccession {
  uint64_t earlier = 0;
  uint64_t later = 0;

  bool operator==(const KeySuccession&) const = default;
};

/// What one directory's file says.
struct OwnKeys {
  std::vector<uint64_t> accepted;
  std::vector<KeySuccession> rotating;
};

/// What the leaders' files have shown, oldest first. A key is withdrawn once a leader has its successor
/// alone.
struct KeyHistory {
  /// Of each list. That is eight rotations of all three keys.
  static constexpr size_t kLongest = 24;

  std::vector<KeySuccession> rotating;
  std::vector<uint64_t> withdrawn;

  void on_leader(const OwnKeys& keys);
  [[nodiscard]] bool bars(const OwnKeys& keys) const;
  bool operator==(const KeyHistory&) const = default;
};

}  // namespace pagepool
