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
  void seal() override { sealed_ = true; }

 private:
  struct Page {
    std::mutex mutex;
    uint64_t version = 0;
    alignas(64) std::array<uint64_t, kPageSize / sizeof(uint64_t)> words{};
  };

  Status apply(Request& request, Page& page) const;

  Region region_;
  bool sealed_ = false;
  std::vector<Page> pages_;
};

}  // namespace pagepool::assembler
