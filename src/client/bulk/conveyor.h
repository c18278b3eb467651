// Moves many pages between a region and memory, while the caller is busy with a file.
#pragma once

#include <algorithm>
#include <atomic>
#include <memory>

#include "client/bulk/scans.h"

namespace pagepool {

/// Up to 255 pages behind one that lists them. A checkpoint's files hold these as they are, so the layout is
/// part of their format.
struct alignas(kPageSize) Block {
  static constexpr size_t kPages = 255;

  struct Entry {
    uint64_t page;
    uint64_t version;
  };

  uint32_t checksum;
  uint32_t count;
  uint64_t checkpoint;
  std::array<Entry, kPages> entries;
  std::array<std::array<std::byte, kPageSize>, kPages> pages;

  [[nodiscard]] std::span<const Entry> listed() const { return std::span(entries).first(count); }
  [[nodiscard]] MutableBytes contents() { return std::as_writable_bytes(std::span(pages)); }
};
static_assert(sizeof(Block) == size_t{1} << 20U && offsetof(Block, pages) == kPageSize);

/// A block has one user at a time. What is shared is the huge page that it lies in.
using BlockPointer = std::shared_ptr<Block>;

/// A block of zeros, which takes no memory until it is used.
[[nodiscard]] BlockPointer make_block();

/// Applies one operation to the pages of a stream of blocks, a few blocks at a time.
class Conveyor {
 public:
  /// Is given each block once all its pages are done, in order and on the caller's thread. It may exchange
  /// the block for another.
  using Done = std::function<void(BlockPointer&)>;

  /// More blocks at once reach more servers at once, since neighbouring pages share one.
  static constexpr size_t kMostLanes = 32;

  Conveyor(const Bulk& bulk, Operation operation, Done done)
      : bulk_(bulk),
        operation_(operation),
        done_(std::move(done)),
        lanes_(std::clamp<size_t>(bulk.in_flight / Block::kPages, 2,
                                  operation == Operation::restore ? kMostLanes : kMostReadLanes)) {}
  /// Waits for the requests that still use its blocks.
  ~Conveyor() { bulk_.client.flush(); }
  Conveyor(const Conveyor&) = delete;
  Conveyor& operator=(const Conveyor&) = delete;

  /// The block to fill, or to exchange for a full one. Its count is zero at first.
  [[nodiscard]] BlockPointer& next() { return lanes_[sent_ % lanes_.size()].block; }
  /// Lists one more page in next(), and sends that if it is full.
  void add(uint64_t page);
  /// Starts next(), unless it is empty.
  void send();
  /// Sends, and waits for every block.
  void finish();

 private:
  /// The receiving thread limits reads, and it is faster while the blocks fit in the processor's cache.
  static constexpr size_t kMostReadLanes = 8;

  struct Lane {
    BlockPointer block = make_block();
    std::vector<Request> requests;
    std::atomic<size_t> unfinished = 0;
  };

  void collect_oldest();

  const Bulk& bulk_;
  Operation operation_;
  Done done_;
  std::vector<Lane> lanes_;
  uint64_t sent_ = 0;
  uint64_t collected_ = 0;
};

/// Reads the written pages among `pages`, with their versions, in order. Every block but the last is full.
void read_written(const Bulk& bulk, Range pages, const Conveyor::Done& take);

}  // namespace pagepool
