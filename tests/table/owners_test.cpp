// A position is never given to another input than its own.
#include "tests/table/fake_pages.h"

namespace pagepool {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;
using Keys = std::vector<LongKey>;

struct TableOwners : testing::Test {
  TableOwners() { make_tiny_table(region); }

  /// An empty `job` is none.
  HashTable open(const char* job = "") {
    setenv("PAGEPOOL_JOB", job, 1);  // NOLINT(concurrency-mt-unsafe): there is one thread.
    HashTable table = HashTable::open(pages_of(region));
    unsetenv("PAGEPOOL_JOB");  // NOLINT(concurrency-mt-unsafe)
    return table;
  }

  FakeRegion region;
};

TEST_F(TableOwners, AnotherInputIsRefusedByBothNamesAndTheHolderGoesOn) {
  HashTable::Writer first = open().writer(0, "liver, share 0 of 4");
  first.add(Keys{{1}}, 1);
  EXPECT_THAT([&] { std::ignore = open().writer(0, "liver, share 0 of 3"); },
              ThrowsMessage<Error>(AllOf(HasSubstr("writer 0"), HasSubstr("0 of 4"), HasSubstr("0 of 3"))));
  first.flush();
  open().writer(1, "kidney").add(Keys{{1}}, 1);
  EXPECT_EQ(counts_in(open()), (Counts{{1, 2}}));
}

TEST_F(TableOwners, OnlyTheSameInputOrElseTheSameJobResumesEvenInASealedTable) {
  open("a").writer(0, "b").add(Keys(1), 5);
  open("a").writer(1).add(Keys(1), 6);
  open().writer(2).add(Keys(1), 7);
  for (int sealed = 0; sealed < 2; ++sealed, open().seal()) {
    EXPECT_EQ(open("c").writer(0, "b").position(), 5);
    EXPECT_EQ(open("a").writer(1).position(), 6);
    EXPECT_EQ(open().writer(2).position(), 7);
    for (const auto& [job, number] : {std::pair("a", 0), {"b", 0}, {"", 0}, {"b", 1}, {"", 1}, {"a", 2}})
      EXPECT_EQ(status_of([&] { std::ignore = open(job).writer(number); }), Status::exists) << job << number;
    for (const uint32_t number : {0, 1, 2})
      EXPECT_EQ(status_of([&] { std::ignore = open("a").writer(number, "a"); }), Status::exists) << number;
  }
}

TEST_F(TableOwners, EveryByteOfANameCountsAndABadOneIsRefused) {
  const std::string start(254, 'x');
  for (const std::string& bad : {std::string(), start + "yy", std::string("a\0b", 3), std::string("\xff")})
    EXPECT_EQ(status_of([&] { std::ignore = open().writer(0, bad); }), Status::invalid);
  open().writer(0, start + "y").add(Keys(1), 1);
  for (const std::string& other : {start, start + "z"})
    EXPECT_EQ(status_of([&] { std::ignore = open().writer(0, other); }), Status::exists);
  EXPECT_EQ(open().writer(0, start + "y").position(), 1);
}

TEST_F(TableOwners, OfTwoInputsThatRaceForANumberOneIsRefused) {
  for (uint64_t step = 1;; ++step) {
    region = {};
    make_tiny_table(region);
    uint64_t steps = 0;
    Status rival = Status::exists;
    const HashTable slow = HashTable::open(pages_of(region, [&] {
      if (++steps != step) return false;
      rival = status_of([&] {
        open().writer(0, "rival").add(Keys(1), 1);
        open().seal();
      });
      return false;
    }));
    const Status own = status_of([&] { std::ignore = slow.writer(0, "own"); });
    EXPECT_THAT((std::array{own, rival}), testing::UnorderedElementsAre(Status::ok, Status::exists)) << step;
    if (steps < step) return;
  }
}

TEST_F(TableOwners, ATableOfAnEarlierReleaseGivesItsPositionsToTheFirstThatAsks) {
  for (const uint64_t magic : {hashing::Header::kFirstMagic, hashing::Header::kMagic}) {
    region = {};
    const hashing::Header header = hashing::Header::plan({.key_size = sizeof(LongKey)}, "old", magic);
    region.pages.resize(header.end);
    const hashing::Storage storage(pages_of(region));
    storage.replace({header});
    std::ignore =
        storage.run(hashing::raise_word(header.record_at(3) + offsetof(hashing::WriterRecord, position), 9));
    EXPECT_EQ(counts_in(open()), Counts{});

    HashTable::Writer writer = open().writer(3, "first");
    EXPECT_EQ(writer.position(), 9);
    EXPECT_EQ(status_of([&] { std::ignore = open().writer(3, "second"); }), Status::exists);
    writer.add(Keys{{1}}, 10);
    EXPECT_EQ(status_of([&] { open().seal(); }), Status::conflict);
    writer.flush();
    EXPECT_EQ(counts_in(open()), (Counts{{1, 1}}));
  }
}

}  // namespace
}  // namespace pagepool
