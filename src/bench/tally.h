#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <nlohmann/json_fwd.hpp>

#include "bench/backend.h"
#include "bench/histogram.h"

namespace pagepool::bench {

/// What one thread saw. Times count from the start of the run.
class Tally {
 public:
  /// One access, from when it was meant to start until its last try ended.
  struct Sample {
    Duration intended{};
    Duration ended{};
    Holding holding = Holding::kNone;
    bool read = false;
    bool succeeded = false;
  };

  explicit Tally(Duration interval) : interval_(interval) {}

  void record(const Sample& sample);
  /// How long after its intended time the generator came to an access.
  void record_lateness(Duration intended, Duration late) { interval_at(intended).late.record(late); }
  /// An arrival that found its client full. It counts as failed.
  void record_drop(Duration intended);
  void record_try(Status status) { ++statuses_[status]; }
  void record_wrong() { ++wrong_; }
  void merge(const Tally& other);

  /// docs/internals/benchmarks.md lists the keys. `length` is how long accesses were being started.
  [[nodiscard]] nlohmann::json report(Duration length) const;

 private:
  struct Interval {
    std::array<Histogram, 3> by_holding;
    Histogram late;
    uint64_t failed = 0;
  };

  Interval& interval_at(Duration time);
  [[nodiscard]] nlohmann::json report_slices() const;
  [[nodiscard]] nlohmann::json report_gaps(bool read, Duration length) const;

  Duration interval_;
  std::deque<Interval> intervals_;
  /// For each millisecond, a bit for each holding and kind of access that succeeded in it.
  std::deque<uint8_t> successes_;
  Histogram reads_;
  Histogram writes_;
  std::map<Status, uint64_t> statuses_;
  uint64_t completed_ = 0;
  uint64_t failed_ = 0;
  uint64_t dropped_ = 0;
  uint64_t wrong_ = 0;
};

}  // namespace pagepool::bench
