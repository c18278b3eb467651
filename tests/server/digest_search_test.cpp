// Bits flip in a shard's memory while no process has it.
#include <gtest/gtest.h>

#include <random>

#include "server/store/recovery.h"
#include "tests/server/heap_blocks.h"

namespace pagepool {
namespace {

/// Its neighbouring pages and records are much alike, and the records take a frame.
class LeftMemory : public testing::Test {
 protected:
  LeftMemory() {
    copies_.notes.set_standing({});
    const std::vector page(kPageSize, std::byte{1});
    for (uint64_t write = 0; write < 600; ++write) {
      const WriteRecord record{write % 8, ClientId{1}, write + 1, write / 8 + 1};
      EXPECT_TRUE(copies_.put(record.key, {{Epoch{1}, record.version}, page_checksum(record.key, page)}, page,
                              {&record, 1}));
    }
  }

  static void flip(MutableBytes bytes, size_t bit) { bytes[bit / 8] ^= std::byte{1} << (bit % 8); }
  /// Those of the pages, that of the records' frame, and a free one.
  MutableBytes stamps() { return {blocks_.held.at(0) + kStampPages * sizeof(Stamp), 10 * sizeof(Stamp)}; }
  MutableBytes cells() { return std::as_writable_bytes(frames_.map().root_cells()); }
  uint32_t sum() { return crc32c(stamps(), crc32c(cells())); }

  bool is_used() {
    FramePool frames(blocks_, 1000);
    RetainedCopies retained;
    std::ignore = recover_memory(frames, retained, {});
    return frames.used() == 8;
  }
  void expect_each_flip_undone(MutableBytes bytes) {
    const uint32_t sound = sum();
    for (size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
      flip(bytes, bit);
      ASSERT_TRUE(is_used()) << bit;
      ASSERT_EQ(sum(), sound) << bit;
    }
  }

  HeapBlocks blocks_;
  FramePool frames_{blocks_, 1000};
  RetainedCopies retained_;
  Recovered found_ = recover_memory(frames_, retained_, {});
  Copies copies_{frames_, ShardId{1}};
};

TEST_F(LeftMemory, GetsOverAnyBitOfAStamp) {
  ASSERT_EQ(frames_.stamp(kStampPages + 8).owner, Stamp::kLedger);
  ASSERT_EQ(frames_.stamp(kStampPages + 9), Stamp{});
  expect_each_flip_undone(stamps().last(3 * sizeof(Stamp)));
}

TEST_F(LeftMemory, GetsOverAnyBitOfAnUnusedCell) { expect_each_flip_undone(cells().last(sizeof(Cell))); }

TEST_F(LeftMemory, GetsOverAnyBitOfALabelOrOfWhatTheRootChecks) {
  Root& root = frames_.map().root();
  for (const MutableBytes part :
       {memory_of(MemoryMap::label(blocks_.held.at(0))), memory_of(root.magic), memory_of(root.nameplate),
        memory_of(root.nameplate_checksum), memory_of(root.totals)})
    expect_each_flip_undone(part);
  *blocks_.counterfoil = *blocks_.counterfoil ^ 4U;
  EXPECT_TRUE(is_used());
}

TEST_F(LeftMemory, IsNotUsedIfEitherOfTwoRecordsMayHaveTheFlip) {
  frames_.map().root_cells()[5].words[0] ^= 1U;  // It now has the key and the client of its neighbour.
  const uint32_t damaged = sum();
  EXPECT_FALSE(is_used());
  EXPECT_EQ(sum(), damaged);
}

TEST_F(LeftMemory, IsNotUsedOnTheDigestsWordAlone) {
  frames_.map().root_cells()[5].words[2] ^= 1U << 20U;
  EXPECT_FALSE(is_used());
}

TEST_F(LeftMemory, IsNotUsedForAVersionsFlipIfAKeyMayBeDamaged) {
  frames_.data(kStampPages)[0] ^= std::byte{1};
  frames_.map().stamp(kStampPages + 1).version.count ^= 1U;
  EXPECT_FALSE(is_used());
}

TEST_F(LeftMemory, IsUsedOnlyAsItWasLeft) {
  const uint32_t sound = sum();
  std::minstd_rand random(sound);
  for (size_t trial = 0; trial < 300; ++trial) {
    const MutableBytes part = trial % 2 == 0 ? stamps() : cells();
    std::vector<size_t> bits(1 + trial % 3);
    for (size_t& bit : bits) flip(part, bit = random() % (8 * part.size()));
    if (!is_used()) {
      ASSERT_TRUE(trial % 2 != 0 || bits.size() > 1) << trial;
      for (const size_t bit : bits) flip(part, bit);
    }
    ASSERT_EQ(sum(), sound) << trial;
  }
}

}  // namespace
}  // namespace pagepool
