#include "bench/tally.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "bench/clock.h"

namespace pagepool::bench {
namespace {

/// Each series covers the pages whose holding is at least this.
constexpr std::array<std::pair<const char*, Holding>, 3> kSeries{
    {{"all", Holding::kNone}, {"watched", Holding::kBackup}, {"primary", Holding::kPrimary}}};

/// An access counts for its own holding's series and for each wider one.
uint8_t success_bits(Holding holding, bool read) {
  return ((2U << static_cast<unsigned>(holding)) - 1) << (read ? 0U : 4U);
}
uint8_t series_bit(Holding holding, bool read) {
  return 1U << static_cast<unsigned>(holding) << (read ? 0U : 4U);
}

template <typename Element>
Element& grown_to(std::deque<Element>& elements, size_t index) {
  if (index >= elements.size()) elements.resize(index + 1);
  return elements[index];
}

}  // namespace

Tally::Slice& Tally::slice_at(Duration time) { return grown_to(slices_, time / slice_); }

void Tally::record(const Sample& sample) {
  const Duration latency = sample.ended - sample.intended;
  Slice& slice = slice_at(sample.intended);
  slice.by_holding.at(static_cast<size_t>(sample.holding)).record(latency);
  (sample.read ? reads_ : writes_).record(latency);
  if (sample.succeeded) {
    ++completed_;
    grown_to(successes_, sample.ended / 1ms) |= success_bits(sample.holding, sample.read);
  } else {
    ++failed_;
    ++slice.failed;
  }
}

void Tally::record_drop(Duration intended) {
  ++dropped_;
  ++failed_;
  ++slice_at(intended).failed;
}

void Tally::merge(const Tally& other) {
  for (size_t i = 0; i < other.slices_.size(); ++i) {
    Slice& slice = grown_to(slices_, i);
    const Slice& theirs = other.slices_[i];
    for (size_t holding = 0; holding < slice.by_holding.size(); ++holding)
      slice.by_holding.at(holding).merge(theirs.by_holding.at(holding));
    slice.late.merge(theirs.late);
    slice.failed += theirs.failed;
  }
  for (size_t i = 0; i < other.successes_.size(); ++i) grown_to(successes_, i) |= other.successes_[i];
  reads_.merge(other.reads_);
  writes_.merge(other.writes_);
  for (const auto& [status, count] : other.statuses_) statuses_[status] += count;
  completed_ += other.completed_;
  failed_ += other.failed_;
  dropped_ += other.dropped_;
  wrong_ += other.wrong_;
}

nlohmann::json Tally::report_slices() const {
  auto slices = nlohmann::json::array();
  for (const Slice& slice : slices_) {
    nlohmann::json entry{{"failed", slice.failed}, {"late", slice.late.buckets()}};
    Histogram sum;
    for (size_t holding = kSeries.size(); holding-- > 0;) {
      sum.merge(slice.by_holding.at(holding));
      entry[kSeries.at(holding).first] = sum.buckets();
    }
    slices.push_back(std::move(entry));
  }
  return slices;
}

nlohmann::json Tally::report_gaps(bool read, Duration length) const {
  nlohmann::json gaps;
  for (const auto& [name, holding] : kSeries) {
    size_t longest = 0;
    size_t current = 0;
    for (size_t tick = 0; tick < static_cast<size_t>(length / 1ms); ++tick) {
      const bool succeeded = tick < successes_.size() && (successes_[tick] & series_bit(holding, read)) != 0;
      current = succeeded ? 0 : current + 1;
      longest = std::max(longest, current);
    }
    gaps[name] = longest;
  }
  return gaps;
}

nlohmann::json Tally::report(Duration length) const {
  Histogram late;
  for (const Slice& slice : slices_) late.merge(slice.late);
  auto statuses = nlohmann::json::object();
  for (const auto& [status, count] : statuses_) statuses[to_string(status)] = count;
  return {{"wrong", wrong_},
          {"failed", failed_},
          {"dropped", dropped_},
          {"completed", completed_},
          {"duration_s", seconds_of(length)},
          {"accesses_per_s", length > 0ns ? static_cast<double>(completed_) / seconds_of(length) : 0},
          {"statuses", statuses},
          {"reads", reads_.summary()},
          {"writes", writes_.summary()},
          {"late", late.summary()},
          {"read_gap_ms", report_gaps(true, length)},
          {"write_gap_ms", report_gaps(false, length)},
          {"slice_s", seconds_of(slice_)},
          {"slices", report_slices()}};
}

}  // namespace pagepool::bench
