#include <cmath>

#include "tests/table/fake_pages.h"

namespace pagepool {
namespace {

using testing::HasSubstr;
using Keys = std::vector<uint64_t>;
using Rule = Field::Rule;
using Type = Field::Type;

struct Node {
  uint8_t count = 0;
  int8_t balance = 0;
  std::array<uint8_t, 2> edges{};
  uint16_t nearest = 0;
  int32_t best = 0;
  float weight = 0;
  uint64_t owner = 0;
  double latest = 0;

  bool operator==(const Node&) const = default;
};

std::vector<Field> fields_of_node() {
  return {{"count", Type::u8, Rule::add},       {"balance", Type::i8, Rule::add},
          {"edges", Type::u8, Rule::bit_or, 2}, {"nearest", Type::u16, Rule::min},
          {"best", Type::i32, Rule::max},       {"weight", Type::f32, Rule::add},
          {"owner", Type::u64, Rule::first},    {"latest", Type::f64, Rule::last}};
}

class TableFields : public testing::Test {
 protected:
  HashTable create(const std::vector<Field>& fields, uint32_t value_size = sizeof(Node)) {
    return HashTable::create_with_fields(pages_of(region), kInput, {.value_size = value_size, .writers = 1},
                                         fields);
  }
  void update(uint64_t key, const Node& node, const std::vector<std::string>& only = {}) {
    writer.update(Keys{key}, std::vector{node}, writer.position() + 1, only);
  }
  Node node_of(uint64_t key) {
    writer.flush();
    std::vector<Node> nodes(1);
    table.look_up_stored(Keys{key}, nodes);
    return nodes.front();
  }
  uint64_t keys_after(const FieldRange& range) {
    writer.retain(range, writer.position() + 1);
    writer.flush();
    return table.count_keys_stored();
  }

  FakeRegion region;
  HashTable table = create(fields_of_node());
  HashTable::Writer writer = table.writer(0);
};

TEST_F(TableFields, EachFollowsItsRule) {
  update(7, {200, -100, {1, 8}, 9, -5, 0.5, 0, 1.5});
  EXPECT_EQ(node_of(7), (Node{200, -100, {1, 8}, 9, -5, 0.5, 0, 1.5}));
  update(7, {50, 30, {2, 8}, 4, -9, 0.25, 3, -2.5});
  EXPECT_EQ(node_of(7), (Node{250, -70, {3, 8}, 4, -5, 0.75, 0, -2.5}));
  update(7, {50, -100, {0, 1}, 6, -1, -1, 4, 0});
  EXPECT_EQ(node_of(7), (Node{255, -128, {3, 9}, 4, -1, -0.25, 0, 0}));
}

TEST_F(TableFields, OneThatIsLeftOutStaysUnsetThroughSplits) {
  const Node given{1, 2, {3, 4}, 5, -6, 7, 8, 9};
  update(7, given, {"count", "nearest"});
  EXPECT_EQ(node_of(7), (Node{.count = 1, .nearest = 5}));
  for (uint64_t key = 100; key < 30'000; ++key) update(key, given);
  EXPECT_EQ(node_of(100), given);
  table.merge();
  ASSERT_GE(hashing::Storage(pages_of(region)).header().depth(), 1);
  update(7, {.count = 9, .nearest = 6, .best = -7, .owner = 1}, {"nearest", "best", "owner"});
  update(7, {.owner = 2}, {"owner"});
  EXPECT_EQ(node_of(7), (Node{.count = 1, .nearest = 5, .best = -7, .owner = 1}));
}

TEST_F(TableFields, AKeyThatWasErasedStartsAfresh) {
  update(7, {.count = 3, .nearest = 1, .owner = 1});
  writer.erase(Keys{7, 8}, writer.position() + 1);
  update(7, {.count = 1, .nearest = 5, .owner = 2});
  EXPECT_EQ(node_of(7), (Node{.count = 1, .nearest = 5, .owner = 2}));
  EXPECT_EQ(table.count_keys_stored(), 1);
}

TEST_F(TableFields, RetainIsExactAtTheBoundsOfEachType) {
  for (int key = 0; key < 10; ++key) {
    update(key, {.count = static_cast<uint8_t>(key),
                 .best = -key,
                 .weight = key == 4 ? NAN : 0.1F,
                 .owner = UINT64_MAX - key});
  }
  EXPECT_EQ(keys_after({"count", -1, 1000}), 10);
  EXPECT_EQ(keys_after({"count", 0.5}), 9);
  EXPECT_EQ(keys_after({"best", -8, -1.5}), 7);
  EXPECT_EQ(keys_after({"owner", UINT64_MAX - 7}), 6);
  EXPECT_EQ(keys_after({.field = "weight", .at_most = 0.1}), 5);
  EXPECT_EQ(keys_after({"count", 256}), 0);
}

TEST_F(TableFields, AMistakeIsRefusedByName) {
  const auto refusal = [&](const std::vector<Field>& fields, uint32_t size) {
    return message_of([&] { create(fields, size); });
  };
  EXPECT_THAT(refusal({}, 0), HasSubstr("1 to 8 fields"));
  EXPECT_THAT(refusal({{"a b"}}, 8), HasSubstr("\"a b\" needs a name"));
  EXPECT_THAT(refusal({{"a"}, {"a"}}, 16), HasSubstr("two fields are called \"a\""));
  EXPECT_THAT(refusal({{"a", Type::f32, Rule::bit_or}}, 4), HasSubstr("\"a\" is a float"));
  EXPECT_THAT(refusal({{"a", Type::u8}, {"b", Type::u64, Rule::add, 4}}, 40),
              HasSubstr("\"b\" ends at byte 40"));
  EXPECT_THAT(refusal({{"a", Type::u32}, {"b", Type::u8}}, 5), HasSubstr("has 8 bytes, but value_size is 5"));
  std::vector<Field> others = fields_of_node();
  others[3].rule = Rule::max;
  EXPECT_THAT(refusal(others, sizeof(Node)), HasSubstr("exists with the fields count (u8, add)"));
  EXPECT_EQ(open_in(region).fields(), fields_of_node());

  EXPECT_THAT(message_of([&] { update(1, {}, {"colour"}); }), HasSubstr("no field \"colour\""));
  EXPECT_THAT(message_of([&] { writer.add(Keys{1}, 1); }), HasSubstr("takes update(), not add()"));
  EXPECT_THAT(message_of([&] { writer.retain({"edges"}, 1); }), HasSubstr("\"edges\" is an array"));
  EXPECT_THAT(message_of([&] { writer.retain({}, 1); }), HasSubstr("no field \"\""));
  EXPECT_THAT(message_of([&] { writer.retain({"count", NAN}, 1); }), HasSubstr("two numbers"));
  EXPECT_EQ(writer.position(), 0);
}

}  // namespace
}  // namespace pagepool
