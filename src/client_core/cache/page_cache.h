// Pages that never change, in memory that one thread writes and any number of threads or processes read.
// Readers take no lock and write nothing, so they may map it read-only, and one that stops delays nobody.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <atomic>
#include <functional>
#include <optional>
#include <span>

#include "base/time.h"
#include "protocol/ids.h"

namespace pagepool {

/// Where things are in a cache's memory, which follows from its size alone. All zeros is an empty cache.
///
/// A page can be in any of the kWays places of one set. A region's pages take consecutive sets, so a region
/// that fits does not push its own pages out, and a small one touches little of the memory. Each page also
/// has a way that it takes if it can, so that the processor guesses right and fetches label and bytes at
/// once.
///
/// Pages at a stride can all have the same few sets. So each has a spare set too, chosen by a hash, for when
/// its own is crowded.
class PageCacheLayout {
 public:
  static constexpr size_t kWays = 4;
  using Word = std::atomic<uint64_t>;
  static_assert(Word::is_always_lock_free && sizeof(Word) == sizeof(uint64_t));

  /// Says what one place holds.
  struct alignas(32) Label {
    /// Zero while the place is empty or being written, and otherwise higher than it has ever been. A reader
    /// that finds the same number before and after its copy has copied one page, whole.
    Word serial;
    Word key;
    Word version;
    /// A CRC-16 for each quarter of the page, which covers the key and version too. A small read checks one.
    Word sums;
  };
  using Set = std::array<Label, kWays>;
  using Page = std::array<Word, kPageSize / sizeof(Word)>;

  /// The least memory that holds a page.
  static constexpr size_t kLeastBytes = kWays * kPageSize + sizeof(Set);

  /// `memory` starts at a page boundary, and has at least kLeastBytes.
  explicit PageCacheLayout(Bytes memory);

  struct Place {
    size_t set;
    size_t way;
  };

  /// Where the page would like to be.
  [[nodiscard]] Place home_of(PageKey key) const;
  /// Where else it may be.
  [[nodiscard]] Place spare_of(PageKey key) const;
  /// The place whose label names the page, which the writer may be changing.
  [[nodiscard]] std::optional<Place> find(PageKey key) const;
  [[nodiscard]] size_t sets() const { return labels_.size(); }
  [[nodiscard]] const Set& labels(size_t set) const { return labels_[set]; }
  [[nodiscard]] const Page& page(Place place) const { return pages_[place.way * labels_.size() + place.set]; }

 private:
  [[nodiscard]] std::optional<Place> find_from(Place place, PageKey key) const;

  std::span<const Page> pages_;
  std::span<const Set> labels_;
};

class PageCacheReader {
 public:
  explicit PageCacheReader(Bytes memory) : layout_(memory) {}

  /// Fills `into` from `offset` of the page, within which it must lie, and returns the page's version.
  /// If the page is missing or damaged, it returns nothing, and `into` holds nothing of use.
  [[nodiscard]] std::optional<uint64_t> read(PageKey key, size_t offset, MutableBytes into) const;
  /// Asks the processor for what a read from `offset` will need, and does not wait for it.
  void prefetch(PageKey key, size_t offset, size_t size) const;

 private:
  PageCacheLayout layout_;
};

class PageCacheWriter {
 public:
  /// Returns memory to the system. It then reads as zeros, or as before.
  using Release = std::function<void(MutableBytes)>;

  explicit PageCacheWriter(MutableBytes zeros, Release release = {})
      : layout_(zeros), reader_(zeros), release_(std::move(release)) {}

  /// Replaces the oldest page of a set. Readers leave no trace, so nobody knows which was used last.
  /// `page` is whole, or empty for one that was never written.
  void put(PageKey key, uint64_t version, Bytes page);
  /// Removes the pages of all regions but `sealed`, a few at each call, and releases their memory.
  [[nodiscard]] Instant keep_only(const absl::btree_set<uint32_t>& sealed, Instant now);
  [[nodiscard]] uint64_t pages() const;

 private:
  [[nodiscard]] uint64_t serial_at(PageCacheLayout::Place place) const;
  /// In the set of `place`, which wins a tie.
  [[nodiscard]] PageCacheLayout::Place oldest_beside(PageCacheLayout::Place place) const;
  [[nodiscard]] PageCacheLayout::Place place_for(PageKey key) const;
  void vacate(PageCacheLayout::Place place);
  void sweep(const absl::btree_set<uint32_t>& sealed, size_t way, size_t end);
  void release_labels_if_empty(size_t end);

  PageCacheLayout layout_;
  PageCacheReader reader_;
  Release release_;
  uint64_t serial_ = 0;
  absl::btree_map<uint32_t, uint64_t> pages_;  ///< How many each region has here. None has zero.
  absl::btree_set<size_t> used_stretches_;     ///< The first sets of those that a sweep must visit.
  size_t next_set_ = 0;                        ///< To be swept.
  Instant sweep_at_{};
};

}  // namespace pagepool
