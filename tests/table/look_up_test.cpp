// A look-up goes by what its handle remembers, in one round trip, and is never wrong for that.
#include <mutex>
#include <thread>

#include "client/table/bucket.h"
#include "tests/table/fake_pages.h"

namespace pagepool {
namespace {

using Keys = std::vector<LongKey>;
using Numbers = std::vector<uint64_t>;

/// Notes the pages of each round trip.
struct WatchedPages final : PageArray {
  explicit WatchedPages(FakeRegion& region) : real(pages_of(region)) {}

  void run(std::span<Request> batch) override {
    const std::lock_guard held(mutex);
    Numbers& pages = trips.emplace_back();
    for (const Request& request : batch) pages.push_back(request.page);
    real->run(batch);
  }
  void grow(uint64_t pages) override {
    const std::lock_guard held(mutex);
    real->grow(pages);
  }
  void seal() override { real->seal(); }

  std::shared_ptr<PageArray> real;
  std::mutex mutex;
  std::vector<Numbers> trips;
};

struct TableLookUp : testing::Test {
  static HashTable table_in(FakeRegion& region, const std::shared_ptr<PageArray>& pages) {
    make_tiny_table(region);
    return HashTable::open(pages, kInput);
  }

  hashing::SeenHeader header() { return hashing::Storage(pages_of(region)).header(); }

  /// The first so many of the table's first or second partition. A bucket holds 75.
  Keys keys_of(uint64_t partition, size_t count) {
    const hashing::BucketFormat<> format(header().shape());
    Keys keys;
    for (LongKey key{}; keys.size() < count; ++key[0]) {
      if (hashing::scale(format.hash(std::as_bytes(std::span(key)).data()), 2) == partition)
        keys.push_back(key);
    }
    return keys;
  }

  /// One at a time, as a walk does.
  Numbers counts_of(const Keys& keys, decltype(&HashTable::look_up) look_up = &HashTable::look_up) {
    Numbers counts(keys.size(), 99);
    for (size_t i = 0; i < keys.size(); ++i)
      (reader.*look_up)(std::span(&keys[i], 1), std::span(&counts[i], 1), {});
    return counts;
  }
  Numbers stored_counts_of(const Keys& keys) { return counts_of(keys, &HashTable::look_up_stored); }

  void add(const Keys& keys) {
    writer.add(keys, writer.position() + 1);
    writer.flush();
  }
  /// As another task's look-up does.
  void merge(uint64_t partition) {
    Numbers count(1);
    open_in(region).look_up_stored(keys_of(partition, 1), count);
  }
  /// Leaves the first partition in one bucket, and the second too large for one.
  void fill_unevenly() {
    add(first);
    writer.add(second, 2);
    writer.finish();
  }

  FakeRegion region;
  std::shared_ptr<WatchedPages> watched = std::make_shared<WatchedPages>(region);
  HashTable reader = table_in(region, watched);
  HashTable::Writer writer = open_in(region).writer(0);
  const Keys first = keys_of(0, 40);
  const Keys second = keys_of(1, 100);
};

TEST_F(TableLookUp, InAWholeTableTakesOneTripToTheKeysOwnPage) {
  fill_unevenly();
  stored_counts_of({first[0]});
  counts_of({first[0]});
  const Keys asked = keys_of(0, 50);
  watched->trips.clear();
  Numbers expected(first.size(), 1);
  expected.resize(asked.size());
  EXPECT_EQ(counts_of(asked), expected);
  EXPECT_EQ(watched->trips, std::vector(asked.size(), Numbers{header().buckets.page(0, 0)}));
}

TEST_F(TableLookUp, InATableThatIsFillingTakesOneTripWithTheHeader) {
  add(first);
  stored_counts_of({first[0]});
  watched->trips.clear();
  EXPECT_EQ(stored_counts_of(first), Numbers(first.size(), 1));
  EXPECT_EQ(watched->trips, std::vector(first.size(), Numbers{header().buckets.page(0, 0), 0}));
}

TEST_F(TableLookUp, OfManyKeysReadsOnlyBucketsOnceAllOfAWholeTableIsMerged) {
  fill_unevenly();
  Keys all;
  for (size_t i = 0; i < first.size(); ++i) all.insert(all.end(), {first[i], second[i]});
  Numbers counts(all.size());
  reader.look_up(all, counts);
  watched->trips.clear();
  reader.look_up(all, counts);
  EXPECT_EQ(counts, Numbers(all.size(), 1));
  EXPECT_THAT(watched->trips, testing::Each(testing::Each(testing::Ge(header().buckets.starts[0]))));
}

TEST_F(TableLookUp, GivesEachOfAFewKeysItsOwnValueAndFlag) {
  add(first);
  add({first[1], second[0], second[0], second[0]});
  const Keys asked{first[0], first[1], second[0], second[1], first[1]};
  for (int tries = 0; tries < 2; ++tries) {
    watched->trips.clear();
    Numbers counts(asked.size(), 99);
    std::array found{false, false, false, true, false};
    reader.look_up_stored(asked, counts, found);
    EXPECT_EQ(counts, (Numbers{1, 2, 3, 0, 2}));
    EXPECT_EQ(found, (std::array{true, true, true, false, true}));
  }
  EXPECT_EQ(watched->trips.size(), 1);
}

TEST_F(TableLookUp, SeesEachBatchThatWasStoredSinceTheLastEvenIfTheTableIsNowWhole) {
  const Keys both{first[0], second[0]};
  for (uint64_t count = 1; count <= 4; ++count) {
    add(both);
    EXPECT_EQ(stored_counts_of(both), Numbers(2, count));
  }
  writer.add(both, 5);
  writer.finish();
  EXPECT_EQ(counts_of(both), Numbers(2, 5));
}

TEST_F(TableLookUp, MergesAPartitionThatItHasNotSeenMerged) {
  fill_unevenly();
  counts_of({first[0]});
  EXPECT_EQ(counts_of(second), Numbers(second.size(), 1));
}

TEST_F(TableLookUp, FindsKeysThatAnotherTaskHasMovedSinceTheLast) {
  fill_unevenly();
  counts_of({first[0]});
  for (const uint64_t partition : {1, 0}) merge(partition);
  ASSERT_EQ(header().depth(), 1);
  EXPECT_EQ(counts_of(first), Numbers(first.size(), 1));
}

TEST_F(TableLookUp, ReadsNoChildThatIsNotYetInUse) {
  fill_unevenly();
  merge(0);
  counts_of({second[0]});
  ASSERT_EQ(header().depth(), 1);
  EXPECT_EQ(counts_of(first), Numbers(first.size(), 1));
}

TEST_F(TableLookUp, IsRightWhereverAnotherTaskDoublesAndMergesTheWholeTable) {
  fill_unevenly();
  const FakeRegion start = region;
  for (uint64_t step = 1, steps = 1; step <= steps; ++step) {
    region = start;
    steps = 0;
    reader = open_in(region, [&] {
      if (++steps == step) counts_in(open_in(region));
      return false;
    });
    EXPECT_EQ(counts_of(first), Numbers(first.size(), 1)) << "at step " << step;
    EXPECT_EQ(counts_of(second), Numbers(second.size(), 1)) << "at step " << step;
  }
}

TEST_F(TableLookUp, ThreadsShareAHandle) {
  fill_unevenly();
  std::vector<std::jthread> threads;
  for (const Keys* keys : {&first, &second, &first, &second})
    threads.emplace_back([this, keys] { EXPECT_EQ(counts_of(*keys), Numbers(keys->size(), 1)); });
}

}  // namespace
}  // namespace pagepool
