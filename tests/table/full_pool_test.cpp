#include "client/table/private_view.h"
#include "client/table/reading.h"
#include "tests/table/fake_pages.h"

namespace pagepool {
namespace {

constexpr uint64_t kKeys = 400;

/// Its batches are stored, and do not fit in its buckets.
class TableInAFullPool : public testing::Test {
 protected:
  TableInAFullPool() {
    make_tiny_table(start);
    for (uint64_t key = 0; key < kKeys; ++key) keys.push_back({key});
    store(open_in(start).writer(0), std::span(keys).first(100), 1);
    open_in(start).merge();
    store(open_in(start).writer(0), keys, 2);
    start.room = start.pages.size();
    for (uint64_t key = 0; key < kKeys; ++key) expected[key] = key < 100 ? 2 : 1;
  }

  FakeRegion start;
  std::vector<LongKey> keys;
  Counts expected;
};

TEST_F(TableInAFullPool, ItCanBeReadButNotMerged) {
  const HashTable table = open_in(start);
  EXPECT_EQ(status_of([&] { table.merge(); }), Status::no_space);
  EXPECT_EQ(stored_counts_in(table, 3), expected);
  std::vector<uint64_t> counts(2);
  table.look_up_stored(std::span(keys).subspan(99, 2), counts);
  EXPECT_THAT(counts, testing::ElementsAre(2, 1));
}

TEST_F(TableInAFullPool, AReaderTakesOnlySoMuchMemory) {
  const hashing::Reader reader(hashing::private_view_of(hashing::Storage(pages_of(start)), 5));
  EXPECT_EQ(status_of([&] { reader.merge(); }), Status::no_space);
}

TEST_F(TableInAFullPool, RoomComesAtEveryStepOfALookUpAndOthersUseTheLogAgain) {
  for (uint64_t step = 1, steps = 1; steps >= step - 1; ++step) {
    FakeRegion region = start;
    steps = 0;
    const HashTable reader = open_in(region, [&] {
      if (++steps != step) return false;
      region.room = 1000;
      for (uint64_t position = 3; position < 8; ++position)
        store(open_in(region).writer(0), std::vector<LongKey>(300, {kKeys}), position);
      return false;
    });
    std::vector<uint64_t> counts(kKeys);
    reader.look_up_stored(keys, counts);
    for (uint64_t key = 0; key < kKeys; ++key) ASSERT_EQ(counts[key], expected[key]) << "at step " << step;
  }
}

// The other's merge needs no room, so it neither doubles the table nor ends the round.
TEST(PrivateViewOfATable, AMarkThatAnotherRaisesVouchesForNoBucketThatWasCopiedBefore) {
  FakeRegion region;
  make_tiny_table(region);
  const std::vector<LongKey> keys{{1}, {2}, {3}, {4}, {5}, {6}};
  store(open_in(region).writer(0), keys, 1);
  const hashing::Storage view = hashing::private_view_of(hashing::Storage(pages_of(region)), 1000);
  // A split copies buckets so, before they have the batch.
  const hashing::Header header = view.header();
  for (uint64_t column = 0; column < header.buckets.size(); ++column) {
    std::array<std::byte, kPageSize> page{};
    const Request read = view.run(Request::read({}, header.buckets.page(0, column), page));
    ASSERT_TRUE(view.run(Request::write_if({}, read.page, page, read.version)).ok());
  }
  open_in(region).merge();

  std::vector<uint64_t> counts(keys.size());
  hashing::Reader(view).look_up(std::as_bytes(std::span(keys)), std::as_writable_bytes(std::span(counts)), {},
                                /*is_whole=*/false);
  EXPECT_THAT(counts, testing::Each(1));
}

}  // namespace
}  // namespace pagepool
