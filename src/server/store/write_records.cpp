#include "server/store/write_records.h"

namespace pagepool {

void WriteRecords::keep(const WriteRecord& record, Highest& highest) {
  buckets_[record.key / kBucketPages].push_back(record);
  uint64_t& sequence = highest[record.host];
  sequence = std::max(sequence, record.sequence);
  ++size_;
}

void WriteRecords::on_roles_changed() {
  for (const auto& [host, sequence] : highest_as_backup_) highest_[host] = std::max(highest_[host], sequence);
  highest_as_backup_.clear();
}

std::optional<WriteRecord> WriteRecords::find_from(PageKey key, HostId host, uint64_t sequence) const {
  const auto highest = highest_.find(host);
  if (highest == highest_.end() || highest->second < sequence) return std::nullopt;
  const auto bucket = buckets_.find(key / kBucketPages);
  if (bucket == buckets_.end()) return std::nullopt;
  std::optional<WriteRecord> latest;
  for (const WriteRecord& record : bucket->second) {
    const bool is_later = latest ? record.sequence > latest->sequence : record.sequence >= sequence;
    if (record.key == key && record.host == host && is_later) latest = record;
  }
  return latest;
}

void WriteRecords::append_to(std::vector<WriteRecord>& out, Range range) const {
  const auto earlier = static_cast<ptrdiff_t>(out.size());
  for (auto it = buckets_.lower_bound(range.first / kBucketPages);
       it != buckets_.end() && it->first * kBucketPages < range.end; ++it) {
    std::ranges::copy_if(it->second, std::back_inserter(out),
                         [&](const WriteRecord& record) { return range.contains(record.key); });
  }
  // A hot page has thousands, and only each host's latest can be asked for.
  const auto whose = [](const WriteRecord& record) { return std::pair(record.key, record.host); };
  const auto added = out.begin() + earlier;
  std::ranges::sort(added, out.end(), std::greater{},
                    [&](const WriteRecord& record) { return std::pair(whose(record), record.sequence); });
  const auto same = [&](const WriteRecord& one, const WriteRecord& other) {
    return whose(one) == whose(other);
  };
  out.erase(std::unique(added, out.end(), same), out.end());
}

void WriteRecords::erase(Range range) {
  auto it = buckets_.lower_bound(range.first / kBucketPages);
  while (it != buckets_.end() && it->first * kBucketPages < range.end) {
    it = drop_from(it, [&](const WriteRecord& record) { return range.contains(record.key); });
  }
}

}  // namespace pagepool
