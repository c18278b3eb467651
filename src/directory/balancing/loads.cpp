#include "directory/balancing/loads.h"

namespace pagepool::directory {
namespace {

constexpr Duration kPeriod = 1s;
constexpr double kWeightOfSample = 0.5;
constexpr size_t kMostHeats = 256;
/// A key that is no longer reported fades, and is dropped below this many accesses a second.
constexpr double kFaded = 1;

double per_second(uint64_t count, Duration span) {
  return static_cast<double>(count) / std::chrono::duration<double>(span).count();
}

void blend(Loads::Rates& rates, std::span<const Heat> sample, Duration sampled) {
  for (auto& [key, rate] : rates) rate *= 1 - kWeightOfSample;
  for (const Heat& heat : sample.first(std::min(sample.size(), kMostHeats))) {
    rates[heat.key] += kWeightOfSample * per_second(heat.accesses, sampled);
  }
  absl::erase_if(rates, [](const auto& entry) { return entry.second < kFaded; });
}

}  // namespace

void Loads::on_report(NodeId node, const Report& report) {
  OfNode& load =
      nodes_.try_emplace(node, OfNode{.counted = report.accesses, .counted_at = term_.now()}).first->second;
  if (const Duration span = term_.now() - load.counted_at; span >= kPeriod) {
    const double sample = per_second(report.accesses - std::min(load.counted, report.accesses), span);
    load.rate += (load.rate < kFaded ? 1 : kWeightOfSample) * (sample - load.rate);
    load.counted = report.accesses;
    load.counted_at = term_.now();
  }
  if (report.sampled <= Duration{}) return;
  blend(load.extents, report.extents, report.sampled);
  blend(load.hot_pages, report.hot_pages, report.sampled);
}

void Loads::run() {
  if (std::exchange(node_changes_, term_.node_changes()) == term_.node_changes()) return;
  std::erase_if(nodes_, [&](const auto& entry) { return term_.table.member(entry.first) == nullptr; });
}

const Loads::OfNode& Loads::of(NodeId node) const {
  static const OfNode none;
  const auto found = nodes_.find(node);
  return found != nodes_.end() ? found->second : none;
}

double Loads::rate(const ServerEntry& server) const {
  double total = 0;
  for (const NodeEntry* node : server.members) total += of(node->id()).rate;
  return total;
}

}  // namespace pagepool::directory
