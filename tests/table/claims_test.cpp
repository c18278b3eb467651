#include "tests/table/fake_pages.h"

namespace pagepool {
namespace {

TEST(TableClaims, OfManyTasksOneTakesAShareAndAnotherTakesItOverIfThatDies) {
  FakeRegion region;
  make_tiny_table(region);
  store(open_in(region).writer(0), std::vector<LongKey>{{7}}, 1);
  const hashing::Header header = hashing::Storage(pages_of(region)).header();
  int working = 0;
  for (int task = 0; task < 50; ++task) {
    const auto pages = std::make_shared<CountedPages>(region);
    pages->allowance = 7;
    EXPECT_THROW(HashTable::open(pages, kInput).merge(), CountedPages::Stopped);
    working += pages->accesses.contains(header.log.page(0)) ? 1 : 0;
  }
  EXPECT_EQ(working, 1);
  EXPECT_EQ(stored_counts_in(open_in(region)), (Counts{{7, 1}}));
}

}  // namespace
}  // namespace pagepool
