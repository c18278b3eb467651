#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <cstdlib>

namespace pagepool {

/// For trials only: switches and counters in a file that all processes map. Zero means "as in the product".
enum Knob { kGen, kCourier, kReno, kAllowed, kOutMost, kChunkUs, kRide, kLateUs, kWindow, kPause, kProbes, kMostPages,
            kInMost, kX1, kX2, kX3, kStored = 32, kChunks, kLost, kRounds, kBackoffs, kAllowedSum, kQueued, kWaitSum };

inline thread_local bool dials_bulk = false;
inline std::atomic<int64_t>& knob(int which) {
  static auto* const all = [] {
    const char* name = std::getenv("PAGEPOOL_KNOBS");
    return static_cast<std::atomic<int64_t>*>(mmap(nullptr, 4096, PROT_READ | PROT_WRITE,
        name ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS, name ? open(name, O_RDWR) : -1, 0));
  }();
  return all[which];
}

}  // namespace pagepool
