#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/time.h"
#include "server/block_source.h"

namespace pagepool {

/// Real memory for the shards of one process, in huge pages where the system has them.
///
/// Clearing a new block takes 50 microseconds, or 4 milliseconds if a hypervisor must supply it first. So
/// background threads, one for each shard, do that ahead of need, and also give released blocks back.
/// Addresses are reserved at the start, and past that a gibibyte at a time. They are never unmapped: a
/// mapping for each block could pass vm.max_map_count at 128 GiB, and unmapping stalls every other thread.
class BlockSupplier {
 public:
  /// Each shard keeps `resident_blocks` from the start, whether it uses them or not. Throws Error unless
  /// it can reserve addresses for `promised_blocks` for each.
  explicit BlockSupplier(size_t shards, size_t resident_blocks = 0, size_t promised_blocks = 512);
  ~BlockSupplier();
  BlockSupplier(const BlockSupplier&) = delete;
  BlockSupplier& operator=(const BlockSupplier&) = delete;

  [[nodiscard]] BlockSource& source(size_t shard) const;

 private:
  class Source;

  void run();
  [[nodiscard]] bool do_one_job(std::unique_lock<std::mutex>& lock, Instant& rests_until);
  [[nodiscard]] bool restock(Source& source, std::unique_lock<std::mutex>& lock);
  [[nodiscard]] bool add_arena(size_t blocks);
  [[nodiscard]] std::byte* take_vacant();

  size_t resident_blocks_;
  std::mutex mutex_;  ///< Guards all below and each Source. It is never held while memory is touched.
  std::condition_variable work_;
  std::vector<std::unique_ptr<Source>> sources_;
  std::vector<std::byte*> released_;
  std::vector<std::byte*> vacant_;  ///< Addresses with no memory behind them.
  std::vector<MutableBytes> arenas_;
  bool stopping_ = false;
  Instant next_review_{};
  std::vector<std::thread> threads_;
};

}  // namespace pagepool
