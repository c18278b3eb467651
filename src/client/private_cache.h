#pragma once

#include <sys/mman.h>

#include "host/outcomes.h"

namespace pagepool {

/// The memory of a cache that one client has to itself. The system provides each part when it is first used.
class PrivateCache {
 public:
  PrivateCache() = default;
  ~PrivateCache() {
    if (!memory_.empty()) ::munmap(memory_.data(), memory_.size());
  }
  PrivateCache(const PrivateCache&) = delete;
  PrivateCache& operator=(const PrivateCache&) = delete;

  /// Gives no memory if the system has no room for the mapping. Every read then goes to the servers.
  [[nodiscard]] CacheMemory map(size_t bytes) {
    void* const start =
        ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (start == MAP_FAILED) return {};
    ::madvise(start, bytes,
              MADV_HUGEPAGE);  // Reads jump about, and a miss in the TLB would double their cost.
    ::madvise(start, bytes, MADV_DONTFORK);  // A child cannot use the client.
    memory_ = {static_cast<std::byte*>(start), bytes};
    return {memory_, memory_};
  }

 private:
  MutableBytes memory_;
};

}  // namespace pagepool
