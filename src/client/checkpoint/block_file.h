#pragma once

#include <deque>
#include <future>

#include "client/bulk/conveyor.h"
#include "runtime/system.h"

namespace pagepool::checkpoints {

/// Reads or writes a file a few blocks at once, past the kernel's cache. A checkpoint is far larger than the
/// cache, and copying it there would cost more than the disk does and push out the job's own files.
class BlockFile {
 public:
  BlockFile(std::filesystem::path path, int flags);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] const Descriptor& descriptor() const { return file_; }

  /// Reads or writes the first `bytes` of `block`, a whole number of pages, as the file's block `index`.
  void transfer(uint64_t index, Block& block, size_t bytes) const;
  /// Begins that on another thread, and keeps the block until collect() gives it back.
  void start(uint64_t index, BlockPointer block, size_t bytes);
  /// Waits for the oldest, and throws its error if it has one.
  [[nodiscard]] BlockPointer collect();

  [[nodiscard]] bool is_idle() const { return under_way_.empty(); }
  [[nodiscard]] bool is_full() const { return under_way_.size() == kMostUnderWay; }

 private:
  static constexpr size_t kMostUnderWay = 4;

  std::filesystem::path path_;
  Descriptor file_;
  bool writes_;
  std::deque<std::future<BlockPointer>> under_way_;  ///< Last, because destroying one waits for it.
};

}  // namespace pagepool::checkpoints
