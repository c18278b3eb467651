// One file of pages. Each block's checksum continues from the one before, so a block is sound only in its own
// place, and a reader can still begin at any.
#pragma once

#include "client/checkpoint/block_file.h"
#include "client/checkpoint/manifest.h"

namespace pagepool::checkpoints {

[[nodiscard]] constexpr uint64_t blocks_for(uint64_t pages) {
  return (pages + Block::kPages - 1) / Block::kPages;
}
[[nodiscard]] constexpr uint64_t bytes_for(uint64_t pages) { return (pages + blocks_for(pages)) * kPageSize; }

class PagesWriter {
 public:
  /// Sets aside room for `pages` pages in the empty file at `path`.
  PagesWriter(const Path& path, uint64_t id, uint32_t number, uint64_t pages);

  /// Takes the block, and leaves another in its place.
  void append(BlockPointer& block);
  /// Waits for the writes, but does not sync them. Returns the pages' count and the sum of their versions.
  [[nodiscard]] FileFacts finish();

 private:
  BlockFile file_;
  uint64_t id_;
  FileFacts facts_;
  std::shared_future<uint32_t> checksum_;  ///< Of the last block, if one has been appended.
};

/// Throws `corrupt`, with the file's name, at anything that is not as the manifest says.
class PagesReader {
 public:
  /// Checks the file's size, and that it belongs to the checkpoint.
  PagesReader(Path path, const Manifest& manifest, uint32_t number);

  /// Reads and checks each of `blocks` in turn. `take` may exchange the block that it is given for another.
  void read(Range blocks, const Conveyor::Done& take);
  /// Reads and checks all of a file that no manifest describes yet, and calls `between` between its blocks.
  /// Returns the plan's facts, with the `end` and `checksum` that it has checked.
  [[nodiscard]] FileFacts check_against_plan(const std::function<void()>& between);
  /// Reads only a block's list of pages, which cannot be checked on its own. It is valid until the next call.
  [[nodiscard]] const Block& peek(uint64_t index);
  /// The pages that lie between those of a block's neighbours. It peeks at them.
  [[nodiscard]] Range room_for(uint64_t index);

 private:
  [[nodiscard]] uint64_t pages_in(uint64_t index) const;
  [[noreturn]] void refuse_block(uint64_t index) const;

  BlockFile file_;
  uint64_t id_;
  uint32_t number_;
  FileFacts facts_;
  uint64_t first_ = 0;  ///< The pages of its region's earlier files come before this one.
  BlockPointer peeked_ = make_block();
};

}  // namespace pagepool::checkpoints
