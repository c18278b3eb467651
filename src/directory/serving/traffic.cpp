#include "directory/serving/traffic.h"

namespace pagepool::directory {
namespace {

constexpr Duration kHalfWindow = 5s;
/// Of each kind. In a half window that has seen so many, further jobs share a row and further regions get
/// none.
constexpr size_t kMostRows = 1024;
constexpr uint32_t kMostWeight = 4096;
/// Every number of samples divides this, so an octave's accesses are shared among them without rounding.
constexpr uint64_t kParts = 840;
static_assert(kSamplesPerOctave == 8);

template <typename Rows>
void merge(Rows& into, const Rows& from) {
  for (const auto& [key, waits] : from) into[key].add(waits);
}

}  // namespace

void Traffic::on_presence(const std::string& job, const Presence& presence) {
  std::span<const uint32_t> waits = presence.waits;
  if (!presence.tells_of_accesses()) return;
  const bool has_row = latest_.jobs.size() < kMostRows || latest_.jobs.contains(job);
  const auto [row, is_new] = latest_.jobs.try_emplace(has_row ? job : "(others)");
  JobTraffic& traffic = row->second;
  if (is_new) {
    const auto earlier = earlier_.jobs.find(row->first);
    traffic.since = earlier != earlier_.jobs.end() ? latest_.start : term_.now();
    if (earlier != earlier_.jobs.end()) traffic.best = earlier->second.best_so_far();
  }
  traffic.waits.add(waits);
  traffic.usage.add(presence.usage);

  const uint64_t weight = kParts * std::min(presence.sample_weight, kMostWeight);
  std::span<const PageKey> samples = presence.samples;
  for (size_t first = 0; first < std::min(waits.size(), kWaitOctaves * kBucketsPerOctave);
       first += kBucketsPerOctave) {
    const auto octave = waits.subspan(first, std::min(kBucketsPerOctave, waits.size() - first));
    const size_t drawn = samples_in(std::reduce(octave.begin(), octave.end(), uint64_t{0}));
    if (drawn > samples.size()) return;
    for (const PageKey key : samples.first(drawn)) add_sample(key, octave, first, weight / drawn);
    samples = samples.subspan(drawn);
  }
}

void Traffic::add_sample(PageKey key, std::span<const uint32_t> waits, size_t first_bucket, uint64_t weight) {
  const auto* run = term_.table.runs().find(key);
  if (run == nullptr) return;
  times_.on_use(region_of(key));
  if (latest_.regions.size() < kMostRows || latest_.regions.contains(region_of(key)))
    latest_.regions[region_of(key)].add(waits, first_bucket, weight);
  if (const ShardEntry* primary = term_.table.member(run->value.primary))
    latest_.servers[primary->record.server].add(waits, first_bucket, weight);
}

void Traffic::on_report(const Report& report) {
  uint32_t last = 0;
  for (const Heat& extent : report.extents) {
    const uint32_t region = region_of(extent.key);
    if (std::exchange(last, region) != region && term_.table.regions().contains(region))
      times_.on_use(region);
  }
}

void Traffic::run() {
  if (term_.now() - latest_.start >= kHalfWindow) earlier_ = std::exchange(latest_, {term_.now()});
}

Traffic::Window Traffic::recent() const {
  Window both = earlier_;
  for (const auto& [name, job] : latest_.jobs) {
    if (const auto [row, is_new] = both.jobs.emplace(name, job); !is_new) row->second.add(job);
  }
  merge(both.servers, latest_.servers);
  merge(both.regions, latest_.regions);
  return both;
}

}  // namespace pagepool::directory
