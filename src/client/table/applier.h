#pragma once

#include "client/table/bucket.h"
#include "client/table/fields.h"
#include "client/table/log.h"

namespace pagepool::hashing {

/// Puts the records of slices in their buckets. Any number of tasks may do so at once, and stop at any point:
/// a bucket's records and its count of batches change in one conditional write.
class Applier {
 public:
  enum class Outcome : uint8_t {
    kDone,
    kOutdated,  ///< The round has ended or the table has doubled since the header was read.
    kFull,      ///< A bucket has no room, and is left as it was.
  };

  /// The most that one call takes, unless they are in one slice.
  static constexpr uint64_t kMostBytes = 64 << 20;
  static constexpr size_t kMostSlices = 1 << 16;

  explicit Applier(const Storage& storage) : storage_(storage) {}

  /// Every bucket of the partitions must have the header's depth or more, and all batches before these.
  [[nodiscard]] Outcome apply(const Header& header, Partitions partitions, std::span<const Slice> slices);

 private:
  struct Record {
    uint64_t offset : 40;  ///< In `bytes_`.
    uint64_t line : 8;
    uint64_t slice : 16;
  };
  struct Update {
    uint64_t page = 0;
    std::span<const Record> records;
  };

  /// Keeps each bucket's records in the order of the log.
  [[nodiscard]] std::vector<Update> sort_by_bucket(const Header& header, Partitions partitions,
                                                   std::span<const Slice> slices);
  [[nodiscard]] Outcome try_updates(const Header& header, std::span<const Slice> slices,
                                    std::span<const Update> updates, std::vector<Update>& again);
  /// False if a key does not fit when its record's turn comes, even if later ones erase. So every task finds
  /// a bucket full at the same record, however many batches it takes at once.
  [[nodiscard]] bool fill(const Shape& shape, const FieldRules& rules, std::span<const Slice> slices,
                          std::span<const Record> records, Bucket& bucket) const;

  const Storage& storage_;
  // Kept between calls, since new memory costs more than the work does.
  std::vector<std::byte> bytes_;
  std::vector<Record> records_;
  std::vector<Bucket> buckets_;
};

}  // namespace pagepool::hashing
