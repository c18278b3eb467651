#pragma once

#include <vector>

#include "runtime/system.h"
#include "server/block_source.h"

namespace pagepool {

/// A sparse file in memory, mapped as blocks. Touching a part that has no memory behind it gives SIGBUS if
/// the file system is full, so each part is first filled by a call that can fail.
///
/// Addresses are never unmapped while it lives: a mapping for each block could pass vm.max_map_count at
/// 128 GiB, and unmapping stalls every other thread.
class MemoryFile {
 public:
  /// Mapped bytes, and where they are in the file.
  struct Part {
    MutableBytes bytes;
    off_t offset = 0;
  };

  /// From now on, a process that is ended by a poisoned page first takes that out of its file.
  explicit MemoryFile(Descriptor file);
  ~MemoryFile();
  MemoryFile(const MemoryFile&) = delete;
  MemoryFile& operator=(const MemoryFile&) = delete;

  /// Maps the rest of the file, which it extends to at least `blocks` more. Empty if it cannot.
  [[nodiscard]] MutableBytes map_more(size_t blocks);
  [[nodiscard]] Part part_at(MutableBytes bytes) const;

  // Any thread may call these at any time.

  /// Whether the start of the part has ever been touched since it was last emptied.
  [[nodiscard]] bool is_touched(Part part) const;
  /// False if the file system is full. What the part holds stays.
  [[nodiscard]] bool fill(Part part) const;
  /// Fills an unused block, with a huge page if there is one, and takes its page faults.
  [[nodiscard]] bool prepare(Part block) const;
  void empty(Part part) const;

 private:
  Descriptor file_;
  std::vector<Part> arenas_;
};

}  // namespace pagepool
