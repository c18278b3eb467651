#include "client_core/cache/page_cache.h"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include <numeric>
#include <thread>

namespace pagepool {
namespace {

using Page = std::array<std::byte, kPageSize>;

class PageCache : public testing::Test {
 protected:
  static constexpr size_t kSets = 2;
  static constexpr size_t kPlaces = kSets * PageCacheLayout::kWays;

  static Page page_for(PageKey key) {
    Page page;
    for (size_t at = 0; at < page.size(); ++at) page[at] = static_cast<std::byte>(key * 31 + at * 7);
    return page;
  }

  void put(PageKey key) { writer.put(key, page_of(key) + 100, page_for(key)); }

  [[nodiscard]] bool holds(PageKey key) const {
    Page page;
    return reader.read(key, 0, page) == page_of(key) + 100 && page == page_for(key);
  }

  struct alignas(kPageSize) Memory : std::array<std::byte, kSets * PageCacheLayout::kLeastBytes> {};
  std::unique_ptr<Memory> memory = std::make_unique<Memory>();
  PageCacheWriter writer{*memory};
  PageCacheReader reader{*memory};
};

TEST_F(PageCache, ADroppedRegionsMemoryIsReleasedOnceNoReaderCanFindIt) {
  size_t released = 0;
  writer = PageCacheWriter(*memory, [&](MutableBytes part) {
    std::ranges::fill(part, std::byte{});
    released += part.size();
  });
  for (const uint64_t page : {0, 1, 2}) {
    put(page_key(1, page));
    put(page_key(2, page));
  }
  for (Instant now{}; writer.pages() > 3;) now = writer.keep_only({2}, now);
  EXPECT_EQ(released, 3 * kPageSize);
  for (const uint64_t page : {0, 1, 2}) {
    EXPECT_FALSE(reader.read(page_key(1, page), 0, {}));
    EXPECT_TRUE(holds(page_key(2, page)));
  }
}

TEST_F(PageCache, ASweepPassesOverWhatWasNeverUsed) {
  struct alignas(kPageSize) Large : std::array<std::byte, 1024 * PageCacheLayout::kLeastBytes> {};
  const auto large = std::make_unique<Large>();
  PageCacheWriter sparse(*large);
  sparse.put(page_key(1, 0), 1, {});
  std::ignore = sparse.keep_only({}, Instant{});
  EXPECT_EQ(sparse.pages(), 0);
}

TEST_F(PageCache, ALargeOneGivesBackPagesAndLabelsWithinSeconds) {
  const size_t size = size_t{16} << 30U;
  void* start =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  ASSERT_NE(start, MAP_FAILED);
  madvise(start, size, MADV_NOHUGEPAGE);
  size_t released = 0;
  PageCacheWriter large({static_cast<std::byte*>(start), size},
                        [&](MutableBytes part) { released += part.size(); });
  // A page in each stretch of a 128th of it.
  for (uint64_t page = 0; page < 128; ++page) large.put(page_key(1, 64 * page), 1, {});
  Instant now{};
  while (large.pages() > 0) now = large.keep_only({}, now);
  EXPECT_LT(128 * now.time_since_epoch(), 6s);
  EXPECT_EQ(released, 128 * (kPageSize + 64 * sizeof(PageCacheLayout::Set)));
  munmap(start, size);
}

TEST_F(PageCache, GivesAnyRangeOfAPageAndTouchesNothingBeyondIt) {
  const PageKey key = page_key(1, 5);
  put(key);
  const Page page = page_for(key);
  for (const size_t offset : {0, 1, 7, 8, 13, 4070}) {
    for (size_t length = 1; length <= 26; ++length) {
      std::vector<std::byte> range(length);
      ASSERT_EQ(reader.read(key, offset, range), 105);
      EXPECT_THAT(range, testing::ElementsAreArray(&page[offset], length)) << offset << "+" << length;
    }
  }
}

TEST_F(PageCache, NoFlippedBitIsServedAndTheNextPutMendsIt) {
  const PageKey key = page_key(1, 5);
  const Page page = page_for(key);
  for (size_t at = 0; at < memory->size(); ++at) {
    put(key);
    ASSERT_TRUE(holds(key)) << at;
    (*memory)[at] ^= std::byte{1} << (at % 8);
    std::array<std::byte, 1> byte{};
    const size_t offset = at % kPageSize;
    if (const auto version = reader.read(key, offset, byte)) {
      ASSERT_EQ(version, 105) << at;
      ASSERT_EQ(byte[0], page[offset]) << at;
    }
    ASSERT_FALSE(reader.read(key ^ 1U, offset, byte)) << at;
  }
}

TEST_F(PageCache, ARegionThatFitsStaysWholeUntilLaterPagesPushOutTheOldest) {
  for (uint64_t page = 0; page < kPlaces; ++page) put(page_key(1, page));
  put(page_key(1, 3));
  for (uint64_t page = 0; page < kPlaces; ++page) EXPECT_TRUE(holds(page_key(1, page))) << page;
  EXPECT_FALSE(holds(page_key(2, 0)));

  for (uint64_t page = 0; page < kSets; ++page) put(page_key(2, page));
  for (uint64_t page = 0; page < kPlaces; ++page) EXPECT_EQ(holds(page_key(1, page)), page >= kSets) << page;
}

TEST(PageCacheStrides, PagesAtAnyStrideAreKeptWhileThereIsRoom) {
  constexpr size_t kSets = 1024;
  constexpr uint64_t kPages = kSets * PageCacheLayout::kWays / 8;
  std::vector<PageCacheLayout::Set> memory(kSets * PageCacheLayout::kLeastBytes /
                                           sizeof(PageCacheLayout::Set));
  PageCacheWriter writer(std::as_writable_bytes(std::span(memory)));
  const PageCacheReader reader(std::as_bytes(std::span(memory)));
  // The cache is empty for the first few, and then full of older pages.
  uint32_t region = 0;
  for (const uint64_t stride : {1, 16, 127, 128, 129, 512, 1024, 3072, 4096, 1 << 18, 1 << 20, 128, 1024}) {
    ++region;
    for (uint64_t page = 0; page < kPages; ++page) writer.put(page_key(region, page * stride), 1, {});
    uint64_t kept = 0;
    for (uint64_t page = 0; page < kPages; ++page)
      kept += reader.read(page_key(region, page * stride), 0, {}).value_or(0);
    EXPECT_GE(kept, kPages * 98 / 100) << "stride " << stride;
  }
}

TEST_F(PageCache, AReaderNeverGetsPartsOfTwoPages) {
  constexpr uint64_t kPages = 3 * kPlaces;
  std::vector<Page> pages;
  for (uint64_t page = 0; page < kPages; ++page) pages.push_back(page_for(page_key(1, page)));
  const std::jthread churn([&](const std::stop_token& stop) {
    for (uint64_t turn = 0; !stop.stop_requested(); ++turn)
      writer.put(page_key(1, turn % kPages), turn % kPages, pages[turn % kPages]);
  });
  Page copy;
  for (uint64_t turn = 0, hits = 0; hits < 20'000; ++turn) {
    const uint64_t page = turn % kPages;
    const std::optional<uint64_t> version = reader.read(page_key(1, page), 0, copy);
    if (!version) continue;
    ASSERT_TRUE(version == page && copy == pages[page]) << "page " << page;
    ++hits;
  }
}

}  // namespace
}  // namespace pagepool
