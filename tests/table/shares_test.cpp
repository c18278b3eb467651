#include <set>

#include "tests/table/fake_pages.h"

namespace pagepool {
namespace {

constexpr uint32_t kParts = 37;

/// The share of each key, by its first word.
Counts shares_in(const HashTable& table) {
  Counts shares;
  for (uint32_t part = 1; part <= kParts; ++part) {
    const auto note = [&](const HashTable::Entries& entries) {
      for (const LongKey& key : std::span(static_cast<const LongKey*>(entries.keys), entries.size))
        EXPECT_TRUE(shares.emplace(key[0], part).second);
    };
    table.scan_stored(note, part, kParts);
  }
  return shares;
}

void add_keys(FakeRegion& region, uint64_t first, uint64_t end) {
  std::vector<LongKey> keys;
  for (uint64_t key = first; key < end; ++key) keys.push_back({key});
  store(open_in(region).writer(0), keys, end);
}

TEST(TableShares, ManyAreEvenAndKeepTheirKeysAsTheTableGrows) {
  FakeRegion region;
  make_tiny_table(region);
  add_keys(region, 0, 100);
  const Counts early = shares_in(open_in(region));
  add_keys(region, 100, 200 * kParts);
  const Counts late = shares_in(open_in(region));
  EXPECT_EQ(early.size(), 100);
  EXPECT_EQ(late.size(), 200 * kParts);
  EXPECT_TRUE(std::ranges::includes(late, early));
  for (uint32_t part = 1; part <= kParts; ++part)
    EXPECT_NEAR(static_cast<double>(open_in(region).count_keys_stored(part, kParts)), 200, 60);
}

TEST(TableShares, ThoseOfAnEarlierReleaseStayWholeColumns) {
  FakeRegion region;
  make_tiny_table(region);
  const hashing::Storage storage(pages_of(region));
  hashing::SeenHeader header = storage.header();
  header.magic = hashing::Header::kSecondMagic;
  storage.replace(header);
  add_keys(region, 0, 1000);
  std::set<uint64_t> used;
  for (const auto& [key, part] : shares_in(open_in(region))) used.insert(part);
  EXPECT_THAT(used, testing::ElementsAre(19, 37));
}

}  // namespace
}  // namespace pagepool
