#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "pagepool/request.hpp"

namespace pagepool {

inline constexpr uint32_t kBlockPages = 512;
inline constexpr size_t kBlockSize = kBlockPages * kPageSize;

/// Where one shard gets its memory. The shard's thread calls it between accesses, so every call must be
/// quick.
class BlockSource {
 public:
  BlockSource() = default;
  virtual ~BlockSource() = default;
  BlockSource(const BlockSource&) = delete;
  BlockSource& operator=(const BlockSource&) = delete;

  /// kBlockSize bytes with any contents, or null if the system has none.
  [[nodiscard]] virtual std::byte* acquire() = 0;
  /// Gives a block back to the system.
  virtual void release(std::byte* block) = 0;
  /// Gives back the memory behind whole pages of a block that stays in use. They may be written again at
  /// once.
  virtual void discard(MutableBytes pages) = 0;
  /// Asks that this many blocks, those in use included, be kept resident until the next call.
  virtual void expect(size_t /*blocks*/) {}
  /// Whether the next block can be touched without a page fault.
  [[nodiscard]] virtual bool has_resident_block() { return true; }
};

}  // namespace pagepool
