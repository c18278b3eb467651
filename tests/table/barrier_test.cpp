#include "client/table/barrier.h"

#include "client/table/barrier_layout.h"
#include "tests/table/fake_pages.h"

namespace pagepool {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using Stopped = CountedPages::Stopped;

/// With no time to wait. The message is empty if it passes.
std::string try_barrier(const HashTable& table, uint32_t number, uint64_t step) {
  HashTable::Writer writer = table.writer(number);
  std::ignore = writer.position();
  return message_of([&] { writer.barrier(step, 0s); });
}

TEST(TableBarrier, ItNamesThoseItWaitsForAndIsSafeToRepeat) {
  FakeRegion region;
  make_tiny_table(region, 3);
  const HashTable table = open_in(region);
  HashTable::Writer writer = table.writer(1);
  writer.add(std::vector<LongKey>{{7}}, 1);
  EXPECT_EQ(status_of([&] { writer.barrier(0); }), Status::invalid);
  EXPECT_EQ(status_of([&] { writer.barrier(1, 1ms); }), Status::retry);
  EXPECT_EQ(stored_counts_in(table), (Counts{{7, 1}}));
  EXPECT_THAT(try_barrier(table, 1, 1),
              HasSubstr("barrier 1 still waits for 2 of the table's writers: 0, 2."));
  EXPECT_THAT(try_barrier(table, 0, 2), HasSubstr("writers: 1, 2."));
  EXPECT_EQ(try_barrier(table, 2, 1), "");
  EXPECT_EQ(try_barrier(table, 1, 1), "");
  EXPECT_THAT(try_barrier(table, 1, 2), HasSubstr("writers: 2."));
  EXPECT_EQ(try_barrier(table, 1, 1), "");
}

TEST(TableBarrier, ASuccessorThatHasNotReadItsPositionDoesNotArrive) {
  FakeRegion region;
  make_tiny_table(region, 2);
  const HashTable table = open_in(region);
  table.writer(0).add(std::vector<LongKey>{{7}}, 1);
  EXPECT_EQ(status_of([&] { table.writer(0).barrier(1, 0s); }), Status::invalid);
  EXPECT_THAT(try_barrier(table, 1, 1), HasSubstr("writers: 0."));
}

TEST(TableBarrier, ATaskThatIsRunAgainAfterTheSealPasses) {
  FakeRegion region;
  make_tiny_table(region, 2);
  const HashTable table = open_in(region);
  for (const uint32_t number : {0, 1}) table.writer(number).finish();
  ASSERT_THAT(try_barrier(table, 0, 1), HasSubstr("still waits"));
  ASSERT_EQ(try_barrier(table, 1, 1), "");
  table.seal();
  EXPECT_EQ(status_of([&] { table.writer(0).barrier(1, 0s); }), Status::ok);
}

TEST(TableBarrier, AStepThatASealCutsShortIsAnErrorForThoseBeforeAndAfterIt) {
  FakeRegion region;
  make_tiny_table(region, 2);
  const HashTable table = open_in(region);
  for (const uint32_t number : {0, 1}) table.writer(number).finish();
  ASSERT_THAT(try_barrier(table, 1, 1), HasSubstr("still waits"));
  table.seal();
  for (const uint32_t number : {0, 1})
    EXPECT_EQ(status_of([&] { table.writer(number).barrier(1, 20s); }), Status::sealed) << number;
}

/// A late task has read its pages before the first writer passes, and goes on afterwards from each point.
void expect_no_change_after_the_first_has_passed(uint32_t writers) {
  FakeRegion start;
  make_tiny_table(start, writers);
  const hashing::Header header = hashing::Storage(pages_of(start)).header();
  const hashing::BarrierLayout layout(header);
  for (uint32_t number = 0; number < writers; ++number) {
    const uint64_t word = hashing::BarrierLayout::kFirstMember + number % layout.group_size;
    std::ignore = hashing::Storage(pages_of(start))
                      .run(hashing::raise_word(layout.word_at(number / layout.group_size, word), 1));
  }
  const auto versions_in = [&](FakeRegion& region) {
    std::vector<uint64_t> versions;
    std::array<std::byte, kPageSize> page{};
    for (uint64_t index = 0; index < layout.pages(); ++index)
      versions.push_back(
          hashing::Storage(pages_of(region)).run(Request::read({}, layout.first_page + index, page)).version);
    return versions;
  };
  for (uint64_t step = 1, steps = 1; steps >= step - 1; ++step) {
    FakeRegion region = start;
    std::vector<uint64_t> saved;
    steps = 0;
    const hashing::Storage late(pages_of(region, [&] {
      if (++steps == step) {
        hashing::pass_barrier(hashing::Storage(pages_of(region)), header, 0, 1, 0s);
        saved = versions_in(region);
      }
      return false;
    }));
    hashing::pass_barrier(late, header, writers - 1, 1, 0s);
    if (steps >= step) {
      EXPECT_EQ(versions_in(region), saved) << "at step " << step;
    }
  }
}

TEST(TableBarrier, NothingChangesOnceTheFirstWriterHasPassedSoItCanSaveTheTable) {
  expect_no_change_after_the_first_has_passed(3);
  expect_no_change_after_the_first_has_passed(130);
}

TEST(TableBarrier, NobodyWaitsForATaskThatDiedAfterItArrived) {
  constexpr uint32_t kWriters = 130;
  constexpr uint32_t kLast = 70;
  FakeRegion start;
  make_tiny_table(start, kWriters);
  const hashing::Header header = hashing::Storage(pages_of(start)).header();
  const hashing::BarrierLayout layout(header);
  ASSERT_EQ(layout.groups, 3);
  for (uint32_t number = 0; number < kWriters; ++number) {
    if (number == kLast) continue;
    ASSERT_THAT(try_barrier(open_in(start), number, 1), HasSubstr("still waits")) << number;
  }
  for (uint64_t step = 1, steps = 1; steps >= step - 1; ++step) {
    FakeRegion region = start;
    steps = 0;
    const hashing::Storage victim(
        pages_of(region, [&] { return ++steps == step ? throw Stopped() : false; }));
    try {
      hashing::pass_barrier(victim, header, kLast, 1, 1h);
    } catch (const Stopped&) {  // The others go on without it.
    }
    const hashing::Storage others(pages_of(region));
    const uint64_t own_word =
        layout.word_at(1, hashing::BarrierLayout::kFirstMember + kLast - layout.group_size);
    if (others.read<uint64_t>(own_word, 1).front() == 0) {
      EXPECT_THAT(try_barrier(open_in(region), 129, 1), HasSubstr("1 of the table's writers: 70."));
    } else {
      for (const uint32_t number : {2, 129, 65}) hashing::pass_barrier(others, header, number, 1, 1h);
    }
  }
}

TEST(TableBarrier, NoPageHearsFromEveryTask) {
  constexpr uint32_t kWriters = 6400;
  FakeRegion region;
  make_tiny_table(region, kWriters);
  const hashing::Header header = hashing::Storage(pages_of(region)).header();
  const auto pages = std::make_shared<CountedPages>(region);
  const auto run_for = [&](uint64_t allowance, uint32_t number) {
    pages->allowance = allowance;
    EXPECT_THROW(hashing::pass_barrier(hashing::Storage(pages), header, number, 1, 1h), Stopped);
  };
  for (uint32_t number = 0; number < kWriters - 1; ++number) run_for(2, number);
  // They poll while one is late.
  for (uint32_t number = 0; number < kWriters - 1; ++number) run_for(2, number);
  run_for(2, kWriters - 1);
  pages->allowance = UINT64_MAX;
  for (uint32_t number = 0; number < kWriters; ++number)
    hashing::pass_barrier(hashing::Storage(pages), header, number, 1, 1h);
  for (const auto& [page, accesses] : pages->accesses) EXPECT_LE(accesses, 10 * 80) << "page " << page;
}

}  // namespace
}  // namespace pagepool
