#pragma once

#include "protocol/peer_messages.h"
#include "server/store/page_store.h"

namespace pagepool {

/// The pages of one shard that have been written since a snapshot's cut, as they were at the cut. They have
/// no owner, so a new process drops them.
class PreImages {
 public:
  explicit PreImages(FramePool& frames) : pages_(frames) {}

  [[nodiscard]] bool has(PageKey key) const { return unwritten_.contains(key) || pages_.find(key); }
  /// How many frames they take.
  [[nodiscard]] uint64_t size() const { return size_; }

  /// `page` is empty if it was unwritten. False only if the system has no memory.
  [[nodiscard]] bool add(PageKey key, const std::optional<StoredPage>& page);
  /// The page as it was at the cut, given what it is `now`.
  [[nodiscard]] std::optional<StoredPage> at_cut(PageKey key, const std::optional<StoredPage>& now) const;
  /// As PageStore::describe(), for `now` as it was at the cut.
  [[nodiscard]] Scan describe(const PageStore& now, Range range) const;

  /// As PageStore::prefix(). It also bounds the keys that were unwritten.
  [[nodiscard]] PageStore::Prefix prefix(Range range, uint32_t pages) const;
  /// Lists those in `range`, and adds their bytes to `data`.
  void append_to(MovedPreImages& moved, std::vector<Bytes>& data, Range range) const;

  void erase(Range range);
  /// Erases as many as one turn may. False once there are none left.
  [[nodiscard]] bool erase_some();

 private:
  /// The start of `range` that has few enough keys that were unwritten.
  [[nodiscard]] Range with_few_unwritten(Range range) const;

  PageStore pages_;
  absl::btree_set<PageKey> unwritten_;
  uint64_t size_ = 0;
};

}  // namespace pagepool
