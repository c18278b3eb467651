// Batches that are reserved and not stored must not make the log grow.
#include "tests/table/fake_pages.h"

namespace pagepool {
namespace {

struct TableLog : testing::Test {
  hashing::Header header() { return hashing::Storage(pages_of(region)).header(); }

  /// Its batch has about 200 pages.
  HashTable::Writer writer_with_batch(uint32_t number) {
    requests_left = -1;
    HashTable::Writer writer = table.writer(number);
    writer.add(std::vector<uint64_t>(100'000), 1);
    return writer;
  }

  void fail_in_flush(HashTable::Writer& writer) {
    requests_left = 100;
    EXPECT_EQ(status_of([&] { writer.flush(); }), Status::no_space);
  }

  FakeRegion region;
  int64_t requests_left = -1;
  FakePages::Hook count_down = [this] {
    if (requests_left-- == 0) throw Error(Status::no_space, "full");
    return false;
  };
  HashTable table = HashTable::create(pages_of(region, count_down), kInput, {.writers = 48});
};

TEST_F(TableLog, AFlushThatIsTriedAgainKeepsItsPlace) {
  HashTable::Writer writer = writer_with_batch(0);
  for (int tries = 0; tries < 10; ++tries) fail_in_flush(writer);
  writer.flush();
  EXPECT_EQ(header().reserved_pages, header().stored_pages);
  EXPECT_EQ(stored_counts_in(table), (Counts{{0, 100'000}}));
}

TEST_F(TableLog, DoesNotGrowToHoldABatchOfEveryWriter) {
  std::deque<HashTable::Writer> writers;
  for (uint32_t number = 0; number < 48; ++number)
    fail_in_flush(writers.emplace_back(writer_with_batch(number)));
  writers.front().flush();
  writers.back().flush();
  EXPECT_LE(header().log.size(), 2 * header().least_merged);
  EXPECT_EQ(stored_counts_in(table), (Counts{{0, 200'000}}));
}

}  // namespace
}  // namespace pagepool
