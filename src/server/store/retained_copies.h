#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "base/range_map.h"
#include "protocol/placement.h"
#include "server/store/copies.h"

namespace pagepool {

/// The copies that a shard held under its earlier ids, each of which was evicted. They serve no access, but a
/// run may be rebuilt from them, and a returning shard takes from them the pages that have not changed.
///
/// Not all that is in them may be used. A backup that was being moved in can hold a write that the old backup
/// never got. If the primary then dies, that write is dropped, and the newcomer is told to start again as a
/// partial backup. One that is evicted before it hears so still has the write and its record. So pages and
/// records leave this class only through vouched_for(), which erases such copies first.
class RetainedCopies {
 public:
  /// A retained copy, of which only the range that was asked for may be read.
  struct Loan {
    std::weak_ptr<const Copies> copies;
    Instant usable_at{};  ///< When the last read lease that its shard granted runs out.
  };

  /// `unfinished` are in order, and count only if they are adopted.
  void retain(ShardId shard, Copies copies, Instant usable_at, std::vector<UnfinishedWrite> unfinished = {});
  /// For the copies of an earlier process, with its drafts in any order.
  void inherit(ShardId shard, Copies copies, std::vector<UnfinishedWrite> unfinished);
  /// Says when the last read lease that such a process granted runs out.
  void set_inherited_usable_at(Instant usable_at);
  /// Frees the run's pages in each copy that its placement no longer names, and stores the adopted writes.
  void follow(const Run& run);
  /// A complete View for `reader` has no run in `ranges`, so none there names a shard that it succeeds.
  void free_unlisted(const RangeMap<bool>& ranges, const absl::btree_map<ShardId, Member>& members,
                     ShardId reader);
  /// Frees the copies of the shards that the table has forgotten, and inherited ones that it calls dead.
  void keep_only(const absl::btree_map<ShardId, Member>& listed);

  /// Whether the copy has every write in `range` that may have been adopted. `is_current` if follow() has
  /// been told of all adoptions.
  [[nodiscard]] bool catch_up(ShardId shard, Range range, bool is_current);
  /// For a merge. If `shard` is wanted as a partial backup, `former` is the former replica of that lineage.
  [[nodiscard]] std::optional<Loan> lend(ShardId shard, Range range, ShardId former);
  /// For a mend: the page alone, as the unfinished write that has `version` would have left it, or null if
  /// there is none. Empty only if the system has no memory.
  [[nodiscard]] std::optional<std::shared_ptr<const Copies>> draft(ShardId shard, PageKey key,
                                                                   Version version, FramePool& frames) const;
  /// `wanted` are another replica's versions in `range`. Moves into `own` the pages that are here at exactly
  /// those versions, and frees those that `own` has at a version as new. `run` must list the owner of
  /// `own` as a partial backup, so that a merge which needs these copies pulls `own` too. `are_stored` if
  /// `own` has just been sent those pages, with the range's write records.
  void reuse(Range range, const Placement& run, bool is_primary, std::span<const PageVersion> wanted,
             Copies& own, bool are_stored = false);

  /// Pages come back unread, so the scrubber must go on from where an eviction stopped it.
  void keep_scrubbers_place(PageKey next) { scrubbers_place_ = scrubbers_place_.value_or(next); }
  /// That place, once, when no page is left here.
  [[nodiscard]] std::optional<PageKey> take_scrubbers_place();

  /// The copies of a page that take up memory here, whether or not they may be used.
  [[nodiscard]] std::vector<StoredPage> find(PageKey key) const;
  /// Whether the page or an unfinished write to it is here.
  [[nodiscard]] bool has_trace_of(PageKey key) const;
  /// As WriteRecords::thin_out(). A page's records go with it in one change, so this comes before reuse().
  [[nodiscard]] bool thin_out(Range range);
  /// The start of `range` whose records one turn may reuse.
  [[nodiscard]] Range prefix(Range range) const {
    for (const auto& [shard, retained] : retained_) range = retained.copies->records.prefix(range);
    return range;
  }
  /// The shards from which no merge can get anything, and for whose grants none need wait.
  [[nodiscard]] std::vector<ShardId> spent(Instant now) const;
  [[nodiscard]] std::vector<ShardId> shards() const;
  [[nodiscard]] size_t size() const { return retained_.size(); }

 private:
  struct Write : UnfinishedWrite {
    std::vector<std::byte> result;  ///< The page as it leaves it. Empty for a conflict.
    bool adopted = false;
  };

  struct Retained {
    std::shared_ptr<Copies> copies;
    Instant usable_at{};
    absl::btree_map<PageKey, std::vector<Write>> unfinished;  ///< Each page's, in order.
    bool is_inherited = false;
  };

  static void add(Retained& retained, UnfinishedWrite unfinished);
  /// Stores the results in the drafts, as far as there is memory.
  static void make_whole(ShardId shard, Retained& retained, Range range);
  /// False only if the system has no memory.
  [[nodiscard]] static bool store(Copies& copies, const Write& write);
  static void free(Retained& retained, Range range);
  static void adopt(Retained& retained, const Run& run);
  /// Those for which there is no memory stay.
  static void store_adopted(Retained& retained, Range range);
  /// The copy, left with only what it may vouch for in `range`. `former` is as for lend().
  static const std::shared_ptr<Copies>& vouched_for(Retained& retained, Range range, ShardId former);

  absl::btree_map<ShardId, Retained> retained_;
  std::optional<PageKey> scrubbers_place_;
};

}  // namespace pagepool
