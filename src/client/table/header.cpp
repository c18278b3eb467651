#include "client/table/header.h"

#include <algorithm>

#include "client/table/bucket.h"
#include "runtime/require.h"

namespace pagepool::hashing {

Header Header::plan(const TableShape& shape) {
  require(shape.key_size >= 1 && shape.key_size <= kLongestItem, "a table's key has 1 to 32 bytes");
  require(shape.value_size <= kLongestItem, "a table's value has at most 32 bytes");
  require(!shape.counts || shape.value_size == 4 || shape.value_size == 8, "a count has 4 or 8 bytes");
  require(shape.writers >= 1 && shape.writers <= 1U << 20U, "a table has 1 to 1048576 writers");
  require(shape.neighbour_bits <= 4, "neighbour_bits is at most 4");
  require(shape.expected_keys <= uint64_t{1} << 40U, "expected_keys is at most 2^40");

  const uint64_t pages = shape.expected_keys / BucketFormat(shape).likely_keys() + 1;
  const uint64_t partitions = std::clamp<uint64_t>(std::bit_ceil(pages / 1024), 256, 16384);
  Header header{.magic = kMagic,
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
                .log = {256}};
  header.lay_out();
  return header;
}

void Header::lay_out() {
  buckets.starts[0] = address_at(most_batches) / kPageSize + 1;
  log.starts[0] = buckets.starts[0] + buckets.size();
  end = log.starts[0] + log.size();
}

TableShape Header::shape() const {
  return {static_cast<uint32_t>(key_size), static_cast<uint32_t>(value_size),     counts != 0,
          static_cast<uint32_t>(writers),  static_cast<uint32_t>(neighbour_bits), expected_keys};
}

}  // namespace pagepool::hashing
