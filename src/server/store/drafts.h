#pragma once

#include <vector>

#include "protocol/peer_messages.h"
#include "server/store/ledger.h"

namespace pagepool {

struct PageStamp {
  Version version;
  uint32_t checksum = 0;
};

/// A write that a shard has ordered as primary, and has not stored.
struct UnfinishedWrite {
  uint64_t id = 0;
  WriteRecord record;
  PageStamp stamp;                 ///< Of the page after this write. Unused in a conflict.
  Version base;                    ///< Of the page before a small write.
  std::vector<std::byte> patches;  ///< What a small write changes.

  // Drafts sets these.
  PageBuffer* page = nullptr;  ///< What any other write stores.
  SheetId sheet = kNoSheet;    ///< Where that is.
  CellId note = kNoCell;
};

/// Keeps each unfinished write in the lasting memory, as a *draft*: a note, and a *sheet* for a whole page.
/// A backup may show the write or need it for a mend, so it must outlive a kill from before it is sent.
///
/// A few sheets are in the root, so that writes go on when the system has no memory. The rest take frames.
class Drafts {
 public:
  Drafts(FramePool& frames, const MemoryMap& map);

  /// `page` is empty for a small write or a conflict. False only if the system has no memory.
  [[nodiscard]] bool add(ShardId owner, UnfinishedWrite& write, Bytes page);
  /// Turns a draft into one of the `page` that it makes. False, with no change, if the system has no memory.
  [[nodiscard]] bool make_whole(ShardId owner, UnfinishedWrite& write, Bytes page);
  void erase(UnfinishedWrite& write);
  /// Gives a frame back if none has been needed lately. False if there is none to give.
  [[nodiscard]] bool shrink(Instant now);
  /// Clears a few of the root's spare sheets. False once all are clear.
  [[nodiscard]] bool wipe_some();

  /// Takes up a frame that an earlier process used as a sheet. They must come in order, before any note.
  void inherit(FrameId frame) { spare_frames_.push_back(frame); }
  [[nodiscard]] UnfinishedWrite recover(CellId cell, const Ledger::Note& note);

 private:
  [[nodiscard]] std::vector<SheetId>& spares_like(SheetId sheet) {
    return sheet >= kFirstRootSheet ? spare_in_root_ : spare_frames_;
  }
  [[nodiscard]] SheetId take_sheet();

  FramePool& frames_;
  const MemoryMap& map_;
  std::vector<SheetId> spare_in_root_;
  size_t wiped_in_root_ = 0;  ///< So many of the first of those are clear.
  std::vector<SheetId> spare_frames_;
  bool has_needed_frame_ = false;  ///< Since the last shrink().
  Instant shrink_at_{};
};

}  // namespace pagepool
