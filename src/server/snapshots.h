#pragma once

#include <map>
#include <memory>

#include "server/replication/replicator.h"
#include "server/store/pre_images.h"

namespace pagepool {

/// A shard's part in snapshots. It holds writes back until a cut, and from then on keeps a pre-image of each
/// page that it lets a write change, until that is saved.
///
/// The job comes first. A shard *spoils* a snapshot rather than keep a write waiting or lack memory for it:
/// it drops the pre-images, and its scans no longer claim to show the cut.
class Snapshots {
 public:
  Snapshots(ShardContext& context, const Replicator& replicator)
      : context_(context), replicator_(replicator) {}

  void on_news(const std::vector<SnapshotOrder>& all);
  /// This shard is neither the primary of `range` nor about to be.
  void forget(Range range);
  void on_turn();
  /// Gives memory back if the shard is about to need it. It must follow whatever stores pages.
  void make_room() {
    if ((!all_.empty() || !dropped_.empty()) && context_.frames.nearly_full()) give_back_memory();
  }

  /// Whether the page's writes wait for a cut.
  [[nodiscard]] bool is_closed(PageKey key) const { return closed_ != nullptr && closed_->keeps(key); }
  /// Whether a write from before that wait is unfinished.
  [[nodiscard]] bool delays_cut() const;
  void on_write_finished() const {
    if (closed_ != nullptr) context_.turn_by(context_.now);
  }
  /// Must come before a write that changes the page is ordered.
  void before_write(PageKey key) {
    if (!all_.empty()) keep_pre_images(key);
  }

  /// The page as it was at the cut, or else as it is now. With `verify`, damage spoils the snapshot.
  [[nodiscard]] std::optional<StoredPage> read(uint64_t id, PageKey key, bool verify);
  /// Describes the start of `range` as it was at the cut. Empty unless this shard can tell that.
  [[nodiscard]] std::optional<Scan> scan(uint64_t id, Range range) const;

  /// Shortens a move's `chunk` until it has no more than `pages` pre-images of any snapshot.
  [[nodiscard]] PageStore::Prefix limit(PageStore::Prefix chunk, uint32_t pages) const;
  /// For a move's chunk, whose pages are frozen. It adds their bytes to `data`.
  void append_to(Pages& chunk, std::vector<Bytes>& data) const;
  /// At the move's target. `payload` has only the pre-images.
  void take_from(const Pages& chunk, Bytes payload);

  /// True once after each change that the directory is waiting to hear of.
  [[nodiscard]] bool take_news();
  [[nodiscard]] std::vector<SnapshotState> states();
  /// The frames that it has borrowed.
  [[nodiscard]] uint64_t frames() const;

 private:
  struct Snapshot {
    [[nodiscard]] bool keeps(PageKey key) const { return kept.find(key) != nullptr; }

    uint64_t id = 0;
    RangeMap<bool> kept;
    std::unique_ptr<PreImages> pre_images;  ///< Null once it is spoiled.
    Spoil spoil{};
    bool is_open = false;
    uint64_t counted = 0;  ///< For SnapshotState.
  };

  /// Null if it is unknown or spoiled.
  [[nodiscard]] const Snapshot* find_sound(uint64_t id) const;
  void learn(const SnapshotOrder& order);
  void keep_pre_images(PageKey key);
  void add(Snapshot& snapshot, PageKey key, const std::optional<StoredPage>& page);
  void spoil(Snapshot& snapshot, Spoil cause);
  void drop_pre_images(Snapshot& snapshot);
  void give_back_memory();
  void erase_some();

  ShardContext& context_;
  const Replicator& replicator_;
  std::map<uint64_t, Snapshot> all_;
  Snapshot* closed_ = nullptr;  ///< The directory cuts one at a time.
  Instant reopens_at_{};
  bool awaits_writes_ = false;  ///< The directory has yet to hear that nothing here delays the cut.
  bool has_news_ = false;
  Instant next_count_{};
  std::vector<std::unique_ptr<PreImages>> dropped_;  ///< They are erased a slice at a time.
};

}  // namespace pagepool
