#include <gmock/gmock.h>

#include <array>
#include <cmath>
#include <utility>

#include "pagepool/hash_table.h"
#include "pagepool/pagepool.hpp"
#include "tests/support/local_pool.h"

namespace pagepool {
namespace {

TEST(TableFromC, UsesTheProgramsClient) {
  const LocalPool pool({"--servers", "2", "--memory", "64MiB"});
  const std::string config = pool.config();
  const pagepool_options options{.config = config.c_str()};
  pagepool_client* client = nullptr;
  ASSERT_EQ(pagepool_connect(&options, &client), PAGEPOOL_OK);
  const pagepool_table_shape shape{.key_size = 3, .value_size = 4, .counts = true, .writers = 1};
  const pagepool_field field{"most", PAGEPOOL_U32, PAGEPOOL_RULE_MAX, 1};
  std::array<pagepool_table*, 4> tables{};
  auto& [counts, records, named, any] = tables;
  EXPECT_EQ(pagepool_create_table(nullptr, "counts", "liver", &shape, nullptr, 0, &counts), PAGEPOOL_INVALID);
  ASSERT_EQ(pagepool_create_table(client, "counts", "liver", &shape, nullptr, 0, &counts), PAGEPOOL_OK);
  ASSERT_EQ(pagepool_create_table(client, "records", "liver", &shape, &field, 1, &records), PAGEPOOL_OK);
  EXPECT_EQ(pagepool_open_table(client, "counts", "kidney", &named), PAGEPOOL_EXISTS);
  ASSERT_EQ(pagepool_open_table(client, "counts", "liver", &named), PAGEPOOL_OK);
  ASSERT_EQ(pagepool_open_any_table(client, "records", &any), PAGEPOOL_OK);
  pagepool_field found{};
  ASSERT_EQ(pagepool_table_get_field(any, 0, &found), PAGEPOOL_OK);
  EXPECT_STREQ(found.name, "most");

  pagepool_writer* writer = nullptr;
  ASSERT_EQ(pagepool_writer_take(counts, 0, &writer), PAGEPOOL_OK);
  EXPECT_EQ(pagepool_writer_add(writer, "ATGATG", nullptr, 2, 1), PAGEPOOL_OK);
  EXPECT_EQ(pagepool_writer_close(writer), PAGEPOOL_OK);
  uint32_t count = 0;
  EXPECT_EQ(pagepool_table_look_up_stored(named, "ATG", 1, &count, nullptr), PAGEPOOL_OK);
  EXPECT_EQ(count, 2);
  uint64_t id = 0;
  ASSERT_EQ(pagepool_client_id(client, &id), PAGEPOOL_OK);
  EXPECT_EQ(Client({.config = config}).id(), id + 1);
  for (pagepool_table* table : tables) pagepool_table_close(table);
  pagepool_close(client);
}

TEST(TableFromC, CountsResumesAndIsReadSealed) {
  const LocalPool pool({"--servers", "2", "--memory", "64MiB"});
  const std::string config = pool.config();
  const pagepool_options options{.config = config.c_str()};
  const pagepool_table_shape shape{.key_size = 3, .value_size = 4, .counts = true, .writers = 2};
  pagepool_table* table = nullptr;
  EXPECT_EQ(pagepool_table_open_for("codons", "liver", &options, &table), PAGEPOOL_NO_REGION);
  ASSERT_EQ(pagepool_table_create_for("codons", "liver", &shape, &options, &table), PAGEPOOL_OK)
      << pagepool_last_error();

  std::array<uint32_t, 3> numbers{10, 20, 30};
  for (const uint64_t reached : {0, 9}) {
    pagepool_writer* writer = nullptr;
    uint64_t position = 1;
    ASSERT_EQ(pagepool_writer_take(table, 1, &writer), PAGEPOOL_OK);
    ASSERT_EQ(pagepool_writer_get_position(writer, &position), PAGEPOOL_OK);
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
  pagepool_table* other = nullptr;
  EXPECT_EQ(pagepool_table_create_for("codons", "kidney", &shape, &options, &other), PAGEPOOL_EXISTS);
  EXPECT_EQ(pagepool_table_open_for("codons", "kidney", &options, &other), PAGEPOOL_EXISTS);
  EXPECT_EQ(pagepool_table_open_for("codons", nullptr, &options, &other), PAGEPOOL_INVALID);
  ASSERT_EQ(pagepool_table_open_any("codons", &options, &other), PAGEPOOL_OK);
  const char* input = nullptr;
  ASSERT_EQ(pagepool_table_get_input(other, &input), PAGEPOOL_OK);
  EXPECT_STREQ(input, "liver");
  pagepool_table_close(other);

  for (const uint32_t number : {0, 1}) {
    EXPECT_EQ(pagepool_table_seal(table), PAGEPOOL_CONFLICT);
    EXPECT_EQ(pagepool_table_scan(table, 1, 1, visit, &keys), PAGEPOOL_CONFLICT);
    EXPECT_EQ(pagepool_table_look_up(table, "TAA", 1, numbers.data(), nullptr), PAGEPOOL_CONFLICT);
    EXPECT_EQ(pagepool_table_look_up_stored(table, "TAA", 1, numbers.data(), nullptr), PAGEPOOL_OK);
    EXPECT_EQ(numbers[0], 21);
    EXPECT_EQ(pagepool_table_scan_stored(table, 1, 1, visit, &keys), PAGEPOOL_OK);
    EXPECT_EQ(std::exchange(keys, 0), 2);
    pagepool_writer* writer = nullptr;
    uint64_t position = 0;
    ASSERT_EQ(pagepool_writer_take(table, number, &writer), PAGEPOOL_OK);
    ASSERT_EQ(pagepool_writer_get_position(writer, &position), PAGEPOOL_OK);
    for (const bool expected : {false, true}) {
      bool is_finished = !expected;
      EXPECT_EQ(pagepool_writer_is_finished(writer, &is_finished), PAGEPOOL_OK);
      EXPECT_EQ(is_finished, expected);
      EXPECT_EQ(pagepool_writer_finish(writer), PAGEPOOL_OK);
    }
    EXPECT_EQ(pagepool_writer_close(writer), PAGEPOOL_OK);
  }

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

TEST(TableFromC, AWriterThatIsTakenAgainCannotSkipWhatWasGathered) {
  const LocalPool pool({"--servers", "2", "--memory", "64MiB"});
  const std::string config = pool.config();
  const pagepool_options options{.config = config.c_str()};
  const pagepool_table_shape shape{.key_size = 3, .value_size = 4, .counts = true, .writers = 1};
  pagepool_table* table = nullptr;
  ASSERT_EQ(pagepool_table_create_for("codons", "liver", &shape, &options, &table), PAGEPOOL_OK);
  pagepool_writer* earlier = nullptr;
  ASSERT_EQ(pagepool_writer_take(table, 0, &earlier), PAGEPOOL_OK);
  EXPECT_EQ(pagepool_writer_add(earlier, "ATG", nullptr, 1, 1), PAGEPOOL_OK);

  pagepool_writer* later = nullptr;
  ASSERT_EQ(pagepool_writer_take(table, 0, &later), PAGEPOOL_OK);
  EXPECT_EQ(pagepool_writer_get_position(later, nullptr), PAGEPOOL_INVALID);
  EXPECT_EQ(pagepool_writer_add(later, "TAA", nullptr, 1, 2), PAGEPOOL_INVALID);
  EXPECT_EQ(pagepool_writer_finish(later), PAGEPOOL_INVALID);
  uint64_t position = 1;
  ASSERT_EQ(pagepool_writer_get_position(later, &position), PAGEPOOL_OK);
  EXPECT_EQ(position, 0);
  EXPECT_EQ(pagepool_writer_add(later, "ATGTAA", nullptr, 2, 2), PAGEPOOL_OK);
  EXPECT_EQ(pagepool_writer_finish(later), PAGEPOOL_OK);
  EXPECT_EQ(pagepool_writer_close(later), PAGEPOOL_OK);
  EXPECT_EQ(pagepool_writer_close(earlier), PAGEPOOL_CONFLICT);

  std::array<uint32_t, 2> counts{};
  ASSERT_EQ(pagepool_table_look_up(table, "ATGTAA", 2, counts.data(), nullptr), PAGEPOOL_OK);
  EXPECT_THAT(counts, testing::ElementsAre(1, 1));
  pagepool_table_close(table);
}

TEST(TableFromC, FieldsAreUpdatedAndKeysErased) {
  const LocalPool pool({"--servers", "2", "--memory", "64MiB"});
  const std::string config = pool.config();
  const pagepool_options options{.config = config.c_str()};
  struct Codon {
    uint16_t count;
    float best;
  };
  const pagepool_table_shape shape{.key_size = 3, .value_size = sizeof(Codon), .writers = 2};
  std::array<pagepool_field, 2> fields{
      {{"count", PAGEPOOL_U16, PAGEPOOL_RULE_ADD, 1}, {"best", PAGEPOOL_F32, 256, 1}}};
  pagepool_table* table = nullptr;
  const auto create = [&] {
    return pagepool_table_create_with_fields("codons", "liver", &shape, fields.data(), 2, &options, &table);
  };
  EXPECT_EQ(create(), PAGEPOOL_INVALID);
  EXPECT_THAT(pagepool_last_error(), testing::HasSubstr("\"best\" has an unknown rule"));
  fields[1].rule = PAGEPOOL_RULE_MAX;
  ASSERT_EQ(create(), PAGEPOOL_OK);
  pagepool_field field{};
  EXPECT_EQ(pagepool_table_get_field(table, 2, &field), PAGEPOOL_OUT_OF_RANGE);
  ASSERT_EQ(pagepool_table_get_field(table, 1, &field), PAGEPOOL_OK);
  EXPECT_THAT(field, testing::FieldsAre(testing::StrEq("best"), PAGEPOOL_F32, PAGEPOOL_RULE_MAX, 1));

  pagepool_writer* first = nullptr;
  pagepool_writer* second = nullptr;
  ASSERT_EQ(pagepool_writer_take(table, 0, &first), PAGEPOOL_OK);
  ASSERT_EQ(pagepool_writer_take(table, 1, &second), PAGEPOOL_OK);
  std::array<Codon, 3> codons{{{1, -3}, {2, -2}, {3, -1}}};
  const std::array<const char*, 2> only{"best", nullptr};
  EXPECT_EQ(pagepool_writer_update(first, "ATGTAACCC", codons.data(), 3, 1, nullptr), PAGEPOOL_OK);
  EXPECT_EQ(pagepool_writer_update(first, "TAA", &codons[2], 1, 2, &only[1]), PAGEPOOL_INVALID);
  EXPECT_EQ(pagepool_writer_update(first, "TAA", &codons[2], 1, 2, only.data()), PAGEPOOL_OK);
  EXPECT_EQ(pagepool_writer_barrier(first, 1, 1000), PAGEPOOL_RETRY);
  EXPECT_EQ(pagepool_writer_barrier(second, 1, UINT64_MAX), PAGEPOOL_OK);
  uint64_t keys = 0;
  EXPECT_EQ(pagepool_table_count_keys(table, 1, 1, &keys), PAGEPOOL_CONFLICT);
  EXPECT_EQ(pagepool_table_count_keys_stored(table, 1, 1, &keys), PAGEPOOL_OK);
  EXPECT_EQ(keys, 3);
  EXPECT_EQ(pagepool_writer_retain(second, "count", 2, INFINITY, 1), PAGEPOOL_OK);
  EXPECT_EQ(pagepool_writer_erase(second, "CCC", 1, 2), PAGEPOOL_OK);
  for (pagepool_writer* writer : {first, second}) {
    EXPECT_EQ(pagepool_writer_finish(writer), PAGEPOOL_OK);
    EXPECT_EQ(pagepool_writer_close(writer), PAGEPOOL_OK);
  }

  EXPECT_EQ(pagepool_table_merge(table), PAGEPOOL_OK);
  EXPECT_EQ(pagepool_table_count_keys(table, 1, 1, &keys), PAGEPOOL_OK);
  EXPECT_EQ(keys, 1);
  ASSERT_EQ(pagepool_table_look_up(table, "TAA", 1, codons.data(), nullptr), PAGEPOOL_OK);
  EXPECT_THAT(codons[0], testing::FieldsAre(2, -1));
  pagepool_table_close(table);
}

}  // namespace
}  // namespace pagepool
