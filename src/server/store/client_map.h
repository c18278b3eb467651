#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/range_map.h"
#include "protocol/ids.h"
#include "server/store/chunk_index.h"

namespace pagepool {

/// A value for each of many clients. Each block of consecutive ids has a small hash table of its own, so that
/// neither growth nor a sweep handles all clients at once.
template <typename Value>
class ClientMap {
 public:
  using Block = absl::flat_hash_map<ClientId, Value>;
  static constexpr uint64_t kBlockIds = kItemsInSlice;

  /// Valid until the map changes.
  [[nodiscard]] const Value* find(ClientId client) const {
    count_work();
    const Block* block = blocks_.find(raw(client) / kBlockIds);
    if (block == nullptr) return nullptr;
    const auto found = block->find(client);
    return found != block->end() ? &found->second : nullptr;
  }

  Value& operator[](ClientId client) {
    count_work();
    return blocks_.find_or_add(raw(client) / kBlockIds)[client];
  }

  /// Calls `visit(client, value)` for each that it erases. Returns how many ids it looked up, which is none
  /// in a block that has no client.
  size_t erase(Range ids, auto visit) {
    size_t looks = 0;
    while (!ids.empty()) {
      const auto next = blocks_.lower_bound(ids.first / kBlockIds);
      if (next == blocks_.end()) break;
      const uint64_t number = next->first;
      const Range part = ids.clipped_to({number * kBlockIds, (number + 1) * kBlockIds});
      for (uint64_t id = part.first; id < part.end; ++id, ++looks) {
        if (const auto gone = next->second->extract(ClientId{id})) visit(gone.key(), gone.mapped());
      }
      if (next->second->empty()) blocks_.erase(number);
      ids.first = (number + 1) * kBlockIds;
    }
    count_work(looks);
    return looks;
  }
  size_t erase(Range ids) {
    return erase(ids, [](ClientId /*client*/, const Value& /*value*/) {});
  }

  /// Erases the clients of the next block that are `gone`. After the last block it starts again.
  template <typename Gone>
  void sweep(Gone gone) {
    auto next = blocks_.lower_bound(swept_to_);
    if (next == blocks_.end()) next = blocks_.lower_bound(0);
    if (next == blocks_.end()) return;
    const uint64_t number = next->first;
    absl::erase_if(*next->second, [&](const auto& entry) { return gone(entry.first); });
    if (next->second->empty()) blocks_.erase(number);
    swept_to_ = number + 1;
  }

 private:
  ChunkIndex<Block> blocks_;
  uint64_t swept_to_ = 0;
};

}  // namespace pagepool
