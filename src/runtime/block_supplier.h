#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/time.h"
#include "runtime/memory_file.h"

namespace pagepool {

/// Real memory for the shards of one process: a MemoryFile for each.
///
/// Clearing a new block takes 50 microseconds, or 4 milliseconds if a hypervisor must supply it first. So
/// background threads, one for each shard, do that ahead of need, and give released blocks back or wipe them.
/// Addresses are reserved at the start, and past that a gibibyte at a time.
class BlockSupplier {
 public:
  /// Each shard has one of `files`, which are empty or as an earlier process left them. It keeps
  /// `resident_blocks` from the start, whether it uses them or not. Throws Error unless it can reserve
  /// addresses for `promised_blocks` for each, and has the memory for their roots.
  BlockSupplier(std::vector<Descriptor> files, size_t resident_blocks, size_t promised_blocks,
                Duration quiet_before_wiping = 1s);
  ~BlockSupplier();
  BlockSupplier(const BlockSupplier&) = delete;
  BlockSupplier& operator=(const BlockSupplier&) = delete;

  [[nodiscard]] BlockSource& source(size_t shard) const;

 private:
  class Source;

  void run();
  [[nodiscard]] bool do_one_job(std::unique_lock<std::mutex>& lock, Instant& rests_until);
  [[nodiscard]] static bool restock(Source& source, std::unique_lock<std::mutex>& lock);
  /// False if none is due.
  [[nodiscard]] bool wipe_a_block(std::unique_lock<std::mutex>& lock);

  size_t resident_blocks_;
  Duration quiet_before_wiping_;
  std::mutex mutex_;  ///< Guards all below and each Source. It is never held while memory is touched.
  std::condition_variable work_;
  std::vector<std::unique_ptr<Source>> sources_;
  bool stopping_ = false;
  Instant next_review_{};
  std::vector<std::thread> threads_;
};

}  // namespace pagepool
