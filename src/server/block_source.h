#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "pagepool/request.hpp"

namespace pagepool {

inline constexpr uint32_t kBlockPages = 512;
inline constexpr size_t kBlockSize = kBlockPages * kPageSize;
inline constexpr size_t kLeastRootSize = 17 * kPageSize;

/// Where one shard gets its memory, which outlives the shard's process. The shard's thread calls it between
/// accesses, so every call must be quick.
class BlockSource {
 public:
  BlockSource() = default;
  virtual ~BlockSource() = default;
  BlockSource(const BlockSource&) = delete;
  BlockSource& operator=(const BlockSource&) = delete;

  /// Memory that is always there: at least kLeastRootSize bytes, which are zeros at first.
  [[nodiscard]] virtual MutableBytes root() = 0;
  /// Acquires the blocks that an earlier process held, and perhaps some that it had released.
  [[nodiscard]] virtual std::vector<std::byte*> inherit() = 0;
  /// kBlockSize bytes with any contents, or null if the system has none.
  [[nodiscard]] virtual std::byte* acquire() = 0;
  /// Gives a block back to the system. Its bytes go soon, even if its memory is kept.
  virtual void release(std::byte* block) = 0;
  /// Gives back the memory behind whole pages of a block that stays in use, or else clears them.
  virtual void discard(MutableBytes pages) = 0;
  /// Pages that may have been discarded need this before they are touched. False if the system has no memory.
  [[nodiscard]] virtual bool refill(MutableBytes /*pages*/) { return true; }
  /// Asks that this many blocks, those in use included, be kept resident until the next call.
  virtual void expect(size_t /*blocks*/) {}
  /// Whether the next block can be touched without a page fault.
  [[nodiscard]] virtual bool has_resident_block() { return true; }

  /// The digest after the latest change. It outlives the process too, but no copy of the memory has it.
  volatile uint64_t* counterfoil = &own_counterfoil_;
  /// What a message to the operator calls this memory.
  std::string name = "its memory";
  /// If set, it is called between any two stores whose order matters. Tests kill the shard there.
  std::function<void()> between_stores;

 private:
  uint64_t own_counterfoil_ = 0;
};

}  // namespace pagepool
