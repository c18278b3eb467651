#pragma once

#include <optional>

#include "client/fork_guard.h"
#include "client/table/stream.h"

namespace pagepool {

/// Gathers a task's calls into batches that are sorted by partition.
class HashTable::Writer::Impl {
 public:
  Impl(hashing::Storage storage, const hashing::Header& header, uint32_t number);

  [[nodiscard]] uint64_t tell_position() {
    has_told_position_ = true;
    return position_;
  }
  [[nodiscard]] bool is_finished() const { return stream_.stored().is_finished(); }
  [[nodiscard]] bool counts() const { return header_.counts != 0; }
  /// Without `values`, each key's is 1.
  void take(Items<const std::byte> keys, const std::optional<Items<const std::byte>>& values,
            uint64_t position);
  /// Stores what is gathered, and with it whether that `is_last`.
  void store(bool is_last);

 private:
  void require_known_position() const;
  void sort_by_partition();
  void store_batch();

  hashing::Header header_;  ///< Only for what never changes.
  hashing::Stream stream_;
  uint64_t position_;
  bool has_told_position_ = false;
  std::vector<std::byte> keys_;
  std::vector<std::byte> values_;  ///< Of the first keys. Those of the rest are 1.
  std::vector<std::byte> batch_;
  /// Where `batch_` ends, if it may be stored or not. Nothing can join it then.
  std::optional<hashing::Progress> storing_;
  ForkGuard guard_;
};

}  // namespace pagepool
