#include "client/table/splitting.h"

#include "client/table/bucket.h"

namespace pagepool::hashing {
namespace {

struct Split {
  uint64_t parent = 0;
  uint64_t child = 0;
  /// Learned before the parent is read. So if the parent is still whole then, the child was not yet in use.
  uint64_t child_version = 0;
};

void divide(const Shape& shape, Bucket& parent, Bucket& child) {
  const Bucket whole = parent;
  child = parent = {.batches = whole.batches, .depth = whole.depth + 1};
  with_format(shape, [&](const auto format) {
    format.for_each(whole, [&](const std::byte* key) {
      const uint64_t hash = format.hash(key);
      Bucket& half = ((hash >> whole.depth) & 1U) != 0 ? child : parent;
      format.put(half, hash, key);
    });
  });
}

/// The child is written first, and counts only once its parent is. Returns those not known to be done.
std::vector<Split> try_splits(const Storage& storage, const Shape& shape, uint64_t depth,
                              const std::vector<Split>& splits, std::span<Bucket> buckets) {
  std::vector<Request> reads;
  for (const Split& each : splits)
    reads.push_back(Request::read({}, each.parent, buckets[2 * reads.size()].page()));
  storage.run(reads);

  std::vector<size_t> whole;
  std::vector<Request> children;
  for (size_t i = 0; i < splits.size(); ++i) {
    if (buckets[2 * i].depth > depth) continue;
    divide(shape, buckets[2 * i], buckets[2 * i + 1]);
    whole.push_back(i);
    children.push_back(
        Request::write_if({}, splits[i].child, buckets[2 * i + 1].page(), splits[i].child_version));
  }
  storage.run(children);

  std::vector<Request> parents;
  for (auto child = children.begin(); const size_t i : whole) {
    if (child++->ok())
      parents.push_back(Request::write_if({}, splits[i].parent, buckets[2 * i].page(), reads[i].version));
  }
  storage.run(parents);

  std::vector<Split> again;
  auto parent = parents.begin();
  for (size_t i = 0; i < whole.size(); ++i) {
    if (!children[i].ok() || !parent++->ok())
      again.push_back({splits[whole[i]].parent, children[i].page, children[i].version});
  }
  return again;
}

}  // namespace

void split(const Storage& storage, const Header& header, Partitions partitions, uint64_t depth) {
  const uint64_t rows = uint64_t{1} << depth;
  const uint64_t columns = (partitions.end - partitions.first) * header.columns_in_partition();
  std::vector<Bucket> buckets(2 * std::min<uint64_t>(kBucketsAtOnce, rows * columns));
  std::vector<Split> splits;
  for (uint64_t next = 0; next < rows * columns || !splits.empty();) {
    for (; next < rows * columns && splits.size() < kBucketsAtOnce; ++next) {
      const uint64_t row = next / columns;
      const uint64_t column = partitions.first * header.columns_in_partition() + next % columns;
      splits.push_back({header.buckets.page(row, column), header.buckets.page(rows + row, column)});
    }
    splits = try_splits(storage, header.shape(), depth, splits, buckets);
  }
}

}  // namespace pagepool::hashing
