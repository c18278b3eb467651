#include "agent/shares.h"

#include <algorithm>

namespace pagepool::agent {
namespace {

/// Asking after one process takes a system call, so looks get rarer as there are more.
constexpr Duration kRestForEachProcess = 50us;

}  // namespace

size_t Shares::thread_of(uint32_t process, Instant now) {
  if (const auto known = threads_.find(process); known != threads_.end()) return known->second;
  if (now >= look_at_) {
    forget_ended();
    look_at_ = now + kRestForEachProcess * static_cast<int64_t>(threads_.size());
  }
  const auto fewest = std::ranges::min_element(processes_of_);
  ++*fewest;
  return threads_[process] = fewest - processes_of_.begin();
}

void Shares::assign(uint32_t process, size_t thread) {
  if (threads_.emplace(process, thread).second) ++processes_of_[thread];
}

void Shares::forget_ended() {
  absl::erase_if(threads_, [&](const auto& entry) {
    const auto& [process, thread] = entry;
    if (process == 0 || !has_ended_(process)) return false;
    --processes_of_[thread];
    return true;
  });
}

}  // namespace pagepool::agent
