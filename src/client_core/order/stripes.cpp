#include "client_core/order/stripes.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "base/mix.h"

namespace pagepool {
namespace {

/// So many shards can work for the batch at once.
constexpr size_t kStripesUnderWay = 32;
/// Of requests. With fewer, the sorting would cost about what it saves.
constexpr size_t kLeastInStripe = 8;

}  // namespace

std::vector<size_t> order_by_stripes(std::span<const Request> batch, size_t places) {
  const size_t in_stripe = places / kStripesUnderWay;
  if (in_stripe < kLeastInStripe || batch.size() < 2 * places ||
      std::ranges::is_sorted(batch, {}, &Request::page))
    return {};
  uint64_t lowest = UINT64_MAX;
  uint64_t highest = 0;
  for (const Request& request : batch) {
    lowest = std::min(lowest, request.page);
    highest = std::max(highest, request.page);
  }
  // Stripes are aligned to their size, which is a power of two, as extents are.
  const size_t stripes = std::bit_floor(batch.size() / in_stripe);
  const auto shift = std::bit_width((highest - lowest) / stripes);

  // A counting sort. The hash keeps the stripes of one extent, and so of one shard, from following each
  // other.
  std::vector<uint32_t> turns(batch.size());
  std::vector<size_t> starts(4 * stripes);
  for (size_t index = 0; index < batch.size(); ++index) {
    const uint64_t stripe = (batch[index].page >> shift) ^ (uint64_t{batch[index].region} << 32U);
    ++starts[turns[index] = static_cast<uint32_t>(mix_bits(stripe) & (starts.size() - 1))];
  }
  std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), size_t{0});
  std::vector<size_t> order(batch.size());
  for (size_t index = 0; index < batch.size(); ++index) order[starts[turns[index]]++] = index;
  return order;
}

}  // namespace pagepool
