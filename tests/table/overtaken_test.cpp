// Single steps of a merge, which another task overtakes before each of their requests.
#include "client/table/bucket.h"
#include "client/table/log.h"
#include "client/table/splitting.h"
#include "tests/table/fake_pages.h"

namespace pagepool::hashing {
namespace {

void store_batch(HashTable::Writer& writer, uint64_t size) {
  std::vector<LongKey> keys(size);
  for (uint64_t key = 0; key < size; ++key) keys[key][0] = key;
  writer.add(keys, writer.position() + 1);
  writer.flush();
}

TEST(OvertakenMerge, SplitsAParentThatIsWrittenMeanwhile) {
  for (uint64_t step = 1, steps = 1; step <= steps; ++step) {
    FakeRegion region;
    make_tiny_table(region);
    const Storage others(pages_of(region));
    others.try_to_double(others.header(), &Header::buckets);
    const Header header = others.header();
    FakeRegion::Page& parent = region.pages.at(header.buckets.page(0, 0));
    steps = 0;
    const Storage slow(pages_of(region, [&] {
      if (++steps == step) ++parent.version;  // As by a merge that began before the table doubled.
      return false;
    }));
    split(slow, header, {0, header.partitions}, 0);
    Bucket bucket;
    std::ranges::copy(parent.bytes, bucket.page().begin());
    EXPECT_EQ(bucket.depth, 1) << "at step " << step;
  }
}

// The caller allocates by these sizes before it next checks the round.
TEST(OvertakenMerge, TakesNoSliceFromALaterRound) {
  const auto places_of = [](const std::vector<Slice>& slices) {
    std::map<uint64_t, uint64_t> places;
    for (const Slice& slice : slices) places[slice.offset] = slice.size;
    return places;
  };
  for (uint64_t step = 1, steps = 1; step <= steps; ++step) {
    FakeRegion region;
    make_tiny_table(region);
    const Storage others(pages_of(region));
    const HashTable table = open_in(region);
    HashTable::Writer writer = table.writer(0);
    store_batch(writer, 10);
    const Header header = others.header();
    const auto expected = places_of(find_slices(others, header, {0, header.partitions}, 0).value());
    steps = 0;
    const Storage slow(pages_of(region, [&] {
      if (++steps != step) return false;
      while (others.header().round == header.round) store_batch(writer, 20);
      return false;
    }));
    const auto found = find_slices(slow, header, {0, header.partitions}, 0);
    EXPECT_TRUE(!found || places_of(*found) == expected) << "at step " << step;
  }
}

}  // namespace
}  // namespace pagepool::hashing
