#pragma once

#include <memory>
#include <vector>

#include "base/bytes.h"

namespace pagepool {

/// A buffer that is filled at the back and consumed from the front.
struct Chunk {
  std::unique_ptr<std::byte[]> memory;
  size_t capacity = 0;
  size_t begin = 0;
  size_t end = 0;

  [[nodiscard]] MutableBytes filled() const { return {memory.get() + begin, end - begin}; }
  [[nodiscard]] size_t room() const { return capacity - end; }
  MutableBytes extend(size_t size) {
    end += size;
    return {memory.get() + end - size, size};
  }
};

/// Lends chunks to the links of one loop, so that an idle link holds none and a busy one allocates none.
class ChunkPool {
 public:
  /// Sixteen pages with their headers. Not a power of two, so chunks start in different cache sets.
  static constexpr size_t kChunkSize = size_t{68} * 1024;

  /// An empty chunk with room for `size` bytes or more. The last one back goes out first, while it is in
  /// cache.
  [[nodiscard]] Chunk take(size_t size) {
    if (size > kChunkSize || spare_.empty()) {
      const size_t capacity = std::max(size, kChunkSize);
      return {std::make_unique_for_overwrite<std::byte[]>(capacity), capacity};
    }
    Chunk chunk{std::move(spare_.back()), kChunkSize};
    spare_.pop_back();
    return chunk;
  }

  void give_back(Chunk chunk) {
    if (chunk.capacity == kChunkSize && spare_.size() < kMostSpare) spare_.push_back(std::move(chunk.memory));
  }

 private:
  static constexpr size_t kMostSpare = 512;

  std::vector<std::unique_ptr<std::byte[]>> spare_;
};

}  // namespace pagepool
