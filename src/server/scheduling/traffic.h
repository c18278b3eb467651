#pragma once

#include <atomic>
#include <cmath>
#include <cstdint>

#include "base/check.h"
#include "base/time.h"

namespace pagepool {

/// With its headers, such a chunk still fits the 64 KiB that the system's network code handles as one.
inline constexpr uint32_t kMostChunkPages = 15;

/// How long `pages` take at `pace` pages a second.
[[nodiscard]] inline Duration time_for(double pages, double pace) {
  POOL_CHECK(pace > 0, "a pace of {} pages a second", pace);
  return Duration{std::llround(pages / pace * 1e9)};
}

/// What has crossed a server's port, as totals or as rates. The foreground is everything but copies.
template <typename Number>
struct Traffic {
  Number foreground_in{};
  Number foreground_out{};
  Number copies_in{};
  Number copies_out{};
  Number accesses{};
};

/// One shard's totals: bytes of the foreground, and pages of copies. Its thread writes them, and any reads.
struct alignas(64) Meter : Traffic<std::atomic<uint64_t>> {
  void set(const Traffic<uint64_t>& totals) {
    foreground_in.store(totals.foreground_in, std::memory_order_relaxed);
    foreground_out.store(totals.foreground_out, std::memory_order_relaxed);
    copies_in.store(totals.copies_in, std::memory_order_relaxed);
    copies_out.store(totals.copies_out, std::memory_order_relaxed);
    accesses.store(totals.accesses, std::memory_order_relaxed);
  }

  void add_to(Traffic<uint64_t>& totals) const {
    totals.foreground_in += foreground_in.load(std::memory_order_relaxed);
    totals.foreground_out += foreground_out.load(std::memory_order_relaxed);
    totals.copies_in += copies_in.load(std::memory_order_relaxed);
    totals.copies_out += copies_out.load(std::memory_order_relaxed);
    totals.accesses += accesses.load(std::memory_order_relaxed);
  }
};

}  // namespace pagepool
