#include "server/access/heat_sampler.h"

namespace pagepool {
namespace {

constexpr Duration kSamplePeriod = 1s;
constexpr size_t kHotPages = 16;
constexpr uint64_t kLeastSamples = 4;

}  // namespace

void HeatSampler::sample(PageKey extent, PageKey key) {
  extents_[extent] += kOneIn;
  Heat& slot = slots_[(key * 0x9E3779B97F4A7C15U) >> (64 - kSlotBits)];
  if (slot.accesses == 0) slot.key = key;
  slot.accesses = slot.key == key ? slot.accesses + kOneIn : slot.accesses - kOneIn;
}

void HeatSampler::fill(Report& report, Duration busy, uint64_t carried, Instant now) {
  started_ = std::min(started_, now);
  if (now - started_ < kSamplePeriod) return;
  report.sampled = now - std::exchange(started_, now);
  report.busy = busy - std::exchange(busy_at_start_, busy);
  report.carried = carried - std::min(std::exchange(carried_at_start_, carried), carried);
  for (const auto& [extent, accesses] : std::exchange(extents_, {}))
    report.extents.push_back({extent, accesses});
  for (const Heat& slot : std::exchange(slots_, {})) {
    if (slot.accesses >= kLeastSamples * kOneIn) report.hot_pages.push_back(slot);
  }
  std::ranges::stable_sort(report.hot_pages, std::greater{}, &Heat::accesses);
  report.hot_pages.resize(std::min(report.hot_pages.size(), kHotPages));
}

}  // namespace pagepool
