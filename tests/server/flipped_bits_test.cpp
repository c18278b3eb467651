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
  auto& chunk() { return *copies_.pages.chunks_.find(0); }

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

TEST_F(FlippedBits, AnEntryThatLeadsToAnotherPageEndsTheProcess) {
  put(kKey + 1, 9);
  chunk().entries.front().frame ^= 1U;
  EXPECT_DEATH(put(kKey, 2), "index of page 70 is damaged");
}

TEST_F(FlippedBits, TwoInOneStampEndTheProcess) {
  frames_.map().stamp(kFrame).version.count ^= 6U;
  EXPECT_DEATH(put(kKey, 2), "several bits have flipped");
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
