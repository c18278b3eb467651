#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "base/turn_work.h"
#include "protocol/peer_messages.h"
#include "server/store/memory_format.h"

namespace pagepool {

struct KeptRecord : WriteRecord {
  CellId cell = kNoCell;  ///< Of its note in the Ledger.
  uint32_t sum = 0;
  uint16_t key_sum = 0;  ///< Shows a flipped bit in the key without reading the findings.

  [[nodiscard]] uint32_t checksum() const;
  /// Flips back a bit that has flipped since `sum` was set.
  void heal();
  /// Heals the key first.
  [[nodiscard]] bool is_in(Range range);
  /// About what it takes in a message.
  [[nodiscard]] size_t bytes() const { return sizeof(uint64_t) * (5 + findings.size()); }
};

/// The write records of some neighbouring pages, in the order of their coming. A hot page may have one from
/// every client, so a sweep can stop part way.
class RecordBucket {
 public:
  void add(const WriteRecord& record, CellId cell);
  /// Starts to bring the place of the next record into the cache.
  [[gnu::always_inline]] void prefetch_end() const {
    prefetch_bytes(
        {reinterpret_cast<const std::byte*>(records_.data() + records_.size()), 2 * sizeof(KeptRecord)});
  }
  /// The client's latest write to the page. Adds to `searched` how many records that had to index.
  [[nodiscard]] std::optional<WriteRecord> find(PageKey key, ClientId client, uint64_t& searched) const;
  void append_to(std::vector<WriteRecord>& out, Range range) const;
  /// Takes the bytes of the first pages' records from `allowance`. Returns the page that uses it up, if any.
  [[nodiscard]] std::optional<PageKey> spend(size_t& allowance, Range range) const;
  /// Moves the records in `range` to `out`.
  void extract(Range range, std::vector<KeptRecord>& out);

  /// Drops those of the next `most` records that are `spent`, and returns how many it looked at.
  template <typename Spent>
  size_t sweep(size_t most, Spent spent) {
    const size_t count = std::min(most, records_.size() - unswept_);
    for (const size_t end = unswept_ + count; unswept_ < end; ++unswept_) {
      records_[unswept_].heal();
      if (spent(records_[unswept_])) {
        bytes_ -= records_[unswept_].bytes();
      } else {
        records_[kept_++] = records_[unswept_];
      }
    }
    after_sweep();
    return count;
  }
  [[nodiscard]] bool is_half_swept() const { return unswept_ != 0; }

  [[nodiscard]] size_t size() const { return records_.size() - (unswept_ - kept_); }

 private:
  friend class FlippedBits;

  /// Each client's latest record of each page, among those before `covered`.
  struct Index {
    absl::flat_hash_map<std::pair<PageKey, ClientId>, KeptRecord> latest;
    size_t covered = 0;

    /// Returns how many were new to it.
    size_t cover(std::span<KeptRecord> records, size_t first, size_t end);
  };
  /// Made by a search. A sweep carries them over if they have been used since the last.
  struct Indexes {
    Index kept;
    Index unswept;  ///< It may still have records that the sweep has dropped, which does no harm.
    bool is_used = false;
  };

  void after_sweep();
  void close_gap();

  /// Those before `kept_` have outlived the sweep, which has yet to see those from `unswept_` on.
  mutable std::vector<KeptRecord> records_;
  size_t kept_ = 0;
  size_t unswept_ = 0;
  size_t bytes_ = 0;
  mutable std::unique_ptr<Indexes> indexes_;
};

}  // namespace pagepool
