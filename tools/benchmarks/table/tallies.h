// The traffic of a table whose servers apply each update, and know a batch by its stream and number.
// It leaves out the servers' records of streams, so it is not exact after a kill, and a whole one would cost
// more.
#pragma once

#include "base/mix.h"
#include "pagepool/pagepool.hpp"

namespace pagepool {

class TallyStream {
 public:
  explicit TallyStream(uint32_t task) : task_(task) {}

  /// A batch has one round, between two marks. Keys that found no slot go in the next.
  void add(std::span<const uint64_t> keys, uint64_t position) {
    for (const uint64_t key : keys) waiting_.push_back({{key, 1}, mix_bits(key)});
    batch_.clear();
    for (const auto& [tally, hash] : waiting_) {
      const uint64_t bucket = hash % ((region_.pages - 1) * kSlots);
      batch_.push_back(Request::tally(region_, 1 + bucket / kSlots, bucket % kSlots * kSlots * sizeof(Tally),
                                      kSlots, tally));
    }
    check(client_.fetch_max(region_, 0, task_ * 16, position));
    client_.run(batch_);
    size_t kept = 0;
    for (size_t i = 0; i < batch_.size(); ++i) {
      check(batch_[i]);
      if (!batch_[i].ok()) waiting_[kept++] = {waiting_[i].first, mix_bits(waiting_[i].second)};
    }
    waiting_.resize(kept);
    check(client_.fetch_max(region_, 0, task_ * 16 + 8, position));
  }
  void flush() {
    while (!waiting_.empty()) add({}, 0);
  }

 private:
  static constexpr uint32_t kSlots = 16;

  void check(const Request& request) const {
    if (!request.finished()) throw Error(request.status, client_.explain(request));
  }

  Client client_{{.timeout = std::chrono::minutes(1), .max_in_flight = 16384}};
  Region region_ = client_.open_region("kmers");
  uint32_t task_;
  std::vector<std::pair<Tally, uint64_t>> waiting_;
  std::vector<Request> batch_;
};

}  // namespace pagepool
