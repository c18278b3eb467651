#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "client/fork_guard.h"
#include "client/table/region_pages.h"
#include "client/table/stream.h"

namespace pagepool {

/// Gathers a task's calls into batches that are sorted by partition.
class HashTable::Writer::Impl {
 public:
  Impl(hashing::Storage storage, const hashing::Header& header, uint32_t number, const hashing::Owner& owner);
  ~Impl();

  [[nodiscard]] uint64_t position() const { return position_; }
  [[nodiscard]] bool counts() const { return header_.counts != 0; }
  /// Without `values`, each key's is 1.
  void take(Items<const std::byte> keys, const std::optional<Items<const std::byte>>& values,
            uint64_t position);
  void flush();
  void abandon();
  /// The flush of a writer that is being freed. False if it was interrupted, and must be left to the exit.
  [[nodiscard]] bool finish();
  /// Waits for another thread's call. Each later call stores its keys before it returns.
  void finish_at_exit();

 private:
  [[nodiscard]] std::unique_lock<std::mutex> begin_call();
  [[nodiscard]] bool store_what_is_owed();
  /// Stores what is gathered, and leaves the writer finished if that is its `last` batch for now.
  void store(bool is_last);
  void sort_by_partition();

  hashing::Header header_;  ///< Only for what never changes.
  hashing::Stream stream_;
  const hashing::RegionPages* region_;  ///< Null if the pages are the program's own.
  std::mutex in_call_;                  ///< Only against the exit, which any thread may begin.
  std::mutex exit_first_;               ///< Keeps a thread that calls without pause from starving the exit.
  std::atomic<bool> is_exiting_ = false;
  uint64_t position_;
  std::vector<std::byte> keys_;
  std::vector<std::byte> values_;  ///< Of the first keys. Those of the rest are 1.
  std::vector<std::byte> batch_;
  bool is_storing_ = false;  ///< `batch_` may be stored already, so nothing can join it.
  bool owes_flush_ = false;  ///< It has keys, and its caller has no reason to think that they are lost.
  int exceptions_ = std::uncaught_exceptions();
  ForkGuard guard_;  ///< A child's copy owes nothing.
};

}  // namespace pagepool
