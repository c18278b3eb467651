// Look-ups and scans. Each first merges the partitions that it needs.
#pragma once

#include <atomic>
#include <mutex>

#include "client/table/merging.h"

namespace pagepool::hashing {

/// Reads a table, from any thread. The header and the marks only rise, so it remembers what it has seen of
/// them, and most look-ups then take one round trip.
class Reader {
 public:
  explicit Reader(Storage storage) : storage_(std::move(storage)) {}

  /// `is_whole` says that every writer had finished before this call, so that no batch is still to come.
  void look_up(Bytes keys, MutableBytes values, std::span<bool> found, bool is_whole);
  /// `part` is from 0.
  void scan(uint64_t part, uint64_t parts, const std::function<void(const HashTable::Entries&)>& visit) const;
  void merge() const {
    std::ignore = catch_up(storage_, storage_.header(), [](uint64_t /*partition*/) { return true; });
  }

 private:
  struct Known {
    Merged merged;
    bool has_last_batch = false;
  };

  /// For a few keys. False if what is known does not cover them, or has proved out of date.
  [[nodiscard]] bool try_known_buckets(Bytes keys, MutableBytes values, std::span<bool> found, bool is_whole);
  void merge_and_look_up(Bytes keys, MutableBytes values, std::span<bool> found, bool is_whole);
  void remember(Known known);

  Storage storage_;
  std::mutex mutex_;
  std::shared_ptr<const Known> known_;
  /// Every bucket has the last batch, and so will never change. `known_` is then fixed too.
  std::atomic<bool> is_settled_ = false;
};

}  // namespace pagepool::hashing
