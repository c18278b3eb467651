// A program, drawn from a seed, whose requests fail and are run again in every way that the library allows.
#pragma once

#include <deque>
#include <mutex>
#include <random>

#include "base/time.h"
#include "pagepool/pagepool.hpp"

namespace pagepool {

/// It makes a few batches of reads, additions and writes on two words of two pages. Some requests have no
/// time, and fail unsent. Others have so little that they end in doubt.
class RandomProgram {
 public:
  enum class Manner : uint8_t {
    /// It runs failures again in the order in which it got them back, and each batch has its own pages.
    kFair,
    /// It runs any failures again, in any order and among new work, and sets rests aside.
    kWild,
    /// The same, but it sends a write that is refused anyway, as a library without permits would.
    kDefiant,
  };

  struct Access {
    uint64_t value = 0;  ///< Its buffer.
    uint64_t age = 0;    ///< Rises in the order in which the client first took them.
    Request result;
  };

  static constexpr uint64_t kBatches = 4;
  static constexpr uint64_t kPages = 2 * kBatches;

  RandomProgram(Client& client, const Region& region, uint64_t first_page, Manner manner, uint32_t seed)
      : client_(client), region_(region), first_page_(first_page), manner_(manner), dice_(seed) {}

  /// False if some requests are still failing after many calls.
  [[nodiscard]] bool run() {
    for (int calls = 0; batches_ < kBatches || !left_.empty(); ++calls) {
      if (calls == 3000) return false;
      std::vector<Request> call = next_call();
      for (Request& request : one_in(2) ? run_unfinished(call) : submit(call)) take_back(request);
    }
    return true;
  }

  [[nodiscard]] const std::deque<Access>& accesses() const { return accesses_; }
  [[nodiscard]] size_t failures() const { return failures_; }

 private:
  bool one_in(uint32_t count) { return dice_() % count == 0; }
  [[nodiscard]] bool is_fair() const { return manner_ == Manner::kFair; }
  static Access& access_of(const Request& request) { return *static_cast<Access*>(request.user); }

  Request new_request() {
    Access& access = accesses_.emplace_back(Access{.value = accesses_.size()});
    const uint64_t page = first_page_ + (is_fair() ? 2 * batches_ : 0) + (one_in(4) ? 1 : 0);
    const uint32_t offset = one_in(4) ? 8 : 0;
    const auto word = std::as_writable_bytes(std::span(&access.value, 1));
    Request request = one_in(5)   ? Request::read_range(region_, page, offset, word)
                      : one_in(4) ? Request::fetch_add(region_, page, offset, 1)
                                  : Request::write_range(region_, page, offset, word);
    request.user = &access;
    return request;
  }

  std::vector<Request> next_call() {
    std::vector<Request> call;
    if (batches_ < kBatches && (left_.empty() || one_in(4))) {
      for (size_t count = 1 + dice_() % 8; count > 0; --count) call.push_back(new_request());
      ++batches_;
    }
    for (size_t count = call.empty() || one_in(2) ? 1 + dice_() % 6 : 0; count > 0 && !left_.empty();
         --count) {
      const auto chosen = left_.begin() + static_cast<ptrdiff_t>(is_fair() ? 0 : dice_() % left_.size());
      call.push_back(*chosen);
      left_.erase(chosen);
    }
    for (Request& request : call)
      request.timeout = one_in(12) ? -1us : one_in(12) ? 1us : one_in(3) ? 2ms : 0us;
    return call;
  }

  void on_taken(std::span<const Request> requests) {
    for (const Request& request : requests) {
      if (access_of(request).age == 0) access_of(request).age = ++taken_;
    }
  }

  std::vector<Request> run_unfinished(std::vector<Request>& call) {
    client_.run_unfinished(call);
    on_taken(call);
    return call;
  }

  /// Returns the requests in the order of their completions.
  std::vector<Request> submit(std::span<Request> rest) {
    std::mutex mutex;
    std::vector<Request> ended;
    const Completion done = [&](Request& request) {
      const std::scoped_lock held(mutex);
      ended.push_back(request);
    };
    std::vector<Request> copy;
    while (!rest.empty()) {
      const size_t started = client_.submit(rest, done);
      on_taken(rest.first(started));
      rest = rest.subspan(started);
      if (one_in(2) || started == 0) client_.flush();
      if (!is_fair() && one_in(3)) {
        left_.insert(left_.end(), rest.begin(), rest.end());
        break;
      }
      if (copy.empty() && one_in(3)) rest = copy = {rest.begin(), rest.end()};
    }
    client_.flush();
    return ended;
  }

  void take_back(Request& request) {
    if (request.status == Status::ambiguous && manner_ == Manner::kDefiant) client_.run_anew({&request, 1});
    access_of(request).result = request;
    if (request.ok()) return;
    ++failures_;
    if (request.status == Status::in_doubt ? request.resolvable() : request.status != Status::ambiguous)
      left_.push_back(request);
  }

  Client& client_;
  const Region& region_;
  uint64_t first_page_;
  Manner manner_;
  std::mt19937 dice_;
  std::deque<Access> accesses_;
  std::deque<Request> left_;  ///< Failures, and rests that have been set aside.
  uint64_t batches_ = 0;
  uint64_t taken_ = 0;
  size_t failures_ = 0;
};

}  // namespace pagepool
