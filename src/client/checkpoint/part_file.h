// A file of blocks. Each block's checksum continues from the one before, so a block is sound only in its own
// place, and a reader can still begin at any.
#pragma once

#include "client/bulk/conveyor.h"
#include "client/checkpoint/manifest.h"
#include "runtime/system.h"

namespace pagepool::checkpoints {

[[nodiscard]] constexpr uint64_t blocks_in(const Part& part) {
  return (part.written + Block::kPages - 1) / Block::kPages;
}
[[nodiscard]] constexpr uint64_t bytes_in(const Part& part) {
  return (part.written + blocks_in(part)) * kPageSize;
}

class PartWriter {
 public:
  /// Throws `exists` if another writer has the file.
  PartWriter(const Path& folder, uint64_t id, uint32_t number);

  /// Drops whatever follows the pages of `saved`. If the file lacks some of those, it drops everything.
  void resume(const Part& saved);
  void append(Block& block);
  /// Puts part() on disk.
  void sync() const { sync_file(file_, path_); }
  [[nodiscard]] const Part& part() const { return part_; }

 private:
  Path path_;
  Descriptor file_;
  uint64_t id_;
  Part part_;
};

/// Throws `corrupt`, with the file's name, at anything that is not as the manifest says.
class PartReader {
 public:
  /// Checks the file's size, and that it belongs to the checkpoint.
  PartReader(const Path& folder, const Manifest& manifest, uint32_t number);

  /// Reads and checks block number `index`.
  void read(uint64_t index, Block& block) const;
  /// Reads only its list of pages, which cannot be checked on its own.
  void peek(uint64_t index, Block& block) const;

 private:
  void read_at(uint64_t offset, MutableBytes into) const;

  Path path_;
  Descriptor file_;
  uint64_t id_;
  uint32_t number_;
  Part part_;
};

}  // namespace pagepool::checkpoints
