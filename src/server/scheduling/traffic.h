#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace pagepool {

/// How long a shard has spent on messages: from the first of each group to the turn that follows it.
class BusyTime {
 public:
  void on_message(Instant now) { since_ = std::min(since_, now); }
  void on_turn(Instant now) { total_ += now - std::min(std::exchange(since_, kNever), now); }
  [[nodiscard]] Duration total() const { return total_; }

 private:
  Instant since_ = kNever;
  Duration total_{};
};

/// What has crossed a server's port, as totals or as rates. The foreground is everything but copies.
template <typename Number>
struct Traffic {
  Number foreground_in{};
  Number foreground_out{};
  Number copies_in{};
  Number copies_out{};
  Number accesses{};
  Number busy_ns{};
};

/// One shard's totals: bytes of the foreground, and pages of copies. Its thread writes them, and any reads.
struct alignas(64) Meter : Traffic<std::atomic<uint64_t>> {
  void set(const Traffic<uint64_t>& totals) {
    foreground_in.store(totals.foreground_in, std::memory_order_relaxed);
    foreground_out.store(totals.foreground_out, std::memory_order_relaxed);
    copies_in.store(totals.copies_in, std::memory_order_relaxed);
    copies_out.store(totals.copies_out, std::memory_order_relaxed);
    accesses.store(totals.accesses, std::memory_order_relaxed);
    busy_ns.store(totals.busy_ns, std::memory_order_relaxed);
  }

  void add_to(Traffic<uint64_t>& totals) const {
    totals.foreground_in += foreground_in.load(std::memory_order_relaxed);
    totals.foreground_out += foreground_out.load(std::memory_order_relaxed);
    totals.copies_in += copies_in.load(std::memory_order_relaxed);
    totals.copies_out += copies_out.load(std::memory_order_relaxed);
    totals.accesses += accesses.load(std::memory_order_relaxed);
    totals.busy_ns += busy_ns.load(std::memory_order_relaxed);
  }
};

}  // namespace pagepool
