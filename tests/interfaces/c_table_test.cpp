#include <gmock/gmock.h>

#include <array>
#include <utility>

#include "pagepool/hash_table.h"
#include "tests/support/local_pool.h"

namespace pagepool {
namespace {

TEST(TableFromC, CountsResumesAndIsReadSealed) {
  const LocalPool pool({"--servers", "2", "--memory", "64MiB"});
  const std::string config = pool.config();
  const pagepool_options options{.config = config.c_str()};
  const pagepool_table_shape shape{.key_size = 3, .value_size = 4, .counts = true};
  pagepool_table* table = nullptr;
  EXPECT_EQ(pagepool_table_open("codons", &options, &table), PAGEPOOL_NO_REGION);
  ASSERT_EQ(pagepool_table_create("codons", &shape, &options, &table), PAGEPOOL_OK) << pagepool_last_error();

  std::array<uint32_t, 3> numbers{10, 20, 30};
  for (const uint64_t reached : {0, 9}) {
    pagepool_writer* writer = nullptr;
    uint64_t position = 1;
    ASSERT_EQ(pagepool_writer_open(table, 2, &writer, &position), PAGEPOOL_OK);
    EXPECT_EQ(position, reached);
    EXPECT_EQ(pagepool_writer_add(writer, nullptr, nullptr, 3, 99), PAGEPOOL_INVALID);
    EXPECT_EQ(pagepool_writer_insert(writer, "ATG", numbers.data(), 1, 99), PAGEPOOL_INVALID);
    EXPECT_EQ(
        pagepool_writer_add(writer, "ATGTAAATG", reached == 0 ? nullptr : numbers.data(), 3, reached + 9),
        PAGEPOOL_OK);
    EXPECT_EQ(pagepool_writer_close(writer), PAGEPOOL_OK);
  }

  size_t keys = 0;
  const auto visit = [](void* user, const void* /*keys*/, const void* /*values*/, size_t count) {
    *static_cast<size_t*>(user) += count;
    return true;
  };
  pagepool_writer* named = nullptr;
  pagepool_writer* refused = nullptr;
  uint64_t position = 1;
  ASSERT_EQ(pagepool_writer_open_input(table, 3, "liver", &named, &position), PAGEPOOL_OK);
  EXPECT_EQ(pagepool_writer_open_input(table, 3, "kidney", &refused, &position), PAGEPOOL_EXISTS);
  EXPECT_EQ(pagepool_writer_open_input(table, 3, nullptr, &refused, &position), PAGEPOOL_INVALID);
  EXPECT_EQ(pagepool_writer_add(named, nullptr, nullptr, 0, 1), PAGEPOOL_OK);
  EXPECT_EQ(pagepool_table_seal(table), PAGEPOOL_CONFLICT);
  EXPECT_EQ(pagepool_table_scan(table, 1, 1, visit, &keys), PAGEPOOL_CONFLICT);
  EXPECT_EQ(pagepool_table_scan_stored(table, 1, 1, visit, &keys), PAGEPOOL_OK);
  EXPECT_EQ(std::exchange(keys, 0), 2);
  EXPECT_EQ(pagepool_writer_close(named), PAGEPOOL_OK);

  ASSERT_EQ(pagepool_table_seal(table), PAGEPOOL_OK);
  std::array<bool, 3> found{};
  ASSERT_EQ(pagepool_table_look_up(table, "TAACCCATG", 3, numbers.data(), found.data()), PAGEPOOL_OK);
  EXPECT_THAT(numbers, testing::ElementsAre(21, 0, 42));
  EXPECT_THAT(found, testing::ElementsAre(true, false, true));
  EXPECT_EQ(pagepool_table_scan(table, 1, 1, visit, &keys), PAGEPOOL_OK);
  EXPECT_EQ(keys, 2);
  EXPECT_EQ(pagepool_table_drop(table), PAGEPOOL_OK);
  pagepool_table_close(table);
}

}  // namespace
}  // namespace pagepool
