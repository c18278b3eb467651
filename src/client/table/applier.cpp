#include "client/table/applier.h"

#include <numeric>

#include "client/table/filter.h"
#include "client/table/splitting.h"

namespace pagepool::hashing {

Applier::Outcome Applier::apply(const Header& header, Partitions partitions, std::span<const Slice> slices) {
  size_t size = 0;
  for (const Slice& slice : slices) size += slice.size;
  bytes_.resize(std::max(bytes_.size(), size));
  if (!read_slices(storage_, header, slices, bytes_)) return Outcome::kOutdated;

  for (std::vector<Update> updates = sort_by_bucket(header, partitions, slices); !updates.empty();) {
    std::vector<Update> again;
    for (size_t first = 0; first < updates.size(); first += kBucketsAtOnce) {
      const auto some = std::span(updates).subspan(first, std::min(kBucketsAtOnce, updates.size() - first));
      if (const Outcome outcome = try_updates(header, slices, some, again); outcome != Outcome::kDone)
        return outcome;
    }
    updates = std::move(again);
  }
  return Outcome::kDone;
}

std::vector<Applier::Update> Applier::sort_by_bucket(const Header& header, Partitions partitions,
                                                     std::span<const Slice> slices) {
  const uint64_t first_column = partitions.first * header.columns_in_partition();
  const uint64_t columns = partitions.end * header.columns_in_partition() - first_column;
  const auto for_each_record = [&](const auto visit) {
    with_format(header.shape(), [=, bytes = bytes_.data(), depth = header.depth(),
                                 all_columns = header.buckets.first_size](const auto format) {
      uint64_t offset = 0;
      for (uint64_t slice = 0; slice < slices.size(); ++slice) {
        if (slices[slice].form == Form::kFilter) {
          for (uint64_t bucket = 0; bucket < columns << depth; ++bucket)
            visit(bucket, Record{offset, 0, slice});
          offset += slices[slice].size;
          continue;
        }
        const size_t step = format.record_size(slices[slice].form);
        for (const uint64_t end = offset + slices[slice].size; offset < end; offset += step) {
          const uint64_t hash = format.hash(bytes + offset);
          const uint64_t column = scale(hash, all_columns) - first_column;
          if (column >= columns) throw Error(Status::corrupt, "something else has written the table's pages");
          visit(row_of(hash, depth) * columns + column, Record{offset, format.line_of(hash), slice});
        }
      }
    });
  };
  std::vector<size_t> ends((columns << header.depth()) + 1);
  for_each_record([sizes = &ends[1]](uint64_t bucket, Record /*record*/) { ++sizes[bucket]; });
  std::partial_sum(ends.begin(), ends.end(), ends.begin());
  records_.resize(std::max(records_.size(), ends.back()));
  for_each_record([next = ends.data(), sorted = records_.data()](uint64_t bucket, Record record) {
    sorted[next[bucket]++] = record;
  });

  std::vector<Update> updates;
  for (size_t bucket = 0, first = 0; first < ends.back(); first = ends[bucket++]) {
    if (first == ends[bucket]) continue;
    updates.push_back({header.buckets.page(bucket / columns, first_column + bucket % columns),
                       std::span(records_).subspan(first, ends[bucket] - first)});
  }
  return updates;
}

Applier::Outcome Applier::try_updates(const Header& header, std::span<const Slice> slices,
                                      std::span<const Update> updates, std::vector<Update>& again) {
  buckets_.resize(std::max(buckets_.size(), updates.size()));
  std::vector<Request> reads;
  for (const Update& update : updates)
    reads.push_back(Request::read({}, update.page, buckets_[reads.size()].page()));
  storage_.run(reads);

  const Shape shape = header.shape();
  const FieldRules rules(header);
  std::vector<Request> writes;
  std::vector<Update> written;
  for (size_t i = 0; i < updates.size(); ++i) {
    Bucket& bucket = buckets_[i];
    if (bucket.depth > header.depth()) return Outcome::kOutdated;
    const auto is_taken = [&](Record record) { return slices[record.slice].batch <= bucket.batches; };
    const std::span fresh(std::ranges::partition_point(updates[i].records, is_taken),
                          updates[i].records.end());
    if (fresh.empty()) continue;
    if (!fill(shape, rules, slices, fresh, bucket)) return Outcome::kFull;
    bucket.batches = slices.back().batch;
    writes.push_back(Request::write_if({}, updates[i].page, bucket.page(), reads[i].version));
    written.push_back(updates[i]);
  }
  storage_.run(writes);

  for (size_t i = 0; i < writes.size(); ++i) {
    if (!writes[i].ok()) again.push_back(written[i]);
  }
  return Outcome::kDone;
}

bool Applier::fill(const Shape& shape, const FieldRules& rules, std::span<const Slice> slices,
                   std::span<const Record> records, Bucket& bucket) const {
  return with_format(shape, [slices, records, &rules, &bucket, bytes = bytes_.data()](const auto format) {
    for (const Record record : records) {
      const std::byte* key = bytes + record.offset;
      const Form form = slices[record.slice].form;
      if (form == Form::kFilter) {
        format.retain(bucket, std::bind_front(&Filter::keeps, load<Filter>(key)));
        continue;
      }
      const std::byte* given = form == Form::kKeys ? kOne.data() : key + format.key_size();
      const auto chosen = form == Form::kEdits ? load<FieldMask>(given + format.value_size()) : kAllFields;
      if (chosen == 0) {
        format.erase(bucket, record.line, key);
        continue;
      }
      std::byte* value = format.claim(bucket, record.line, key);
      if (value == nullptr) return false;
      rules.empty() ? format.update(value, given) : rules.update(value, given, chosen);
    }
    return true;
  });
}

}  // namespace pagepool::hashing
