// One bit flips in what a running shard keeps beside its pages.
#include <gmock/gmock.h>

#include "server/store/recovery.h"
#include "tests/server/heap_blocks.h"

namespace pagepool {

class FlippedBits : public testing::Test {
 protected:
  static constexpr PageKey kKey = 70;
  static constexpr FrameId kFrame = kStampPages;

  FlippedBits() {
    copies_.notes.set_standing({});
    put(kKey, 1);
  }

  static void flip(MutableBytes bytes, size_t bit) { bytes[bit / 8] ^= std::byte{1} << (bit % 8); }
  static Version version(uint64_t count) { return {Epoch{1}, count}; }
  static KeptRecord& first_of(RecordBucket& bucket) { return bucket.records_.front(); }
  auto& chunk(uint64_t number = 0) { return *copies_.pages.chunks_.find(number); }
  MutableBytes chunks_number() {
    const auto& number = copies_.pages.chunks_.lower_bound(0)->first;
    return memory_of(const_cast<std::remove_cvref_t<decltype(number)>&>(number));  // NOLINT(*-const-cast)
  }
  MutableBytes highest_of(ClientId client) { return memory_of(copies_.records.highest_[client]); }
  MutableBytes next_free() { return memory_of(frames_.blocks_.front().free.back()); }

  void put(PageKey key, uint64_t count) {
    const std::vector page(kPageSize, static_cast<std::byte>(count));
    ASSERT_TRUE(copies_.pages.put(key, {version(count), page_checksum(key, page)}, page));
  }
  bool holds(PageKey key, uint64_t count) const {
    const auto page = copies_.pages.find(key);
    return page && page->intact() && page->stamp.version == version(count);
  }
  std::string loss_after_a_kill() {
    FramePool frames(blocks_, 1000);
    RetainedCopies retained;
    return recover_memory(frames, retained, {}).loss;
  }

  HeapBlocks blocks_;
  FramePool frames_{blocks_, 1000};
  RetainedCopies retained_;
  Recovered found_ = recover_memory(frames_, retained_, {});
  Copies copies_{frames_, ShardId{1}};
};

namespace {

TEST_F(FlippedBits, NoneInAStampChangesAVersionOrDropsAWrite) {
  for (size_t bit = 0, count = 1; bit < 8 * sizeof(Stamp); ++bit) {
    flip(memory_of(frames_.map().stamp(kFrame)), bit);
    ASSERT_TRUE(holds(kKey, count)) << bit;
    flip(memory_of(frames_.map().stamp(kFrame)), bit);
    put(kKey, ++count);
    ASSERT_TRUE(holds(kKey, count)) << bit;
  }
  EXPECT_EQ(loss_after_a_kill(), "");
}

TEST_F(FlippedBits, NoneInAFreeStampOutlastsItsNextUse) {
  for (uint32_t bit = 0; bit < 8 * sizeof(Stamp); ++bit) {
    flip(memory_of(frames_.map().stamp(kFrame + 1 + bit)), bit);
    put(1000 + bit, 1);
  }
  EXPECT_EQ(loss_after_a_kill(), "");
}

TEST_F(FlippedBits, NoneInAChunksBitmapHidesOrInventsAPage) {
  for (size_t step = 0; step < 512; ++step) {
    const PageKey key = (kKey + step) % 512;
    flip(memory_of(chunk().present), key);
    ASSERT_EQ(copies_.pages.find(key).has_value(), key == kKey) << key;
    flip(memory_of(chunk().present), key);
    ASSERT_THAT(copies_.pages.versions_in(kEverything),
                testing::ElementsAre(testing::Field(&PageVersion::key, kKey)));
  }
}

TEST_F(FlippedBits, NoOppositePairInAChunksBitmapHidesAPage) {
  for (size_t step = 1; step < 512; ++step) {
    const PageKey other = (kKey + step) % 512;
    for (const PageKey key : {kKey, other}) flip(memory_of(chunk().present), key);
    ASSERT_TRUE(holds(kKey, 1)) << other;
    ASSERT_FALSE(copies_.pages.find(other)) << other;
  }
}

TEST_F(FlippedBits, NoneInAChunksNumberHidesItsPages) {
  put(kKey + PageKey{256} * 512, 2);  // Its chunk takes the same place in the table of recent ones.
  for (size_t bit = 0; bit < 8 * chunks_number().size(); ++bit) {
    flip(chunks_number(), bit);
    ASSERT_TRUE(holds(kKey + PageKey{256} * 512, 2) && holds(kKey, 1)) << bit;
    flip(chunks_number(), bit);
  }
}

TEST_F(FlippedBits, NoneInAnEntryLeadsToAnotherPage) {
  put(kKey + 1, 99);
  for (size_t bit = 0; bit < 32; ++bit) {
    flip(memory_of(chunk().entries.front()), bit);
    copies_.pages.prefetch({{kKey}});
    put(kKey, 2 + bit);
    ASSERT_TRUE(holds(kKey, 2 + bit) && holds(kKey + 1, 99)) << bit;
  }
}

TEST_F(FlippedBits, NoneInAnEntryFreesAnotherPage) {
  put(kKey + 1, 99);
  for (size_t bit = 0; bit < 32; ++bit) {
    flip(memory_of(chunk().entries.front()), bit);
    copies_.pages.erase(only(kKey));
    copies_.pages.finish_freeing(only(kKey));
    ASSERT_EQ(frames_.stamp(kFrame), Stamp{}) << bit;
    ASSERT_TRUE(holds(kKey + 1, 99)) << bit;
    put(kKey, 1);
  }
}

TEST_F(FlippedBits, NoneInTheListOfFreeFramesOverwritesAPage) {
  for (PageKey key = 1000; key < 1500; ++key) {
    flip(next_free(), key % 16);
    put(key, key);
  }
  for (PageKey key = 1000; key < 1500; ++key) ASSERT_TRUE(holds(key, key)) << key;
}

TEST_F(FlippedBits, NoneInAClientsHighestNumberHidesItsRecord) {
  ASSERT_TRUE(copies_.keep({kKey, ClientId{2}, 3, 4}));
  const MutableBytes highest = highest_of(ClientId{2});
  for (size_t bit = 0; bit < 8 * highest.size(); ++bit) {
    flip(highest, bit);
    ASSERT_TRUE(copies_.records.find_from(kKey, ClientId{2}, 3)) << bit;
    flip(highest, bit);
  }
}

TEST_F(FlippedBits, NoneInACellOutlastsItsNextUse) {
  for (size_t bit = 0; bit < 8 * sizeof(Cell); ++bit) {
    flip(memory_of(frames_.map().root_cells()[0]), bit);
    copies_.notes.set_standing({.heartbeats = bit});
  }
  EXPECT_EQ(loss_after_a_kill(), "");
}

TEST_F(FlippedBits, NoneInTheDigestOrItsCounterfoilOutlastsTheNextChange) {
  for (uint64_t bit = 0; bit < 64; ++bit) {
    flip(memory_of(frames_.map().root().totals.digest), bit);
    put(kKey, 2 * bit + 2);
    *blocks_.counterfoil = *blocks_.counterfoil ^ (uint64_t{1} << bit);
    put(kKey, 2 * bit + 3);
  }
  EXPECT_EQ(loss_after_a_kill(), "");
}

TEST_F(FlippedBits, ThoseInUnusedMemoryDoNotAddUp) {
  for (uint32_t place = 10; place < 500; ++place) {
    frames_.map().root_cells()[place].next = place;
    frames_.map().stamp(place).key = place;
  }
  for (int beat = 0; beat < 60; ++beat) frames_.patrol();
  EXPECT_EQ(loss_after_a_kill(), "");
}

TEST_F(FlippedBits, ThoseInALabelDoNotAddUp) {
  for (size_t bit = 0; bit < 8 * sizeof(BlockLabel); bit += 3) {
    flip(memory_of(MemoryMap::label(blocks_.held.at(0))), bit);
    frames_.patrol();
  }
  EXPECT_EQ(loss_after_a_kill(), "");
}

TEST_F(FlippedBits, NoneInTheRedoSlotChangesAWrite) {
  put(kKey + 1, 99);
  const MutableBytes slot = memory_of(frames_.map().root().redo).first(sizeof(MemoryChange) + 8);
  for (size_t bit = 0, count = 1; bit < 8 * slot.size(); ++bit) {
    flip(slot, bit);
    put(kKey, ++count);
    ASSERT_TRUE(holds(kKey, count)) << bit;
    blocks_.between_stores = [&, is_first = true]() mutable {
      if (std::exchange(is_first, false)) flip(slot, bit);
    };
    put(kKey, ++count);
    blocks_.between_stores = nullptr;
    ASSERT_TRUE(holds(kKey, count) && holds(kKey + 1, 99)) << bit;
  }
  EXPECT_EQ(loss_after_a_kill(), "");
}

TEST_F(FlippedBits, TwoInOneStampOrCellAreUndone) {
  frames_.map().stamp(kFrame).version.count ^= 6U;
  frames_.map().root_cells()[0].words[0] ^= 6U;
  EXPECT_TRUE(holds(kKey, 1));
  copies_.notes.set_standing({.heartbeats = 1});
  EXPECT_EQ(loss_after_a_kill(), "");
}

TEST_F(FlippedBits, MoreThanTheParityRestoresEndTheProcess) {
  for (uint32_t place = 0; place < 3; ++place) frames_.map().stamp(kFrame + place).version.count ^= 6U;
  EXPECT_DEATH(put(kKey, 2), "several bits have flipped");
}

TEST_F(FlippedBits, APointerThatLeadsToOtherEntriesGivesNoOtherPage) {
  put(kKey + 512, 2);
  chunk().entries = chunk(1).entries;
  EXPECT_TRUE(holds(kKey, 1));
  EXPECT_TRUE(holds(kKey + 512, 2));
}

TEST_F(FlippedBits, APointerThatLeadsToAnotherChunkOrToZerosEndsTheProcess) {
  put(kKey + 512 + 1, 2);
  const auto sound = std::exchange(chunk(), chunk(1));
  EXPECT_DEATH(std::ignore = copies_.pages.find(kKey), "leads elsewhere");
  chunk() = {};
  EXPECT_DEATH(std::ignore = copies_.pages.find(kKey), "leads elsewhere");
  EXPECT_EQ(loss_after_a_kill(), "");
  chunk() = sound;
}

TEST_F(FlippedBits, NoneInAWriteRecordChangesWhatAResendGets) {
  constexpr ClientId kClient{2};
  for (size_t bit = 0; bit < size_t{5} * 64; ++bit) {
    RecordBucket bucket;
    bucket.add({kKey, kClient, 3, 4, {5}}, 6);
    KeptRecord& kept = first_of(bucket);
    const std::array fields{memory_of(kept.key), memory_of(kept.client), memory_of(kept.sequence),
                            memory_of(kept.version), memory_of(kept.findings[0])};
    flip(fields.at(bit / 64), bit % 64);
    uint64_t searched = 0;
    ASSERT_THAT(bucket.find(kKey, kClient, searched),
                testing::Optional(testing::FieldsAre(kKey, kClient, 3, 4, testing::ElementsAre(5), false)))
        << bit;
  }
}

}  // namespace
}  // namespace pagepool
