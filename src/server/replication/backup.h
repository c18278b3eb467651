#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <vector>

#include "server/links/callers.h"
#include "server/links/held_output.h"

namespace pagepool {

/// Applies the writes that primaries replicate to this shard.
class Backup {
 public:
  Backup(ShardContext& context, Copies& copies, Callers& callers, HeldOutput& output)
      : context_(context), copies_(copies), callers_(callers), output_(output) {}

  /// False if it has closed the link, whose later writes must then be ignored.
  [[nodiscard]] bool on_replicate(LinkId link, ShardId from, const Replicate& write, Bytes payload);
  /// `primary` has finished its writes with ids below `id`.
  void on_finished(ShardId primary, uint64_t id);
  /// Applies the writes that came ahead of the table.
  void on_view();
  /// Forgets the writes of shards that share no run with this one any more.
  void keep_only(const absl::btree_set<ShardId>& named);

  /// The pages in `range` with a write that its primary may not have finished, and so may not have kept. With
  /// each is the id of the last that came from `former`, or zero.
  [[nodiscard]] absl::btree_map<PageKey, uint64_t> unfinished_in(Range range, ShardId former) const;
  /// Whether it has lately closed a link because it had no room for a write.
  [[nodiscard]] bool drops_writes() const { return context_.now < drops_writes_until_; }

 private:
  static constexpr size_t kMaxEarly = 16384;

  struct Early {
    LinkId link{};
    ShardId from{};
    Replicate write;
    std::vector<std::byte> payload;
  };
  struct Applied {
    uint64_t id = 0;
    PageKey key = 0;
  };
  struct Sender {
    void forget_below(uint64_t id) {
      while (!unfinished.empty() && unfinished.front().id < id) unfinished.pop_front();
    }

    LinkId link = kNoLink;  ///< The only one on which its writes are taken.
    std::deque<Applied> unfinished;
  };
  /// A write whose patches did not fit, and which its primary has been asked to send whole.
  struct Gap {
    Epoch epoch{};
    uint64_t id = 0;
  };
  enum class Stored : uint8_t { kDone, kNeedsPage, kNoMemory };

  [[nodiscard]] bool apply(LinkId link, ShardId from, const Replicate& write, Bytes payload, bool was_early);
  /// Always false, for apply() to return.
  [[nodiscard]] bool drop_for_lack_of_room();
  [[nodiscard]] bool follows_gap(const Replicate& write);
  [[nodiscard]] Stored store(const Replicate& write, Bytes payload, const Placement& placement);
  [[nodiscard]] bool must_check(const Replicate& write, const Placement& placement) const;

  ShardContext& context_;
  Copies& copies_;
  Callers& callers_;
  HeldOutput& output_;
  std::vector<Early> early_;
  absl::btree_map<PageKey, Gap> gaps_;
  absl::btree_map<ShardId, Sender> primaries_;
  Instant drops_writes_until_ = Instant::min();
};

}  // namespace pagepool
