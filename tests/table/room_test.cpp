// A table takes at most nine times the bytes of its keys and values.
#include <numeric>

#include "client/table/bucket.h"
#include "tests/table/fake_pages.h"

namespace pagepool {
namespace {

HashTable table_in(FakeRegion& region, hashing::Header header) {
  header.set_input(kInput, 1);
  region.room = 1 << 18;
  region.pages.resize(header.end);
  hashing::Storage(pages_of(region)).replace({header});
  return open_in(region);
}

/// Fills the table, and checks that it has every key.
double times_its_data(const hashing::Header& header, const std::vector<uint64_t>& keys) {
  constexpr size_t kStep = 10'000;
  FakeRegion region;
  const HashTable table = table_in(region, header);
  HashTable::Writer writer = table.writer(0);
  for (size_t done = 0; done < keys.size(); done += kStep) {
    const auto some = std::span(keys).subspan(done, std::min(kStep, keys.size() - done));
    writer.insert(some, std::vector<LongKey>(some.size(), {7}), done + kStep);
  }
  writer.finish();
  std::vector<LongKey> values(keys.size());
  table.look_up(keys, values);
  EXPECT_EQ(std::ranges::count(values, LongKey{7}), std::ssize(keys));
  return static_cast<double>(region.pages.size() * kPageSize) / static_cast<double>(keys.size() * 40);
}

std::vector<uint64_t> consecutive(size_t count) {
  std::vector<uint64_t> keys(count);
  std::iota(keys.begin(), keys.end(), 0);
  return keys;
}

TEST(TableRoom, HoldsForWholeGroupsOfNeighboursWithLargeValues) {
  const TableShape shape{.value_size = 32, .counts = false, .writers = 4096, .neighbour_bits = 4};
  EXPECT_LE(times_its_data(hashing::Header::plan(shape), consecutive(200'000)), 9);
}

TEST(TableRoom, HoldsForOneShareOfAnotherTable) {
  const hashing::BucketFormat<8> other(hashing::Header::plan({.writers = 1}, "counts").shape());
  std::vector<uint64_t> share = consecutive(1'600'000);
  std::erase_if(share, [&](uint64_t key) {
    return hashing::scale(other.hash(reinterpret_cast<const std::byte*>(&key)), 32) != 0;
  });
  EXPECT_LE(times_its_data(
                hashing::Header::plan({.value_size = 32, .counts = false, .writers = 4096}, "mine"), share),
            9);
}

TEST(TableRoom, TheLogGetsOnlyWhatTheBucketsLeaveInEveryShape) {
  for (uint32_t bytes = 1; bytes <= 64; ++bytes) {
    for (uint32_t bits = 0; bits <= 4; ++bits) {
      hashing::Header header = hashing::Header::plan({.key_size = (bytes + 1) / 2,
                                                      .value_size = bytes / 2,
                                                      .counts = false,
                                                      .writers = 4096,
                                                      .neighbour_bits = bits});
      header.buckets.doublings = 16;
      const auto buckets = static_cast<double>(header.buckets.size());
      const auto log = static_cast<double>(2 * header.pages_in_round());
      EXPECT_LE(hashing::BucketFormat(header.shape()).worst_room() * (1 + log / buckets), 9)
          << bytes << " bytes and " << bits << " bits";
    }
  }
}

}  // namespace
}  // namespace pagepool
