#include "runtime/block_supplier.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/resource.h>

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

std::vector<Descriptor> new_files(size_t count) {
  std::vector<Descriptor> files;
  while (files.size() < count) files.emplace_back(memfd_create("blocks", MFD_CLOEXEC));
  return files;
}

TEST(BlockSupplier, BlocksAreAlignedAndDistinctAcrossShardsAndArenas) {
  const BlockSupplier supplier(new_files(2), 0, 1);
  std::set<std::byte*> blocks;
  for (int i = 0; i < 80; ++i) {
    std::byte* block = supplier.source(i % 2).acquire();
    EXPECT_EQ(reinterpret_cast<uintptr_t>(block) % kBlockSize, 0);
    EXPECT_TRUE(block != nullptr && blocks.insert(block).second);
  }
}

TEST(MemoryFile, ItsPagesAreLockedIntoMemory) {
  if (rlimit limit{}; getrlimit(RLIMIT_MEMLOCK, &limit) != 0 || limit.rlim_cur < kBlockSize)
    GTEST_SKIP() << "this process may not lock a block";
  MemoryFile file(std::move(new_files(1).front()));
  const MutableBytes block = file.map_more(1);
  // Linux refuses this for locked pages alone.
  ASSERT_EQ(msync(block.data(), block.size(), MS_INVALIDATE), -1);
  EXPECT_EQ(errno, EBUSY);
}

TEST(BlockSupplier, ABlockIsReadyBeforeItIsNeeded) {
  const BlockSupplier supplier(new_files(1), 0, 512);
  EXPECT_TRUE(eventually([&] { return resident_pages(supplier.source(0).acquire()) == kBlockPages; }));
}

TEST(BlockSupplier, ExpectedBlocksAreMadeReadyAndGoBackIfTheyAreNotNeeded) {
  const BlockSupplier supplier(new_files(1), 0, 512);
  // An arena is handed out from its start, so the next blocks follow this one.
  std::vector<std::byte*> next{supplier.source(0).acquire() + kBlockSize};
  while (next.size() < 50) next.push_back(next.back() + kBlockSize);
  supplier.source(0).expect(40);
  ASSERT_TRUE(eventually([&] { return std::ranges::count_if(next, resident_pages) >= 36; }));
  supplier.source(0).expect(0);
  EXPECT_TRUE(eventually([&] { return std::ranges::count_if(next, resident_pages) <= 3; }));
}

TEST(BlockSupplier, ResidentBlocksStayWhenReleased) {
  const BlockSupplier supplier(new_files(1), 100, 512);
  std::byte* block = supplier.source(0).acquire();
  std::memset(block, 1, kBlockSize);
  supplier.source(0).discard({block, kBlockSize});
  EXPECT_EQ(resident_pages(block), kBlockPages);
  EXPECT_EQ(std::count(block, block + kBlockSize, std::byte{1}), 0);
}

TEST(BlockSupplier, ReleasedBlocksGoBackToTheSystem) {
  const BlockSupplier supplier(new_files(1), 0, 512);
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
  const BlockSupplier supplier(new_files(1), 0, 512);
  const MutableBytes block(supplier.source(0).acquire(), kBlockSize);
  std::ranges::fill(block, std::byte{7});
  supplier.source(0).discard(block.subspan(kPageSize, 100 * kPageSize));
  EXPECT_EQ(std::ranges::count(block, std::byte{7}), kBlockSize - 100 * kPageSize);
}

TEST(BlockSupplier, TheNextOneFindsTheRootAndTheBlocksHoweverLittleItIsPromised) {
  std::vector<Descriptor> files = new_files(1);
  std::vector<Descriptor> again;
  again.emplace_back(dup(files[0].get()));
  {
    const BlockSupplier first(std::move(files), 0, 1);
    first.source(0).root().back() = std::byte{5};
    for (int block = 0; block < 40; ++block) first.source(0).acquire()[kPageSize] = std::byte{7};
  }
  const BlockSupplier second(std::move(again), 0, 1);
  EXPECT_EQ(second.source(0).root().back(), std::byte{5});
  const auto is_marked = [](const std::byte* block) { return block[kPageSize] == std::byte{7}; };
  EXPECT_EQ(std::ranges::count_if(second.source(0).inherit(), is_marked), 40);
  EXPECT_FALSE(is_marked(second.source(0).acquire()));
}

TEST(BlockSupplier, TheNextOneKeepsTheEmptyBlocksThatItExpectsToNeedAndClearsNoneAgain) {
  std::vector<Descriptor> files = new_files(1);
  std::vector<Descriptor> again;
  again.emplace_back(dup(files[0].get()));
  {
    const BlockSupplier first(std::move(files), 0, 512);
    for (int block = 0; block < 40; ++block) std::ignore = first.source(0).acquire();
  }
  const BlockSupplier second(std::move(again), 0, 512, 1h);
  const std::vector<std::byte*> blocks = second.source(0).inherit();
  for (std::byte* block : blocks) {
    block[1] = std::byte{7};
    second.source(0).release(block);
  }
  second.source(0).expect(20);
  ASSERT_TRUE(eventually([&] { return std::ranges::count_if(blocks, resident_pages) <= 20; }));
  // An idle shard's stock of two may have been made ready before.
  EXPECT_GE(std::ranges::count(blocks, std::byte{7}, [](const std::byte* block) { return block[1]; }), 18);
}

TEST(BlockSupplier, AFullFileSystemGivesNoBlockThatCannotBeTouched) {
  const Descriptor tmpfs(fsopen("tmpfs", FSOPEN_CLOEXEC));
  if (!tmpfs) GTEST_SKIP() << "only root can make a tmpfs";
  ASSERT_EQ(fsconfig(tmpfs.get(), FSCONFIG_SET_STRING, "size", "9m", 0), 0);
  ASSERT_EQ(fsconfig(tmpfs.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0), 0);
  const Descriptor folder(fsmount(tmpfs.get(), FSMOUNT_CLOEXEC, 0));
  const auto new_file = [&] { return Descriptor(openat(folder.get(), ".", O_TMPFILE | O_RDWR, 0600)); };
  MemoryFile file(new_file());
  const MutableBytes blocks = file.map_more(5);
  const auto part = [&](size_t block, size_t size) {
    return file.part_at(blocks.subspan(block * kBlockSize, size));
  };
  for (size_t block = 0; block < 5; ++block) EXPECT_EQ(file.prepare(part(block, kBlockSize)), block < 4);
  std::memset(blocks.data(), 1, 4 * kBlockSize);

  file.empty(part(0, kBlockSize));
  const Descriptor rival = new_file();
  ASSERT_EQ(fallocate(rival.get(), 0, 0, 3 << 20), 0);
  EXPECT_FALSE(file.fill(part(0, kPageSize)));
}

}  // namespace
}  // namespace pagepool
