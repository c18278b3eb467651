#pragma once

#include <optional>

#include "client/fork_guard.h"
#include "client/table/filter.h"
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
  [[nodiscard]] const hashing::Header& header() const { return header_; }
  /// Throws `invalid` unless it is the one that the table takes.
  void require_call(std::string_view call) const;
  /// Without `values`, each key's is 1. If no field is `chosen`, the keys are erased.
  void take(Items<const std::byte> keys, const std::optional<Items<const std::byte>>& values,
            uint64_t position, hashing::FieldMask chosen = hashing::kAllFields);
  void take(const hashing::Filter& filter, uint64_t position);
  void wait_for_others(uint64_t step, std::chrono::microseconds timeout);
  /// Stores what is gathered, and with it whether that `is_last`.
  void store(bool is_last);

 private:
  /// Checks a call that reaches `position`, and stores what is gathered unless the call `may_join` it.
  void admit(uint64_t position, bool may_join);
  void require_known_position() const;
  /// Begins a batch whose partitions have these sizes, and turns each into its offset.
  void lay_out_batch(hashing::Form form, std::span<uint64_t> sizes);
  void sort_by_partition();
  void repeat_for_partitions(const hashing::Filter& filter);
  void store_batch();

  hashing::Header header_;  ///< Only for what never changes.
  hashing::Stream stream_;
  uint64_t position_;
  bool has_told_position_ = false;
  std::vector<std::byte> keys_;
  std::vector<std::byte> values_;           ///< Of the first keys. Those of the rest are 1.
  std::vector<hashing::FieldMask> chosen_;  ///< Likewise, and the rest have all fields.
  std::optional<hashing::Filter> filter_;   ///< It has a batch to itself.
  std::vector<std::byte> batch_;
  /// Where `batch_` ends, if it may be stored or not. Nothing can join it then.
  std::optional<hashing::Progress> storing_;
  ForkGuard guard_;
};

}  // namespace pagepool
