// Small reads in a pool with read leases, and in one without them, where one region is sealed.
#include "trips/turns.h"

namespace pagepool::trips {
namespace {

/// So small that nearly every read misses.
constexpr size_t kCacheBytes = 32 * kPageSize;

void run(const char* leasing_pool, const char* other_pool) {
  Client leasing({.config = leasing_pool, .timeout = std::chrono::seconds(10)});
  Client other({.config = other_pool, .timeout = std::chrono::seconds(10)});
  other.limit_cache(kCacheBytes);
  const std::vector ways{small_reads(leasing, "leased"), small_reads(other, "unleased"),
                         small_reads(other, "sealed")};
  other.seal(other.open_region("sealed"));
  time_in_turn(ways);
}

}  // namespace
}  // namespace pagepool::trips

int main(int count, char** words) {
  try {
    if (count != 3) throw std::runtime_error("usage: time-sealed-reads LEASING_POOL OTHER_POOL");
    pagepool::trips::run(words[1], words[2]);
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
