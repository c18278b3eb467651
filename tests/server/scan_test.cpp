#include <gtest/gtest.h>

#include "server/store/page_store.h"
#include "tests/server/heap_blocks.h"

namespace pagepool {
namespace {

struct Described : testing::Test {
  void put(PageKey key, uint64_t version) {
    ASSERT_TRUE(store.put(key, {{Epoch{1}, version}, 7}, std::vector<std::byte>(kPageSize)));
  }

  HeapBlocks blocks;
  FramePool frames{blocks, 10'000};
  PageStore store{frames};
};

TEST_F(Described, NeighboursAreOneStretchAndPagesOutsideAreLeftOut) {
  for (const PageKey key : {99, 511, 512, 513, 1023, 70'000, 100'000}) put(key, key);
  const Scan scan = store.describe({100, 100'000});
  EXPECT_EQ(scan.covered, 99'900U);
  EXPECT_EQ(scan.sums, (PageSums{5, 511 + 512 + 513 + 1023 + 70'000, 35}));
  std::vector<std::pair<uint32_t, uint32_t>> stretches;
  for (const auto [offset, pages] : scan.written()) stretches.emplace_back(offset, pages);
  EXPECT_EQ(stretches, (decltype(stretches){{411, 3}, {923, 1}, {69'900, 1}}));
}

TEST_F(Described, AScanStopsAtItsBoundOfPages) {
  for (PageKey key = 0; key < 5000; ++key) put(key, 1);
  const Scan scan = store.describe(kEverything);
  EXPECT_EQ(scan.covered, Scan::kMostWritten);
  EXPECT_EQ(scan.sums.written, Scan::kMostWritten);
}

TEST_F(Described, AScanStopsAtItsBoundOfStretches) {
  for (PageKey key = 0; key < 2000; key += 2) put(key, 1);
  const Scan scan = store.describe(kEverything);
  EXPECT_EQ(scan.covered, 2 * scan.stretches.size());
  EXPECT_EQ(scan.sums.written, scan.stretches.size());
}

}  // namespace
}  // namespace pagepool
