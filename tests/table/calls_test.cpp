#include <numeric>
#include <random>

#include "client/table/bucket.h"
#include "client/table/filter.h"
#include "tests/table/fake_pages.h"

namespace pagepool {
namespace {

using testing::ElementsAre;
using Numbers = std::vector<uint64_t>;

struct TableCalls : testing::Test {
  HashTable create(TableShape shape = {}) {
    shape.writers = 1;
    return HashTable::create(pages_of(region), kInput, shape);
  }
  /// Gives each of the keys itself as its count.
  static void fill(const HashTable& table, const Numbers& keys) {
    HashTable::Writer writer = table.writer(0);
    writer.add(keys, keys, 1);
    writer.finish();
  }

  FakeRegion region;
};

TEST_F(TableCalls, ATableThatIsFarTooSmallGrowsAndIsScannedInAnyNumberOfParts) {
  const HashTable table = create({.neighbour_bits = 2, .expected_keys = 10});
  Numbers keys(100'000);
  std::iota(keys.begin(), keys.end(), 0);
  fill(table, keys);
  Numbers counts(keys.size());
  table.look_up(keys, counts);
  EXPECT_TRUE(counts == keys);
  for (const uint32_t parts : {7, 300}) EXPECT_EQ(counts_in(table, parts).size(), keys.size());
}

TEST_F(TableCalls, KeysAndValuesOfEverySizeKeepTheLastValue) {
  std::mt19937 dice(1);
  for (uint32_t key_size = 1; key_size <= 32; ++key_size) {
    region = {};
    const uint32_t value_size = key_size * 7 % 34 % 33;
    const HashTable table = create({key_size, value_size, false});
    HashTable::Writer writer = table.writer(0);
    std::map<std::string, std::string> expected;
    for (uint64_t position = 1; position <= 300; ++position) {
      std::string key(key_size, 0);
      const size_t changed = dice() % key_size;
      key[changed] = static_cast<char>(dice() % 8);
      writer.insert(key, expected[key] = std::string(value_size, static_cast<char>(dice() % 4)), position);
      if (position % 100 == 0) writer.flush();
    }
    writer.finish();
    std::string keys;
    std::string values;
    for (const auto& [key, value] : expected) keys += key, values += value;
    std::string found(values.size() + value_size, 'x');
    std::array<bool, 301> flags{};
    table.look_up(keys + std::string(key_size, 9), found, std::span(flags).first(expected.size() + 1));
    EXPECT_EQ(found, values + std::string(value_size, 0)) << key_size;
    EXPECT_EQ(std::ranges::find(flags, false) - flags.begin(), expected.size()) << key_size;
  }
}

TEST_F(TableCalls, AmountsMixWithOnesAndACountStopsAtItsHighest) {
  const HashTable table = create({.value_size = 4});
  HashTable::Writer writer = table.writer(0);
  writer.add(Numbers{0, 1}, 1);
  writer.add(Numbers{0, 1}, std::vector<uint32_t>{5, UINT32_MAX}, 2);
  writer.add(Numbers{0, 1, 2}, 3);
  writer.finish();
  std::vector<uint32_t> counts(4, 9);
  table.look_up(Numbers{0, 1, 2, 3}, counts);
  EXPECT_THAT(counts, ElementsAre(7, UINT32_MAX, 1, 0));
}

TEST_F(TableCalls, ATableWhoseRegionWasSealedUnderItGivesAllThatWasFlushed) {
  Numbers keys(100'000);  // So many that buckets must split.
  std::iota(keys.begin(), keys.end(), 0);
  fill(create(), keys);
  Numbers counts(keys.size());
  create().look_up(Numbers{7}, std::span(counts).first(1));
  region.is_sealed = true;

  const HashTable table = create();
  table.look_up(keys, counts);
  EXPECT_TRUE(counts == keys);
  table.seal();
  EXPECT_EQ(counts_in(table).size(), keys.size());
  EXPECT_EQ(counts_in(create(), 7).size(), keys.size());
}

TEST_F(TableCalls, AVisitorsErrorSealsNothing) {
  fill(create(), {1});
  const auto visit = [](const HashTable::Entries& /*entries*/) { throw Error(Status::sealed, "another"); };
  EXPECT_EQ(status_of([&] { create().scan(visit); }), Status::sealed);
  EXPECT_FALSE(region.is_sealed);
}

TEST_F(TableCalls, ACopyWithNewVersionsTakesWritersAndStillStopsTheirPredecessors) {
  for (uint64_t position = 1; position <= 5; ++position) store(create().writer(0), Numbers{7}, position);
  for (FakeRegion::Page& page : region.pages) page.version = 1;

  HashTable::Writer first = create().writer(0);
  EXPECT_EQ(first.position(), 5);
  first.add(Numbers{8}, 6);
  store(create().writer(0), Numbers{7}, 6);
  EXPECT_EQ(status_of([&] { first.flush(); }), Status::conflict);
  EXPECT_EQ(stored_counts_in(create()), (Counts{{7, 6}}));
}

TEST_F(TableCalls, AHintThatDoesNotFitCanBeLowered) {
  EXPECT_EQ(status_of([&] { create({.expected_keys = 1'000'000'000}); }), Status::no_space);
  EXPECT_EQ(status_of([&] { create(); }), Status::ok);
}

TEST_F(TableCalls, MistakesAreRefused) {
  EXPECT_EQ(status_of([&] { open_in(region); }), Status::no_region);
  for (const TableShape& shape :
       {TableShape{0}, {33}, {8, 2}, {8, 33, false}, {.neighbour_bits = 5}, {.expected_keys = UINT64_MAX}})
    EXPECT_EQ(status_of([&] { create(shape); }), Status::invalid);
  const HashTable table = create();
  EXPECT_EQ(status_of([&] { create({.key_size = 16}); }), Status::exists);

  HashTable::Writer writer = table.writer(0);
  Numbers two(2);
  const std::vector<std::function<void()>> mistakes{[&] { std::ignore = table.writer(1); },
                                                    [&] { writer.add(two, 0); },
                                                    [&] { writer.add(std::vector<uint32_t>(2), 1); },
                                                    [&] { writer.add(std::string(9, 'A'), 1); },
                                                    [&] { writer.add(two, Numbers{1}, 1); },
                                                    [&] { writer.insert(two, two, 1); },
                                                    [&] { table.look_up_stored(Numbers{1}, two); },
                                                    [&] { table.look_up_stored(two, two); },
                                                    [&] { table.scan_stored({}, 0, 2); }};
  for (const auto& mistake : mistakes) EXPECT_EQ(status_of(mistake), Status::invalid);
  EXPECT_EQ(writer.position(), 0);
}

// Checkpoints hold tables, so these must not change.
TEST_F(TableCalls, AHeaderThatSomethingElseHasWrittenIsCorrupt) {
  using hashing::Header;
  for (const size_t offset :
       {offsetof(Header, key_size), offsetof(Header, input), offsetof(Header, input.name)}) {
    region = {};
    create();
    region.pages[0].bytes.at(offset) = std::byte{0};
    EXPECT_EQ(status_of([&] { HashTable::open_any(pages_of(region)); }), Status::corrupt);
  }
}

TEST(TableFormat, IsPinned) {
  const LongKey key{1, 2, 3, 4};
  const hashing::BucketFormat<> format({{.key_size = 20}});
  const uint64_t hash = format.hash(reinterpret_cast<const std::byte*>(key.data()));
  EXPECT_THAT((Numbers{hash, format.line_of(hash), format.line_size(), offsetof(hashing::Header, seed)}),
              ElementsAre(6455851707495970801, 20, 192, 800));
  EXPECT_THAT((Numbers{offsetof(hashing::Header, log), offsetof(hashing::Header, input),
                       offsetof(hashing::Header, edits), hashing::Progress::at(5, true).word}),
              ElementsAre(480, 816, 1080, 0x8000000000000005));
  const hashing::Shape named = hashing::Header::plan({.key_size = 20, .writers = 1}, "words").shape();
  const auto* bytes = reinterpret_cast<const std::byte*>(key.data());
  const hashing::BucketFormat<> parted(
      hashing::Header::plan({.writers = 1, .neighbour_bits = 4}, "words").shape());
  EXPECT_THAT((Numbers{named.seed, hashing::BucketFormat<>(named).hash(bytes), parted.hash(bytes)}),
              ElementsAre(16443122822764258697U, 11164265718674446076U, 16065074636251143253U));
}

// The first checksum is from a table that 0.4.0 made.
TEST(TableFormat, EachOpensWithItsOwnChecksum) {
  Numbers checksums;
  using hashing::Header;
  for (const uint64_t magic : {Header::kFirstMagic, Header::kSecondMagic, Header::kMagic}) {
    FakeRegion region;
    const hashing::Storage storage(pages_of(region));
    Header header = Header::plan({.value_size = 4, .writers = 4096, .neighbour_bits = 4}, "words", magic);
    if (magic == Header::kMagic) header.input = {4096, {"liver"}};
    storage.replace({header});
    EXPECT_EQ(HashTable::open_any(pages_of(region)).shape().neighbour_bits, 4U);
    checksums.push_back(storage.header().checksum);
  }
  EXPECT_THAT(checksums, ElementsAre(2802173123, 13380260104793009899U, 8442086307283366258U));
}

TEST(TableFormat, ThatOfEditsIsPinned) {
  FakeRegion region;
  const HashTable table = HashTable::create_with_fields(
      pages_of(region), kInput, {.value_size = 8, .writers = 1},
      {{"count", Field::Type::u16, Field::Rule::add}, {"owner", Field::Type::i32, Field::Rule::first}});
  const hashing::Header header = hashing::Storage(pages_of(region)).header();
  EXPECT_THAT((Numbers{sizeof(hashing::Header), sizeof(hashing::Filter), header.checksum,
                       hashing::BucketFormat(header.shape()).entry_size()}),
              ElementsAre(1392, 18, 3316722704533384736U, 17));
}

}  // namespace
}  // namespace pagepool
