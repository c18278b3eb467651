#include "client/bulk/scans.h"

#include "tests/client/connected.h"

namespace pagepool {
namespace {

using Scans = Connected;

TEST_F(Scans, FindExactlyTheWrittenPagesInOrder) {
  const Bulk bulk{client, client.create_region("wide", 70'001)};
  EXPECT_EQ(client.count_written(bulk.region), 0U);
  std::vector<uint64_t> written;
  std::vector<Request> writes;
  for (uint64_t page = 0; page < bulk.region.pages; page += page < 3000 ? 2 : 1000) {
    written.push_back(page);
    writes.push_back(Request::write(bulk.region, page, buffer));
  }
  ASSERT_TRUE(client.run(writes));
  ASSERT_TRUE(client.write(bulk.region, 70'000, buffer).ok());

  std::vector<uint64_t> found;
  for_each_written(bulk, bulk.all(), [&](Range stretch) {
    for (uint64_t page = stretch.first; page < stretch.end; ++page) found.push_back(page);
  });
  EXPECT_EQ(found, written);
  EXPECT_EQ(client.count_written(bulk.region), written.size());
  EXPECT_EQ(sum_pages(bulk, bulk.all()).versions, written.size() + 1);
  EXPECT_EQ(sum_pages(bulk, {1, 6}).written, 2U);
}

TEST_F(Scans, PagesTooScatteredForOneLookAheadAreAllFound) {
  const LocalPool vast({"--servers", "2", "--memory", "64MiB", "--directories", "1", "--overcommit"});
  Client other({.config = vast.config(), .timeout = 30s});
  const Bulk bulk{other, other.create_region("vast", 100'000'000)};
  std::vector<uint64_t> written;
  for (uint64_t page = 300'000; page < 312'000; page += 2) written.push_back(page);
  written.insert(written.end(), {600'000, 99'999'999});
  std::vector<Request> writes;
  writes.reserve(written.size());
  for (const uint64_t page : written) writes.push_back(Request::write(bulk.region, page, buffer));
  ASSERT_TRUE(other.run(writes));

  std::vector<uint64_t> found;
  for_each_written(bulk, bulk.all(), [&](Range stretch) { found.push_back(stretch.first); });
  EXPECT_EQ(found, written);
}

TEST_F(Scans, ADroppedRegionIsNotTakenForAnEmptyOne) {
  client.drop_region(region.name);
  EXPECT_EQ(thrown_by([&] { return client.count_written(region); }), Status::no_region);
}

}  // namespace
}  // namespace pagepool
