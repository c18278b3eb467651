#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <span>
#include <tuple>
#include <vector>

#include "pagepool/request.hpp"

namespace pagepool::c {

/// Keeps the requests of each pagepool_write_bytes() that has failed and may have landed in part. Its caller
/// has none to run again, so the same call must finish them. Any thread may use it.
class UnfinishedWrites {
 public:
  [[nodiscard]] bool has_any() const { return has_any_; }
  /// If `batch` writes the same `bytes` to the same place as a call that is kept, it takes that one's
  /// results.
  [[nodiscard]] bool resume(std::span<Request> batch, std::span<const std::byte> bytes);
  void keep(std::vector<Request> batch, std::span<const std::byte> bytes);
  /// A program that has looked at a write's bytes, or replaced them, means a new write by the next call.
  void on_accessed(std::span<const Request> requests);

 private:
  /// As many as a client has writes in doubt.
  static constexpr size_t kMost = 4096;

  using Place = std::tuple<uint32_t, uint64_t, uint64_t>;  ///< A region, a page and an offset.
  struct Write {
    std::vector<Request> batch;
    size_t hash = 0;
    uint64_t number = 0;
  };

  [[nodiscard]] static Place begin_of(const Request& request);
  [[nodiscard]] static Place end_of(const Request& request);
  void forget(Place begin, Place end);

  std::atomic<bool> has_any_ = false;
  std::mutex mutex_;
  std::map<Place, Write> by_end_;  ///< No two overlap.
  uint64_t kept_ = 0;
};

}  // namespace pagepool::c
