#pragma once

#include <cstdint>
#include <mutex>
#include <set>
#include <span>
#include <string_view>

#include "pagepool/pagepool.hpp"
#include "range_lock.h"

namespace pagepool {

/// A region as an array of bytes. Any thread may call it, and several devices may share a region.
/// Calls wait for up to Options::timeout for each page, renew an expired lease, and otherwise throw Error.
class BlockDevice {
 public:
  BlockDevice(const Options& options, std::string_view region)
      : client_(options), region_(client_.open_region(region)) {}

  [[nodiscard]] uint64_t size() const { return region_.pages * kPageSize; }
  void read(uint64_t offset, std::span<std::byte> into);
  /// Changes only these bytes, whoever else writes to the rest of their pages.
  void write(uint64_t offset, std::span<const std::byte> from);
  /// A write that threw may still be on its way. Once this returns, each such write has landed or never will.
  void flush();

 private:
  void run_writes(std::span<Request> batch);
  void run(std::span<Request> batch);

  Client client_;
  Region region_;
  RangeLock writing_;
  std::mutex mutex_;             ///< Guards `doubtful_`.
  std::set<uint64_t> doubtful_;  ///< Pages whose write threw while in doubt. Changed only under `writing_`.
};

}  // namespace pagepool
