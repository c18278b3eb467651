// The order in which a large batch starts.
#include "client_core/order/stripes.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/mix.h"
#include "client_core/order/lineup.h"

namespace pagepool {
namespace {

constexpr size_t kPlaces = 1024;
constexpr uint64_t kExtentPages = 256;

std::vector<Request> scattered(size_t count, uint64_t first, uint64_t pages, uint32_t regions = 1) {
  std::vector<Request> batch(count);
  for (size_t index = 0; index < count; ++index) {
    batch[index] = Request::fetch_add(Region{}, first + mix_bits(index) % pages, 0, 1);
    batch[index].region = 1 + mix_bits(~index) % regions;
  }
  return batch;
}

TEST(Stripes, EachRequestStartsOnceAndThoseOfAPageKeepTheirOrder) {
  for (const uint64_t pages : {uint64_t{2}, uint64_t{1000}, uint64_t{1} << 34U, UINT64_MAX}) {
    const std::vector<Request> batch = scattered(10'000, 0, pages, 3);
    std::vector<size_t> order = order_by_stripes(batch, kPlaces);
    ASSERT_EQ(order.size(), batch.size());
    std::map<std::pair<uint32_t, uint64_t>, size_t> last;
    for (const size_t index : order)
      ASSERT_LE(std::exchange(last[{batch[index].region, batch[index].page}], index), index);
    std::ranges::sort(order);
    EXPECT_EQ(std::ranges::adjacent_find(order), order.end());
  }
}

TEST(Stripes, WhatIsUnderWayFillsPacketsAndStillReachesManyShards) {
  const std::vector<Request> batch = scattered(65'536, 1'000'000, 1000 * kExtentPages);
  const std::vector<size_t> order = order_by_stripes(batch, kPlaces);
  ASSERT_EQ(order.size(), batch.size());
  for (size_t first = 0; first < order.size(); first += kPlaces) {
    std::set<uint64_t> extents;
    for (const size_t index : std::span(order).subspan(first, kPlaces))
      extents.insert(batch[index].page / kExtentPages);
    EXPECT_LE(extents.size(), kPlaces / 16);
    EXPECT_GE(extents.size(), 20);
  }
}

TEST(Stripes, ABatchThatCannotGainKeepsItsOwnOrder) {
  std::vector<Request> batch = scattered(10'000, 0, 100'000);
  EXPECT_TRUE(order_by_stripes(batch, batch.size()).empty());
  EXPECT_TRUE(order_by_stripes(batch, 1).empty());
  std::ranges::sort(batch, {}, &Request::page);
  EXPECT_TRUE(order_by_stripes(batch, kPlaces).empty());
}

struct Call final : Lineup {
  explicit Call(Permits& permits) : Lineup(permits) {}
  void on_finished(Request& /*request*/) override {}

  /// Fails them all unsent, and returns the order in which they would have started.
  std::vector<size_t> skip_all(std::span<Request> batch) {
    line_up(batch, false);
    group(kPlaces);
    enter_at_once(0);
    std::vector<size_t> order;
    for (; has_unstarted(); skip_next()) order.push_back(next());
    return order;
  }
};

TEST(Stripes, NewWorkStartsByThemAndItsFailuresOldestFirst) {
  std::vector<Request> batch = scattered(4096, 0, 100'000);
  for (Request& request : batch) request.status = Status::retry;
  const std::vector<size_t> by_stripes = order_by_stripes(batch, kPlaces);
  Permits permits(1);
  EXPECT_EQ(Call(permits).skip_all(batch), by_stripes);
  EXPECT_TRUE(std::ranges::is_sorted(Call(permits).skip_all(batch)));
}

}  // namespace
}  // namespace pagepool
