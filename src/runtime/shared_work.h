#pragma once

#include <immintrin.h>

#include <array>
#include <atomic>
#include <functional>

#include "runtime/trial.h"

namespace pagepool {

struct alignas(128) Board {
  std::atomic<size_t> unclaimed = 0;
  size_t count = 0;
  std::function<void(size_t)> job;
  alignas(64) std::atomic<size_t> unfinished = 0;

  bool do_one() {
    size_t left = unclaimed.load(std::memory_order_relaxed);
    do {
      if (left == 0) return false;
    } while (!unclaimed.compare_exchange_weak(left, left - 1, std::memory_order_acquire));
    job(count - left);
    unfinished.fetch_sub(1, std::memory_order_release);
    return true;
  }
  void run(size_t jobs, std::function<void(size_t)> each) {
    job = std::move(each);
    count = jobs;
    unfinished.store(jobs - 1, std::memory_order_relaxed);
    unclaimed.store(jobs - 1, std::memory_order_release);
    job(0);
    while (do_one()) {}
    const trial::Timed timed{trial::Stat::joins};
    while (unfinished.load(std::memory_order_acquire) != 0) _mm_pause();
  }
};

inline std::array<Board, 16> boards;
inline std::atomic<size_t> boards_used = 0;

inline void help_siblings() {
  for (size_t index = 0; index < boards_used.load(std::memory_order_relaxed); ++index) {
    if (boards[index].unclaimed.load(std::memory_order_relaxed) == 0) continue;
    const trial::Timed timed{trial::Stat::helps};
    if (boards[index].do_one()) return;
  }
}

}  // namespace pagepool
