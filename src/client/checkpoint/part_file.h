// One part's pages. Each block's checksum continues from the one before, so a block is sound only in its own
// place, and a reader can still begin at any.
#pragma once

#include "client/checkpoint/block_file.h"
#include "client/checkpoint/manifest.h"

namespace pagepool::checkpoints {

[[nodiscard]] constexpr uint64_t blocks_for(uint64_t pages) {
  return (pages + Block::kPages - 1) / Block::kPages;
}

class PartWriter {
 public:
  /// Throws `exists` if another writer has the file.
  PartWriter(const Path& folder, uint64_t id, uint32_t number);

  /// Drops whatever follows the pages of `saved`. If the file lacks some of those, it drops everything.
  void resume(const Part& saved);
  /// Makes the file as long as `pages` pages need.
  void reserve(uint64_t pages);
  /// Takes the block, and leaves another in its place.
  void append(BlockPointer& block);
  /// Puts part() on disk.
  void sync();
  /// Its checksum is that of the last sync().
  [[nodiscard]] const Part& part() const { return part_; }

 private:
  BlockFile file_;
  uint64_t id_;
  Part part_;
  std::shared_future<uint32_t> checksum_;  ///< Of the last block, if one has been appended.
};

/// Throws `corrupt`, with the file's name, at anything that is not as the manifest says.
class PartReader {
 public:
  /// Checks the file's size, and that it belongs to the checkpoint.
  PartReader(const Path& folder, const Manifest& manifest, uint32_t number);

  /// Reads and checks each of `blocks` in turn. `take` may exchange the block that it is given for another.
  void read(Range blocks, const Conveyor::Done& take);
  /// Reads only a block's list of pages, which cannot be checked on its own. It is valid until the next call.
  [[nodiscard]] const Block& peek(uint64_t index);

 private:
  [[nodiscard]] uint64_t pages_in(uint64_t index) const;
  [[noreturn]] void refuse_block(uint64_t index) const;

  BlockFile file_;
  uint64_t id_;
  uint32_t number_;
  Part part_;
  BlockPointer peeked_ = make_block();
};

}  // namespace pagepool::checkpoints
