#include "client/issuers.h"

#include <pthread.h>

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

}  // namespace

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
