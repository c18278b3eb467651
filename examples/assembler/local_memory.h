#pragma once

#include <array>
#include <mutex>
#include <vector>

#include "memory.h"

namespace pagepool::assembler {

/// Pages in this process, with the pool's versions and conditional writes. Any thread may call it.
class LocalMemory : public Memory {
 public:
  explicit LocalMemory(uint64_t pages) : region_{.pages = pages}, pages_(pages) {}

  [[nodiscard]] const Region& region() const override { return region_; }
  void run(std::span<Request> batch) override;

 private:
  struct Page {
    std::mutex mutex;
    uint64_t version = 0;
    std::array<uint64_t, kPageSize / sizeof(uint64_t)> words{};
  };

  static Status apply(Request& request, Page& page);

  Region region_;
  std::vector<Page> pages_;
};

}  // namespace pagepool::assembler
