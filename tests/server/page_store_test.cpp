#include "server/store/page_store.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <map>
#include <random>

#include "tests/server/heap_blocks.h"

namespace pagepool {
namespace {

class PageStoreTest : public testing::Test {
 protected:
  void put(PageKey key, uint64_t count) {
    const std::vector<std::byte> data(kPageSize, static_cast<std::byte>(count));
    ASSERT_TRUE(store_.put(key, {{Epoch{1}, count}, page_checksum(key, data)}, data));
  }
  void tidy() {
    for (Instant now{}; now != kNever;) now = frames_.tidy(now);
  }

  HeapBlocks blocks_;
  FramePool frames_{blocks_, 1U << 20U};
  PageStore store_{frames_};
};

TEST_F(PageStoreTest, AgreesWithAMapAndKeepsTheNewestVersion) {
  std::mt19937_64 random(1);
  std::map<PageKey, uint64_t> model;
  for (int step = 0; step < 30000; ++step) {
    const PageKey key = random() % 3000;
    if (step % 200 == 0) {
      const Range range{key, key + random() % 1200};
      store_.erase(range);
      model.erase(model.lower_bound(range.first), model.lower_bound(range.end));
      tidy();
    } else {
      const uint64_t count = 1 + random() % 100;
      put(key, count);
      model[key] = std::max(model[key], count);
    }
    const auto expected = model.lower_bound(random() % 3000);
    if (expected == model.end()) continue;
    const StoredPage page = store_.find(expected->first).value();
    ASSERT_EQ(page.stamp.version.count, expected->second);
    ASSERT_TRUE(page.intact());
    const auto next = store_.first_in({expected->first + 1, kEverything.end});
    ASSERT_EQ(next ? next->key : 0, std::next(expected) != model.end() ? std::next(expected)->first : 0);
    ASSERT_EQ(frames_.used(), model.size());
  }
}

TEST_F(PageStoreTest, FindsScatteredPagesAndNoErasedOnesAsItsIndexGrows) {
  constexpr PageKey kGap = 1536;
  for (PageKey count = 1; count < 2000; ++count) {
    put(count * kGap, count);
    const PageKey earlier = (count + 1) / 2;
    if (count % 2 == 0) store_.erase({earlier * kGap, earlier * kGap + 1});
    const auto found = store_.find(earlier * kGap);
    ASSERT_EQ(found ? found->stamp.version.count : 0, count % 2 == 0 ? 0 : earlier);
    ASSERT_EQ(store_.find(count * kGap).value().stamp.version.count, count);
  }
}

TEST_F(PageStoreTest, APrefixCountsOnlyWrittenPages) {
  for (const PageKey key : {10, 700, 90000}) put(key, 1);
  EXPECT_EQ(store_.prefix({0, 100000}, 2).range, (Range{0, 90000}));
  EXPECT_EQ(store_.prefix({11, 100000}, 2).range, (Range{11, 100000}));
}

TEST_F(PageStoreTest, APrefixEndsAtTheFirstPageThatItHasNoRoomFor) {
  std::mt19937_64 random(1);
  std::vector<PageKey> keys;
  for (PageKey key = 0; key < 3000; key += key < 1100 ? 1 : 1 + random() % 90) put(keys.emplace_back(key), 1);
  for (int step = 0; step < 5000; ++step) {
    const PageKey first = random() % 3000;
    const Range range{first, first + random() % 1500};
    const auto room = static_cast<uint32_t>(random() % (step % 2 == 0 ? 20 : 700));
    const auto begin = std::ranges::lower_bound(keys, range.first);
    const auto held = static_cast<uint32_t>(std::ranges::lower_bound(keys, range.end) - begin);
    const PageStore::Prefix prefix = store_.prefix(range, room);
    ASSERT_EQ(prefix.pages, std::min(held, room));
    ASSERT_EQ(prefix.range, (Range{first, held > room ? begin[room] : range.end}));
  }
}

TEST_F(PageStoreTest, FreedMemoryGoesBackEvenFromBlocksStillInUse) {
  for (PageKey key = 0; key < 3 * uint64_t{kBlockFrames}; ++key) put(key, 1);
  store_.erase({100, kEverything.end});
  tidy();
  EXPECT_EQ(blocks_.held.size(), 1U);
  EXPECT_EQ(blocks_.discarded_pages, kBlockFrames - 100);
  EXPECT_TRUE(store_.find(99).value().intact());
}

TEST_F(PageStoreTest, OverheadIsUnderOnePercent) {
  constexpr size_t kPages = size_t{40} * kBlockFrames;
  // Or each of the test's blocks would be mapped with a page for malloc's header, which real ones lack.
  mallopt(M_MMAP_THRESHOLD, 2 * kBlockSize);  // NOLINT(concurrency-mt-unsafe)
  const auto heap = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const size_t before = heap();
  for (PageKey key = 0; key < kPages; ++key) put(key, 1);
  if (heap() == before) GTEST_SKIP() << "a sanitizer has replaced the allocator";
  EXPECT_LT(heap() - before, kPages * kPageSize / 100 * 101);
}

}  // namespace
}  // namespace pagepool
