#include "directory/balancing/loads.h"

namespace pagepool::directory {
namespace {

constexpr Duration kPeriod = 1s;
constexpr double kWeightOfSample = 0.5;
constexpr size_t kMostHeats = 256;
/// A key that is no longer reported fades, and is dropped below this many accesses a second.
constexpr double kFaded = 1;

double per_second(uint64_t count, Duration span) { return static_cast<double>(count) / seconds(span); }

void blend(Loads::Rates& rates, std::span<const Heat> sample, Duration sampled) {
  for (auto& [key, rate] : rates) rate *= 1 - kWeightOfSample;
  for (const Heat& heat : sample.first(std::min(sample.size(), kMostHeats))) {
    rates[heat.key] += kWeightOfSample * per_second(heat.accesses, sampled);
  }
  absl::erase_if(rates, [](const auto& entry) { return entry.second < kFaded; });
}

}  // namespace

void Loads::on_count(ShardId shard, uint64_t accesses) {
  OfShard& load =
      shards_.try_emplace(shard, OfShard{.counted = accesses, .counted_at = term_.now()}).first->second;
  if (const Duration span = term_.now() - load.counted_at; span >= kPeriod) {
    const double sample = per_second(accesses - std::min(load.counted, accesses), span);
    load.rate += (load.rate < kFaded ? 1 : kWeightOfSample) * (sample - load.rate);
    load.counted = accesses;
    load.counted_at = term_.now();
  }
}

void Loads::on_report(ShardId shard, const Report& report) {
  on_count(shard, report.accesses);
  if (report.sampled <= Duration{}) return;
  OfShard& load = shards_.at(shard);
  load.busy += kWeightOfSample * (seconds(report.busy) / seconds(report.sampled) - load.busy);
  load.carried += kWeightOfSample * (per_second(report.carried, report.sampled) - load.carried);
  blend(load.extents, report.extents, report.sampled);
  blend(load.hot_pages, report.hot_pages, report.sampled);
}

void Loads::run() {
  if (std::exchange(shard_changes_, term_.shard_changes()) == term_.shard_changes()) return;
  absl::erase_if(shards_, [&](const auto& entry) { return term_.table.member(entry.first) == nullptr; });
}

const Loads::OfShard& Loads::of(ShardId shard) const {
  static const OfShard none;
  const auto found = shards_.find(shard);
  return found != shards_.end() ? found->second : none;
}

double Loads::rate(const ServerEntry& server, double OfShard::*measure) const {
  double total = 0;
  for (const ShardEntry* shard : server.members) total += of(shard->id()).*measure;
  return total;
}

}  // namespace pagepool::directory
