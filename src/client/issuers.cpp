#include "client/issuers.h"

#include <pthread.h>

#include <array>
#include <atomic>
#include <map>
#include <mutex>

namespace pagepool {
namespace {

struct IssuedIds {
  uint32_t first = 0;
  uint64_t issuer = 0;
};
/// By the last id. They do not overlap.
using IssuedRanges = std::map<uint32_t, IssuedIds>;

// A child of fork() keeps its parent's Regions, and so must keep these.
std::mutex issuers_mutex;
[[maybe_unused]] const int kIssuersAtFork = pthread_atfork(
    [] { issuers_mutex.lock(); }, [] { issuers_mutex.unlock(); }, [] { issuers_mutex.unlock(); });

/// Each has an id above a hash of its name.
std::array<std::atomic<uint64_t>, size_t{1} << 16U> opened_names;

uint64_t entry_of(uint32_t region, std::string_view name) {
  return uint64_t{region} << 32U | static_cast<uint32_t>(std::hash<std::string_view>{}(name));
}

}  // namespace

void note_opened(uint32_t region, std::string_view name) {
  opened_names.at(region % opened_names.size()).store(entry_of(region, name), std::memory_order_relaxed);
}

bool names_another_region(uint32_t region, std::string_view name) {
  const uint64_t entry = opened_names.at(region % opened_names.size()).load(std::memory_order_relaxed);
  return entry != 0 && entry >> 32U == region && !name.empty() && entry != entry_of(region, name);
}

uint64_t first_issuer(PoolId pool, uint32_t region, uint64_t issuer) {
  const std::lock_guard held(issuers_mutex);
  static std::map<PoolId, IssuedRanges>* by_pool = nullptr;  // Never destroyed: clients may outlive main().
  if (by_pool == nullptr) by_pool = new std::map<PoolId, IssuedRanges>;
  IssuedRanges& ranges = (*by_pool)[pool];
  const auto above = ranges.lower_bound(region);
  if (above != ranges.end() && above->second.first <= region) return above->second.issuer;
  if (issuer == 0) return 0;
  // An issuer's ids are consecutive, so it gave out those between as well.
  if (above != ranges.end() && above->second.issuer == issuer) {
    above->second.first = region;
  } else if (above != ranges.begin() && std::prev(above)->second.issuer == issuer) {
    auto below = ranges.extract(std::prev(above));
    below.key() = region;
    ranges.insert(std::move(below));
  } else {
    ranges.emplace(region, IssuedIds{region, issuer});
  }
  return issuer;
}

}  // namespace pagepool
