#include "client/table/header.h"

#include <algorithm>

#include "client/table/barrier_layout.h"
#include "client/table/bucket.h"
#include "runtime/require.h"

namespace pagepool::hashing {
namespace {

/// The most room, in times the bytes of the keys and values.
constexpr double kRoomOfTable = 9;
constexpr double kRoomOfBuckets = 7;

bool needs_set_fields(const StoredFields& fields) {
  return std::ranges::any_of(fields, [](const StoredField& field) {
    return field.rule == Field::Rule::min || field.rule == Field::Rule::max ||
           field.rule == Field::Rule::first;
  });
}

}  // namespace

Header Header::plan(const TableShape& shape, std::string_view name, uint64_t magic,
                    const StoredFields& fields) {
  require(shape.key_size >= 1 && shape.key_size <= kLongestItem, "a table's key has 1 to 32 bytes");
  require(shape.value_size <= kLongestItem, "a table's value has at most 32 bytes");
  require(!shape.counts || shape.value_size == 4 || shape.value_size == 8, "a count has 4 or 8 bytes");
  require(shape.writers >= 1 && shape.writers <= 1U << 20U,
          "`writers` must be the number of shares of the table's input, from 1 to 1048576");
  require(shape.neighbour_bits <= 4, "neighbour_bits is at most 4");
  require(shape.expected_keys <= uint64_t{1} << 40U, "expected_keys is at most 2^40");

  const uint64_t pages =
      shape.expected_keys / BucketFormat(Shape{shape, 0, 0, needs_set_fields(fields)}).likely_keys() + 1;
  const uint64_t partitions = std::clamp<uint64_t>(std::bit_ceil(pages / 1024), 256, 16384);
  Header header{.magic = magic,
                .key_size = shape.key_size,
                .value_size = shape.value_size,
                .counts = shape.counts,
                .writers = shape.writers,
                .neighbour_bits = shape.neighbour_bits,
                .expected_keys = shape.expected_keys,
                .partitions = partitions,
                .most_batches = std::max<uint64_t>(16 * partitions, shape.writers),
                .least_merged = 4096,
                .batch_bytes = std::max<uint64_t>(4 << 20, partitions * kPageSize),
                .buckets = {(pages + partitions - 1) / partitions * partitions},
                .log = {256},
                .edits = {fields}};
  header.lay_out();
  if (magic == kFirstMagic) return header;

  // Not by chance, so that a job which makes its table again gets the same shares.
  for (const char letter : name) header.seed = mix_bits(header.seed + static_cast<unsigned char>(letter));
  while (header.shape().group_bits() > 0 && BucketFormat(header.shape()).worst_room() > kRoomOfBuckets)
    ++header.parted_bits;
  return header;
}

// A merge may rewrite every bucket, so it pays only once the log is about as large as they are. But the log
// doubles, and gets only the room that they leave.
uint64_t Header::pages_in_round() const {
  const double share = std::clamp((kRoomOfTable / BucketFormat(shape()).worst_room() - 1) / 2, 0.125, 0.75);
  return std::max(least_merged, static_cast<uint64_t>(static_cast<double>(buckets.size()) * share));
}

void Header::lay_out() {
  buckets.starts[0] = address_at(most_batches) / kPageSize + 1;
  log.starts[0] = buckets.starts[0] + buckets.size();
  end = log.starts[0] + log.size();
}

void Header::set_input(std::string_view name, uint64_t shares) {
  input = {.shares = shares};
  name.copy(input.name.data(), input.name.size());
  edits.barrier_page = end;
  edits.claims_page = end + BarrierLayout(*this).pages();
  end = claim_at(partitions - 1) / kPageSize + 1;
}

Shape Header::shape() const { return {given_shape(), seed, parted_bits, needs_set_fields(edits.fields)}; }

TableShape Header::given_shape() const {
  return {.key_size = static_cast<uint32_t>(key_size),
          .value_size = static_cast<uint32_t>(value_size),
          .counts = counts != 0,
          .writers = static_cast<uint32_t>(has_input() ? input.shares : writers),
          .neighbour_bits = static_cast<uint32_t>(neighbour_bits),
          .expected_keys = expected_keys};
}

}  // namespace pagepool::hashing
