#include "server/store/record_bucket.h"

namespace pagepool {
namespace {

/// A pass that only compares keys takes this many records in the time of one lookup.
constexpr size_t kRecordsPerItem = 16;

}  // namespace

void RecordBucket::add(const WriteRecord& record, CellId cell) {
  records_.push_back({record, cell});
  prefetch_end();  // A store that misses the cache holds up all those after it.
}

size_t RecordBucket::Index::cover(std::span<const KeptRecord> records, size_t first, size_t end) {
  first = std::max(first, std::exchange(covered, end));
  for (const WriteRecord& record : records.subspan(first, end - first)) {
    WriteRecord& known = latest.try_emplace({record.key, record.client}, record).first->second;
    if (record.sequence > known.sequence) known = record;
  }
  count_work(end - first);
  return end - first;
}

std::optional<WriteRecord> RecordBucket::find(PageKey key, ClientId client, uint64_t& searched) const {
  if (!indexes_) indexes_ = std::make_unique<Indexes>();
  indexes_->is_used = true;
  searched += indexes_->kept.cover(records_, 0, kept_);
  searched += indexes_->unswept.cover(records_, unswept_, records_.size());
  std::optional<WriteRecord> latest;
  for (const Index* index : {&indexes_->kept, &indexes_->unswept}) {
    const auto found = index->latest.find({key, client});
    if (found != index->latest.end() && (!latest || found->second.sequence > latest->sequence))
      latest = found->second;
  }
  return latest;
}

void RecordBucket::append_to(std::vector<WriteRecord>& out, Range range) const {
  count_work(1 + size() / kRecordsPerItem);
  for (const auto part : {std::span(records_).first(kept_), std::span(records_).subspan(unswept_)}) {
    std::ranges::copy_if(part, std::back_inserter(out),
                         [&](const WriteRecord& record) { return range.contains(record.key); });
  }
}

void RecordBucket::extract(Range range, std::vector<KeptRecord>& out) {
  count_work(1 + size() / kRecordsPerItem);
  const bool had_gap = is_half_swept();
  close_gap();
  const auto is_in_range = [&](const WriteRecord& record) { return range.contains(record.key); };
  std::ranges::copy_if(records_, std::back_inserter(out), is_in_range);
  const size_t erased = std::erase_if(records_, is_in_range);
  if (had_gap || erased > 0) indexes_.reset();
}

void RecordBucket::after_sweep() {
  if (indexes_ && !indexes_->is_used) indexes_.reset();
  if (indexes_) indexes_->kept.cover(records_, 0, kept_);
  if (unswept_ < records_.size()) return;
  close_gap();
  if (indexes_) *indexes_ = {.unswept = std::move(indexes_->kept)};
}

void RecordBucket::close_gap() {
  records_.erase(records_.begin() + static_cast<ptrdiff_t>(std::exchange(kept_, 0)),
                 records_.begin() + static_cast<ptrdiff_t>(std::exchange(unswept_, 0)));
}

}  // namespace pagepool
