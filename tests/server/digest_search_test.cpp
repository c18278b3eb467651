// Bits flip in a shard's memory while no process has it.
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "server/store/recovery.h"
#include "tests/server/released_memory.h"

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
    if (is_released_) make_released(blocks_);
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
  /// Flips one bit in each of two of the parts, or two in one.
  void expect_pairs_undone(std::initializer_list<MutableBytes> parts) {
    const uint32_t sound = sum();
    std::minstd_rand random(sound);
    for (int trial = 0; trial < 500; ++trial) {
      for (int count = 0; count < 2; ++count) {
        const MutableBytes part = parts.begin()[random() % parts.size()];
        flip(part, random() % (8 * part.size()));
      }
      ASSERT_TRUE(is_used()) << trial;
      ASSERT_EQ(sum(), sound) << trial;
    }
  }

  /// Each is two bits of stamps().
  std::vector<std::array<size_t, 2>> pairs_that_keep_the_digest() {
    std::multimap<uint64_t, size_t> bits_by_change;
    for (size_t bit = 0; bit < 8 * stamps().size(); ++bit) {
      const Stamp& stamp = frames_.map().stamp(static_cast<FrameId>(kStampPages + bit / 8 / sizeof(Stamp)));
      flip(stamps(), bit);
      const uint64_t flipped = digest_of(stamp);
      flip(stamps(), bit);
      bits_by_change.emplace(flipped - digest_of(stamp), bit);
    }
    std::vector<std::array<size_t, 2>> pairs;
    for (const auto& [change, bit] : bits_by_change) {
      if (const auto opposite = bits_by_change.find(-change); opposite != bits_by_change.end())
        pairs.push_back({bit, opposite->second});
    }
    return pairs;
  }

  bool is_released_ = false;
  HeapBlocks blocks_;
  FramePool frames_{blocks_, 1000};
  RetainedCopies retained_;
  Recovered found_ = recover_memory(frames_, retained_, {});
  Copies copies_{frames_, ShardId{1}};
};

/// It has no parity.
class ReleasedMemory : public LeftMemory {
 protected:
  ReleasedMemory() { is_released_ = true; }
};

class AnyLeftMemory : public LeftMemory, public testing::WithParamInterface<bool> {
 protected:
  AnyLeftMemory() { is_released_ = GetParam(); }
};
INSTANTIATE_TEST_SUITE_P(IsReleased, AnyLeftMemory, testing::Bool());

TEST_P(AnyLeftMemory, GetsOverAnyBitOfAStamp) {
  ASSERT_EQ(frames_.stamp(kStampPages + 8).owner, Stamp::kLedger);
  ASSERT_EQ(frames_.stamp(kStampPages + 9), Stamp{});
  expect_each_flip_undone(stamps().last(3 * sizeof(Stamp)));
}

TEST_P(AnyLeftMemory, GetsOverAnyBitOfAnUnusedCell) { expect_each_flip_undone(cells().last(sizeof(Cell))); }

TEST_P(AnyLeftMemory, GetsOverAnyBitOfALabelOrOfWhatTheRootChecks) {
  Root& root = frames_.map().root();
  for (const MutableBytes part :
       {memory_of(MemoryMap::label(blocks_.held.at(0))), memory_of(root.magic), memory_of(root.nameplate),
        memory_of(root.nameplate_checksum), memory_of(root.totals)})
    expect_each_flip_undone(part);
  *blocks_.counterfoil = *blocks_.counterfoil ^ 4U;
  EXPECT_TRUE(is_used());
}

TEST_F(ReleasedMemory, IsNotUsedIfEitherOfTwoRecordsMayHaveTheFlip) {
  frames_.map().root_cells()[5].words[0] ^= 1U;  // It now has the key and the client of its neighbour.
  const uint32_t damaged = sum();
  EXPECT_FALSE(is_used());
  EXPECT_EQ(sum(), damaged);
}

TEST_F(ReleasedMemory, IsNotUsedOnTheDigestsWordAlone) {
  frames_.map().root_cells()[5].words[2] ^= 1U << 20U;
  EXPECT_FALSE(is_used());
}

TEST_F(ReleasedMemory, IsNotUsedForAVersionsFlipIfAKeyMayBeDamaged) {
  frames_.data(kStampPages)[0] ^= std::byte{1};
  frames_.map().stamp(kStampPages + 1).version.count ^= 1U;
  EXPECT_FALSE(is_used());
}

TEST_P(AnyLeftMemory, IsUsedOnlyAsItWasLeft) {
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

TEST_F(LeftMemory, GetsOverAnyBitOfAUsedCell) {
  expect_each_flip_undone(memory_of(frames_.map().root_cells()[5]));
}

TEST_F(LeftMemory, GetsOverAnyBitOfTheStampOrTheLabelOfASheet) {
  UnfinishedWrite write;
  do {
    ASSERT_TRUE(copies_.drafts.add(ShardId{1}, write, std::vector(kPageSize, std::byte{2})));
  } while (write.sheet >= kFirstRootSheet);
  ASSERT_TRUE(is_used());
  expect_each_flip_undone(memory_of(frames_.map().stamp(write.sheet)));
  expect_each_flip_undone(memory_of(MemoryMap::label(blocks_.held.at(0))));
}

TEST_F(LeftMemory, GetsOverTwoFlipsThatKeepTheDigest) {
  const uint32_t sound = sum();
  const auto pairs = pairs_that_keep_the_digest();
  ASSERT_FALSE(pairs.empty());
  for (const auto& pair : pairs) {
    for (const size_t bit : pair) flip(stamps(), bit);
    ASSERT_TRUE(is_used()) << pair[0];
    ASSERT_EQ(sum(), sound) << pair[0];
  }
}

TEST_F(ReleasedMemory, IsNotUsedIfAKeyHasOneOfTwoFlipsThatKeepTheDigest) {
  auto pairs = pairs_that_keep_the_digest();
  std::erase_if(pairs, [](const auto& pair) {
    return pair[0] / (8 * sizeof(Stamp)) >= 8 || pair[0] % (8 * sizeof(Stamp)) >= 8 * sizeof(PageKey);
  });
  ASSERT_FALSE(pairs.empty());
  for (const auto& pair : pairs) {
    for (const size_t bit : pair) flip(stamps(), bit);
    ASSERT_FALSE(is_used()) << pair[0];
    for (const size_t bit : pair) flip(stamps(), bit);
  }
  EXPECT_TRUE(is_used());
}

TEST_F(ReleasedMemory, IsUsedThoughAPageIsDamagedUnlessThatMayBeItsKey) {
  frames_.data(kStampPages)[4] ^= std::byte{1};
  EXPECT_TRUE(is_used());
  frames_.data(kStampPages + 1)[3] ^= std::byte{1};
  EXPECT_FALSE(is_used()) << "to a CRC, a flip in the first four bytes is one in its seed, which is the key";
}

TEST_F(LeftMemory, GetsOverTwoBitsOfStampsAndCells) {
  expect_pairs_undone({stamps(),
                       stamps().first(sizeof(Stamp)),
                       cells(),
                       cells().first(sizeof(Cell)),
                       {frames_.data(kStampPages + 8), kPageSize}});
}

TEST_F(LeftMemory, GetsOverTwoBitsOfALabelOrTheRoot) {
  Root& root = frames_.map().root();
  expect_pairs_undone({memory_of(MemoryMap::label(blocks_.held.at(0))), memory_of(root.magic),
                       memory_of(root.nameplate), memory_of(root.totals), memory_of(root.redo.change.shape)});
}

TEST_F(LeftMemory, GetsOverABitOfTheParityBesideAnother) {
  expect_pairs_undone({memory_of(frames_.map().annexes().present), stamps(), cells()});
}

TEST_F(LeftMemory, GetsOverAWholeLineOfTheCache) {
  const uint32_t sound = sum();
  for (const std::byte junk : {std::byte{0}, std::byte{0x5a}}) {
    for (const MutableBytes part : {stamps(), cells()}) std::ranges::fill(part.first(64), junk);
    ASSERT_TRUE(is_used());
    ASSERT_EQ(sum(), sound);
  }
}

TEST_F(LeftMemory, IsNotUsedIfMoreDamageKeepsTheDigest) {
  for (FrameId frame = kStampPages; frame < kStampPages + 4; ++frame) frames_.map().stamp(frame).key ^= 1U;
  const uint32_t damaged = sum();
  EXPECT_FALSE(is_used());
  EXPECT_EQ(sum(), damaged);
}

TEST_F(LeftMemory, IsKeptUnusedIfThreeStampsAreDamaged) {
  for (FrameId frame = kStampPages; frame < kStampPages + 6; frame += 2)
    frames_.map().stamp(frame).key ^= 256U;
  const uint32_t damaged = sum();
  FramePool frames(blocks_, 1000);
  RetainedCopies retained;
  EXPECT_EQ(recover_memory(frames, retained, {}).loss, "is damaged");
  EXPECT_EQ(frames.used(), 0);
  EXPECT_EQ(sum(), damaged);
}

TEST_F(ReleasedMemory, GetsItsParityAtItsFirstStart) {
  ASSERT_TRUE(is_used());
  is_released_ = false;
  frames_.map().stamp(kStampPages).key ^= 6U;
  EXPECT_TRUE(is_used());
}

}  // namespace
}  // namespace pagepool
