#include "pagepool/pagepool.hpp"
#include "tests/operations/busy_pool.h"

namespace pagepool {
namespace {

constexpr std::string_view kMark = "SAMPLE-4711";

bool is_in_memory(const LocalPool& pool) {
  for (const char* server : {"s0", "s1"}) {
    for (const auto& file : std::filesystem::directory_iterator(pool.memory_of(server))) {
      if (file.path().filename().string().starts_with("shard-") &&
          file_contents(file).find(kMark) != std::string::npos)
        return true;
    }
  }
  return false;
}

class DroppedRegion : public testing::TestWithParam<const char*> {};

INSTANTIATE_TEST_SUITE_P(ResidentPercent, DroppedRegion, testing::Values("0", "100"));

TEST_P(DroppedRegion, LeavesNoneOfItsBytesInTheServersMemory) {
  const LocalPool pool({"--servers", "2", "--shards", "1", "--memory", "32MiB", "--directories", "1", "--set",
                        std::string("resident_percent=") + GetParam()});
  Client client({.config = pool.config(), .timeout = 60s});
  const Region kept = client.create_region("kept", 64);
  const Region dropped = client.create_region("dropped", 1500);
  std::string page;
  while (page.size() < kPageSize) page += kMark;
  page.resize(kPageSize);
  const std::string other(kPageSize, 'k');
  const Bytes marked = std::as_bytes(std::span(page));
  for (uint64_t number = 0; number < dropped.pages; ++number) {
    // The first block is shared with a region that stays, and the others are freed whole.
    if (number < kept.pages) {
      ASSERT_EQ(client.write(kept, number, std::as_bytes(std::span(other)).first<kPageSize>()).status,
                Status::ok);
    }
    ASSERT_EQ(client.write(dropped, number, marked.first<kPageSize>()).status, Status::ok);
  }
  ASSERT_EQ(client.write_range(dropped, 7, 0, marked.first(512)).status, Status::ok);
  ASSERT_TRUE(is_in_memory(pool));

  client.drop_region("dropped");
  EXPECT_TRUE(eventually([&] { return !is_in_memory(pool); }));
  pool.json({"get", "kept", pool.dir() / "kept"});
  EXPECT_TRUE(file_contents(pool.dir() / "kept") == std::string(kept.pages * kPageSize, 'k'));
}

}  // namespace
}  // namespace pagepool
