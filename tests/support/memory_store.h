#pragma once

#include <map>
#include <string>

#include "base/check.h"
#include "directory/store.h"

namespace pagepool {

/// etcd's keys and default limits, in memory. The caller decides when a request runs and who hears of it.
struct MemoryStore {
  static constexpr size_t kMaxOperations = 128;
  static constexpr size_t kMaxRequestBytes = 1536 << 10;

  std::map<std::string, std::string> keys;

  StoreAnswer run(StoreRequestId id, const StoreTransaction& transaction) {
    size_t size = 0;
    for (const KeyValue& put : transaction.puts) size += put.key.size() + put.value.size();
    POOL_CHECK(size <= kMaxRequestBytes, "a transaction of {} bytes", size);
    POOL_CHECK(transaction.puts.size() + transaction.deletes.size() <= kMaxOperations, "too many operations");

    const auto held = keys.find(transaction.key);
    if (held == keys.end() ? transaction.expected.has_value() : transaction.expected != held->second) {
      StoreAnswer answer{id, StoreOutcome::kCompareFailed};
      if (held != keys.end()) answer.found.push_back({held->first, held->second});
      return answer;
    }
    for (const KeyValue& put : transaction.puts) keys[put.key] = put.value;
    for (const KeyRange& range : transaction.deletes) {
      keys.erase(keys.lower_bound(range.first), keys.lower_bound(range.end));
    }
    return {id, StoreOutcome::kDone};
  }

  [[nodiscard]] StoreAnswer run(StoreRequestId id, const StoreRead& read) const {
    StoreAnswer answer{id, StoreOutcome::kDone};
    auto it = keys.lower_bound(read.keys.first);
    const auto end = keys.lower_bound(read.keys.end);
    for (; it != end && answer.found.size() < read.limit; ++it)
      answer.found.push_back({it->first, it->second});
    answer.more = it != end;
    return answer;
  }
};

}  // namespace pagepool
