#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "memory.h"

namespace pagepool::assembler {

/// Pages in this process, with the pool's versions and conditional writes. Any thread may call it.
class LocalMemory final : public Memory {
 public:
  explicit LocalMemory(uint64_t pages) { grow(pages); }

  [[nodiscard]] const Region& region() const override { return region_; }
  void run(std::span<Request> batch) override;
  void grow(uint64_t pages) override;
  void seal() override;

 private:
  struct Page {
    std::mutex mutex;
    uint64_t version = 0;
    alignas(64) std::array<uint64_t, kPageSize / sizeof(uint64_t)> words{};
  };

  using Block = std::array<Page, 1024>;

  [[nodiscard]] Page& page_at(uint64_t page) const {
    return (*blocks_[page / std::tuple_size_v<Block>])[page % std::tuple_size_v<Block>];
  }
  Status apply(Request& request, Page& page) const;

  Region region_;
  std::mutex changing_;
  std::atomic<bool> closed_ = false;
  std::atomic<bool> sealed_ = false;  ///< No write is under way either, so reads need no lock.
  /// Enough for a TiB, so that it never moves.
  std::vector<std::unique_ptr<Block>> blocks_{size_t{1} << 18U};
};

}  // namespace pagepool::assembler
