#pragma once

#include <array>

#include "protocol/frame.h"
#include "runtime/links/shared_rings.h"

namespace pagepool {

/// Reads one link into a buffer that all links share, and keeps only an unfinished frame between reads.
class FrameReader {
 public:
  struct Arrival {
    bool ended = false;  ///< The peer has closed, or the connection has failed.
    Chunk finished;      ///< The frame that was kept, if it is now whole. The caller gives it back.
    Bytes following;     ///< What came after it, in the shared buffer. It starts at a frame.
  };

  /// One system call, which takes no more bytes than `shared` holds.
  [[nodiscard]] Arrival read(int socket, MutableBytes shared);
  /// The same, but it takes no more than `most` bytes.
  [[nodiscard]] Arrival read(int socket, MutableBytes shared, size_t most);
  [[nodiscard]] Arrival read(SharedRings& rings, MutableBytes shared);
  /// Keeps the `start` of a frame of `size` bytes. The rest will be read in place behind it.
  void keep(Bytes start, size_t size, ChunkPool& pool);
  void clear(ChunkPool& pool);

 private:
  Arrival read_fresh(auto& source, MutableBytes shared);
  Arrival read_rest(auto& source, MutableBytes shared);

  Chunk frame_;
  size_t missing_ = 0;
  /// Less than a header, so the frame's size is not yet known.
  std::array<std::byte, sizeof(FrameHeader)> stub_{};
  uint8_t stub_size_ = 0;
};

}  // namespace pagepool
