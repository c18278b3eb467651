#pragma once

#include <algorithm>
#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <utility>
#include <vector>

namespace pagepool {

/// Gives each page to one thread at a time.
class RangeLock {
 public:
  /// Holds the pages from `first` to `last` for as long as it lives.
  class Guard {
   public:
    Guard(RangeLock& lock, uint64_t first, uint64_t last) : lock_(lock), pages_(first, last) {
      const auto overlaps = [&](const Pages& other) { return other.first <= last && first <= other.second; };
      std::unique_lock hold(lock_.mutex_);
      lock_.released_.wait(hold, [&] { return std::ranges::none_of(lock_.held_, overlaps); });
      lock_.held_.push_back(pages_);
    }
    ~Guard() {
      const std::scoped_lock hold(lock_.mutex_);
      std::erase(lock_.held_, pages_);
      lock_.released_.notify_all();
    }
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;

   private:
    RangeLock& lock_;
    std::pair<uint64_t, uint64_t> pages_;
  };

 private:
  using Pages = std::pair<uint64_t, uint64_t>;

  std::mutex mutex_;
  std::condition_variable released_;
  std::vector<Pages> held_;
};

}  // namespace pagepool
