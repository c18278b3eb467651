// Where a hash table keeps what: see docs/internals/protocol/hash-table.md. This is a stored format: a
// checkpoint holds it, so a change that earlier releases cannot ignore needs another magic number.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "pagepool/hash_table.hpp"

namespace pagepool::hashing {

/// With what the table has chosen for itself.
struct Shape : TableShape {
  uint64_t seed = 0;
  uint64_t parted_bits = 0;
  /// A FieldMask follows each value in a bucket, since some rule must tell a field that was never given from
  /// 0.
  bool notes_set_fields = false;

  /// Keys that differ only in so many low bits have one hash.
  [[nodiscard]] uint64_t group_bits() const { return neighbour_bits - parted_bits; }
};

/// A bit for each field, from the lowest.
using FieldMask = uint8_t;
inline constexpr FieldMask kAllFields = 0xff;

struct StoredField {
  std::array<char, 32> name{};  ///< Ends with a zero.
  Field::Type type{};
  Field::Rule rule{};
  uint8_t offset = 0;
  uint8_t count = 0;  ///< 0 past the last field.

  bool operator==(const StoredField&) const = default;
};
using StoredFields = std::array<StoredField, 8>;

/// An array of pages that doubles by taking new ones at the table's end, so that none ever moves.
struct Area {
  uint64_t first_size = 0;
  uint64_t doublings = 0;
  std::array<uint64_t, 37> starts{};

  [[nodiscard]] uint64_t size() const { return first_size << doublings; }
  /// The page at `column` within the `row`th stretch of `first_size` pages.
  [[nodiscard]] uint64_t page(uint64_t row, uint64_t column) const {
    return starts[std::bit_width(row)] + (row - std::bit_floor(row)) * first_size + column;
  }
  [[nodiscard]] uint64_t page(uint64_t index) const { return page(index / first_size, index % first_size); }
};

/// Where a batch lies in the log. One of a later round is higher, so fetch_max can store it.
struct BatchAddress {
  static constexpr unsigned kPageBits = 36;
  uint64_t word = 0;

  [[nodiscard]] uint64_t round() const { return word >> kPageBits; }
  [[nodiscard]] uint64_t first_page() const { return word & ((uint64_t{1} << kPageBits) - 1); }
};

/// What each record of a batch is.
enum class Form : uint8_t {
  kKeys = 0,  ///< A key, whose count rises by 1.
  kEdits =
      1,  ///< A key, a value, and a FieldMask of what counts in that. With no bit set, it erases the key.
  kPairs = 2,   ///< A key and a value.
  kFilter = 3,  ///< A Filter, which each partition has once.
};

/// A batch begins with one of these for each partition and one for its end. Its records follow.
struct SliceStart {
  uint64_t offset : 62;
  uint64_t form : 2;
};

/// How far every bucket of a partition has come. Both only rise.
struct Mark {
  uint64_t batches = 0;
  uint64_t depth = 0;
};

/// A writer's position, and whether its share ends there. A later one is higher, so fetch_max can store it.
struct Progress {
  static constexpr uint64_t kFinished = uint64_t{1} << 63U;
  uint64_t word = 0;

  [[nodiscard]] static Progress at(uint64_t position, bool is_finished) {
    return {position | (is_finished ? kFinished : 0)};
  }
  [[nodiscard]] uint64_t position() const { return word & ~kFinished; }
  [[nodiscard]] bool is_finished() const { return word >= kFinished; }
  auto operator<=>(const Progress&) const = default;
};

/// Both only rise.
struct WriterRecord {
  uint64_t holder = 0;
  Progress progress;
};

/// The start of page 0, which changes only by conditional writes.
struct Header {
  static constexpr uint64_t kFirstMagic = 0x31656c6261747070;   // "pptable1"
  static constexpr uint64_t kSecondMagic = 0x32656c6261747070;  // "pptable2"
  static constexpr uint64_t kMagic = 0x33656c6261747070;        // "pptable3"
  /// The region is meant for a table, and has yet to get its room.
  static constexpr uint64_t kUnmadeMagic = 0x30656c6261747070;
  /// Its first word hands out the work of a merge.
  static constexpr uint64_t kTicketPage = 1;

  enum class Phase : uint64_t {
    kOpen,
    kMerging,  ///< No batch is stored until all are merged, and the log is free again.
    kSealing,
    kSealed,
  };

  /// The next to store a batch first copies this to the writer's record and the list of addresses.
  struct LastBatch {
    uint64_t writer = 0;
    Progress progress;
    BatchAddress address;
  };

  /// What the table holds once it is whole. It is written once.
  struct Input {
    uint64_t shares = 0;           ///< The writers below this number have one each.
    std::array<char, 256> name{};  ///< Filled up with zeros.
  };

  /// What a table needs to be edited.
  struct Edits {
    StoredFields fields{};
    uint64_t last_filter = 0;   ///< The number of the last batch that has one.
    uint64_t barrier_page = 0;  ///< 0 until the table has its input.
    uint64_t claims_page = 0;   ///< Likewise.

    bool operator==(const Edits&) const = default;
  };

  /// Throws `invalid` for a shape that is past the limits.
  static Header plan(const TableShape& shape, std::string_view name = {}, uint64_t magic = kMagic,
                     const StoredFields& fields = {});
  /// Places the areas, once the sizes are set.
  void lay_out();
  /// The name must fit. It also puts the pages of the barrier and the claims at the table's end.
  void set_input(std::string_view name, uint64_t shares);
  [[nodiscard]] bool has_input() const { return input.shares != 0; }
  [[nodiscard]] std::string_view input_name() const {
    return {input.name.begin(), std::ranges::find(input.name, '\0')};
  }
  [[nodiscard]] bool is_table() const {
    return magic == kMagic || magic == kSecondMagic || magic == kFirstMagic;
  }
  [[nodiscard]] TableShape given_shape() const;
  [[nodiscard]] Shape shape() const;
  [[nodiscard]] std::span<const StoredField> fields() const {
    return {edits.fields.begin(), std::ranges::find(edits.fields, 0, &StoredField::count)};
  }
  /// The log grows until a round has this many pages.
  [[nodiscard]] uint64_t pages_in_round() const;

  // Each gives a byte's offset in the table.
  [[nodiscard]] static uint64_t mark_at(uint64_t partition) {
    return (kTicketPage + 1) * kPageSize + partition * sizeof(Mark);
  }
  [[nodiscard]] uint64_t record_at(uint64_t writer) const {
    return mark_at(partitions) + writer * sizeof(WriterRecord);
  }
  [[nodiscard]] uint64_t claim_at(uint64_t partition) const {
    return edits.claims_page * kPageSize + partition * sizeof(uint64_t);
  }
  /// Batches are numbered from 1, and this one is of the present round.
  [[nodiscard]] uint64_t address_at(uint64_t batch) const {
    return record_at(writers) + (batch - earlier_batches - 1) * sizeof(BatchAddress);
  }

  /// What a writer has stored, from a record that was read after this header.
  [[nodiscard]] Progress progress_of(uint64_t writer, const WriterRecord& record) const {
    return std::max(record.progress, last.writer == writer ? last.progress : Progress{});
  }
  [[nodiscard]] uint64_t depth() const { return buckets.doublings; }
  [[nodiscard]] uint64_t columns_in_partition() const { return buckets.first_size / partitions; }

  uint64_t magic = 0;
  uint64_t key_size = 0;
  uint64_t value_size = 0;
  uint64_t counts = 0;
  uint64_t writers = 0;  ///< How many have a record. An adopted table may have fewer shares.
  uint64_t neighbour_bits = 0;
  uint64_t expected_keys = 0;
  uint64_t partitions = 0;
  uint64_t most_batches = 0;  ///< In a round.
  uint64_t least_merged = 0;  ///< The least of pages_in_round().
  uint64_t batch_bytes = 0;   ///< A writer stores a batch once it has gathered so many.

  Phase phase = Phase::kOpen;
  uint64_t round = 0;
  uint64_t batches = 0;
  uint64_t earlier_batches = 0;  ///< Those of earlier rounds, which every bucket has.
  uint64_t reserved_pages = 0;   ///< Of the log, in this round.
  uint64_t stored_pages = 0;
  LastBatch last;
  uint64_t end = 0;  ///< The table's size in pages.
  Area buckets;
  Area log;
  uint64_t checksum = 0;  ///< Of all the rest. Storage sets and checks it.

  // Zeros in the first format.
  uint64_t seed = 0;         ///< Without it, one share of another table would crowd into one share here.
  uint64_t parted_bits = 0;  ///< The highest neighbour bits, if a bucket would hold too few whole groups.

  Input input;  ///< Zeros in the first two formats, until the table is adopted.
  Edits edits;  ///< Likewise.
};

static_assert(std::has_unique_object_representations_v<Header> && sizeof(Header) <= kPageSize);

}  // namespace pagepool::hashing
