#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <utility>
#include <vector>

#include "protocol/peer_messages.h"

namespace pagepool {

/// The outcome of each host's latest finished write to each page, until the host has no more use for it.
class WriteRecords {
 public:
  [[nodiscard]] std::optional<WriteRecord> find(PageKey key, HostId host) const {
    const auto it = records_.find({key, host});
    return it == records_.end() ? std::nullopt : std::optional(whole(*it));
  }

  /// Keeps `record` unless that host's later write to the page is known.
  void keep(const WriteRecord& record) {
    Outcome& outcome = records_[{record.key, record.host}];
    if (record.sequence > outcome.sequence)
      outcome = {record.sequence, record.version, record.previous, record.conflict};
  }

  void append_to(std::vector<WriteRecord>& out, Range range) const {
    for (auto it = from(range.first); it != records_.end() && it->first.first < range.end; ++it)
      out.push_back(whole(*it));
  }

  void erase(Range range) { records_.erase(from(range.first), from(range.end)); }

  /// Looks at the next few records and drops those for which `spent(host, sequence)`. False at the end of a
  /// pass.
  template <typename Spent>
  [[nodiscard]] bool sweep(Spent spent) {
    constexpr int kRecordsPerSweep = 64;
    auto it = records_.lower_bound(swept_to_);
    for (int count = 0; count < kRecordsPerSweep && it != records_.end(); ++count) {
      it = spent(it->first.second, it->second.sequence) ? records_.erase(it) : std::next(it);
    }
    swept_to_ = it == records_.end() ? Key{} : it->first;
    return it != records_.end();
  }

  [[nodiscard]] size_t size() const { return records_.size(); }

 private:
  using Key = std::pair<PageKey, HostId>;
  struct Outcome {
    uint64_t sequence = 0;
    uint64_t version = 0;
    uint64_t previous = 0;
    bool conflict = false;
  };
  using Map = absl::btree_map<Key, Outcome>;

  [[nodiscard]] Map::const_iterator from(PageKey key) const { return records_.lower_bound({key, HostId{}}); }
  [[nodiscard]] static WriteRecord whole(const Map::value_type& entry) {
    const auto& [key, outcome] = entry;
    return {key.first, key.second, outcome.sequence, outcome.version, outcome.previous, outcome.conflict};
  }

  Map records_;
  Key swept_to_;
};

}  // namespace pagepool
