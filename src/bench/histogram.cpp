#include "bench/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <nlohmann/json.hpp>

#include "bench/clock.h"

namespace pagepool::bench {
namespace {

constexpr uint64_t kSteps = 64;
constexpr Duration kFinest = 128ns;

size_t bucket_of(Duration span) {
  const uint64_t units = std::max(span, Duration{}) / kFinest;
  const auto shift = static_cast<uint64_t>(std::bit_width(units / (2 * kSteps)));
  return shift * kSteps + (units >> shift);
}

}  // namespace

void Histogram::record(Duration span) {
  const size_t bucket = bucket_of(span);
  if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
  ++buckets_[bucket];
  ++count_;
  total_us_ += microseconds_of(span);
  max_ = std::max(max_, span);
}

void Histogram::merge(const Histogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (size_t i = 0; i < other.buckets_.size(); ++i) buckets_[i] += other.buckets_[i];
  count_ += other.count_;
  total_us_ += other.total_us_;
  max_ = std::max(max_, other.max_);
}

Duration Histogram::top_of(size_t bucket) const {
  const uint64_t shift = std::max<uint64_t>(bucket / kSteps, 1) - 1;
  return std::min(max_, kFinest * static_cast<int64_t>((bucket - shift * kSteps + 1) << shift));
}

Duration Histogram::quantile(double share) const {
  const auto wanted = static_cast<uint64_t>(std::ceil(share * static_cast<double>(count_)));
  uint64_t seen = 0;
  for (size_t i = 0; i < buckets_.size(); ++i) {
    seen += buckets_[i];
    if (seen >= wanted) return top_of(i);
  }
  return max_;
}

nlohmann::json Histogram::summary() const {
  return {{"count", count_},
          {"mean_us", count_ > 0 ? total_us_ / static_cast<double>(count_) : 0},
          {"p50_us", microseconds_of(quantile(0.5))},
          {"p99_us", microseconds_of(quantile(0.99))},
          {"p999_us", microseconds_of(quantile(0.999))},
          {"max_us", microseconds_of(max_)}};
}

nlohmann::json Histogram::buckets() const {
  auto pairs = nlohmann::json::array();
  for (size_t i = 0; i < buckets_.size(); ++i) {
    if (buckets_[i] > 0) pairs.push_back({microseconds_of(top_of(i)), buckets_[i]});
  }
  return pairs;
}

}  // namespace pagepool::bench
