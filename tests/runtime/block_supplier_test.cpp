#include "runtime/block_supplier.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "tests/support/program.h"

namespace pagepool {
namespace {

size_t resident_pages(std::byte* block) {
  std::array<uint8_t, kBlockPages> pages{};
  EXPECT_EQ(mincore(block, kBlockSize, pages.data()), 0);
  return std::ranges::count_if(pages, [](uint8_t page) { return (page & 1U) != 0; });
}

TEST(BlockSupplier, BlocksAreAlignedAndDistinctAcrossShardsAndArenas) {
  const BlockSupplier supplier(2);
  std::set<std::byte*> blocks;
  for (int i = 0; i < 600; ++i) {
    std::byte* block = supplier.source(i % 2).acquire();
    EXPECT_EQ(reinterpret_cast<uintptr_t>(block) % kBlockSize, 0);
    EXPECT_TRUE(block != nullptr && blocks.insert(block).second);
  }
}

TEST(BlockSupplier, ABlockIsReadyBeforeItIsNeeded) {
  const BlockSupplier supplier(1);
  EXPECT_TRUE(eventually([&] { return resident_pages(supplier.source(0).acquire()) == kBlockPages; }));
}

TEST(BlockSupplier, ExpectedBlocksAreMadeReadyAndGoBackIfTheyAreNotNeeded) {
  const BlockSupplier supplier(1);
  // An arena is handed out from its start, so the next blocks follow this one.
  std::vector<std::byte*> next{supplier.source(0).acquire() + kBlockSize};
  while (next.size() < 50) next.push_back(next.back() + kBlockSize);
  supplier.source(0).expect(40);
  ASSERT_TRUE(eventually([&] { return std::ranges::count_if(next, resident_pages) >= 36; }));
  supplier.source(0).expect(0);
  EXPECT_TRUE(eventually([&] { return std::ranges::count_if(next, resident_pages) <= 3; }));
}

TEST(BlockSupplier, ResidentBlocksStayWhenReleased) {
  const BlockSupplier supplier(1, 100);
  std::byte* block = supplier.source(0).acquire();
  std::memset(block, 1, kBlockSize);
  supplier.source(0).discard({block, kBlockSize});
  EXPECT_EQ(resident_pages(block), kBlockPages);
}

TEST(BlockSupplier, ReleasedBlocksGoBackToTheSystem) {
  const BlockSupplier supplier(1);
  std::vector<std::byte*> blocks(40);
  for (std::byte*& block : blocks) {
    block = supplier.source(0).acquire();
    std::memset(block, 1, kBlockSize);
  }
  for (std::byte* block : blocks) supplier.source(0).release(block);
  // An idle shard's stock of two may be among them.
  EXPECT_TRUE(eventually([&] { return std::ranges::count_if(blocks, resident_pages) <= 2; }));
}

TEST(BlockSupplier, DiscardingPagesLeavesTheirNeighbours) {
  const BlockSupplier supplier(1);
  const MutableBytes block(supplier.source(0).acquire(), kBlockSize);
  std::ranges::fill(block, std::byte{7});
  supplier.source(0).discard(block.subspan(kPageSize, 100 * kPageSize));
  EXPECT_EQ(std::ranges::count(block, std::byte{7}), kBlockSize - 100 * kPageSize);
}

}  // namespace
}  // namespace pagepool
