// A scan or a seal has every key that a writer has taken, or it fails.
#include "tests/table/fake_pages.h"

namespace pagepool {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;
using Keys = std::vector<LongKey>;

struct TableDebts : testing::Test {
  struct Killed {};

  TableDebts() { make_tiny_table(region); }

  HashTable open() { return HashTable::open(pages_of(region)); }
  Status scan() {
    return status_of([&] { counts_in(open()); });
  }
  uint64_t holder() {
    const hashing::Storage storage(pages_of(region));
    return storage.read<hashing::WriterRecord>(storage.header().record_at(0), 1).front().holder;
  }
  void add_and_die(uint32_t number) {
    HashTable::Writer writer = open().writer(number, "liver");
    writer.add(Keys{{1}}, writer.position() + 1);
    writer.abandon();
  }

  /// On a new table each time, `task` gets a handle that calls `strike` before one of its requests.
  void at_every_step(const std::function<void(const HashTable&)>& task, const std::function<void()>& strike) {
    for (uint64_t step = 1; !HasFailure(); ++step) {
      SCOPED_TRACE(step);
      region = {};
      make_tiny_table(region);
      uint64_t steps = UINT32_MAX;
      const HashTable table = HashTable::open(pages_of(region, [&] {
        if (++steps == step) strike();
        return false;
      }));
      steps = 0;
      task(table);
      if (steps < step) return;
    }
  }

  FakeRegion region;
};

TEST_F(TableDebts, AWriterIsUnfinishedFromEachFirstCallToTheNextFlush) {
  const HashTable table = open();
  HashTable::Writer writer = table.writer(0);
  for (uint64_t count = 0; count < 2; ++count) {
    EXPECT_EQ(scan(), Status::ok);
    writer.add(Keys{{1}}, count + 1);
    EXPECT_EQ(scan(), Status::conflict);
    EXPECT_EQ(status_of([&] { table.seal(); }), Status::conflict);
    std::vector<uint64_t> stored(1);
    table.look_up(Keys{{1}}, stored);
    EXPECT_EQ(stored[0], count);
    writer.flush();
  }
  table.seal();
  EXPECT_EQ(counts_in(table), (Counts{{1, 2}}));
}

TEST_F(TableDebts, ABatchThatIsStoredBecauseItIsFullFinishesNothing) {
  HashTable::Writer writer = open().writer(0);
  writer.add(Keys(100), 1);
  writer.add(Keys(100), 2);
  EXPECT_EQ(stored_counts_in(open()), (Counts{{0, 100}}));
  EXPECT_EQ(scan(), Status::conflict);
}

TEST_F(TableDebts, TheErrorNamesTheTasksAndOnlyASuccessorsFlushEndsIt) {
  for (const uint32_t number : {1, 2, 3}) add_and_die(number);
  EXPECT_EQ(open().writer(1, "liver").position(), 0);  // To look is not to finish.
  EXPECT_THAT([&] { open().seal(); },
              ThrowsMessage<Error>(AllOf(HasSubstr("writer 1 "), HasSubstr("liver"), HasSubstr(": 2, 3."))));
  for (const uint32_t number : {1, 2}) open().writer(number, "liver").add(Keys{{1}}, 1);
  EXPECT_THAT([&] { open().seal(); }, ThrowsMessage<Error>(HasSubstr("writer 3 ")));
  open().writer(3, "liver").flush();
  EXPECT_EQ(counts_in(open()), (Counts{{1, 2}}));
}

TEST_F(TableDebts, ATaskThatDiesAnywhereLeavesItsKeysOrAnErrorAndItsRerunEndsThat) {
  const auto task = [&](const HashTable& table) {
    uint64_t taken = 0;
    try {
      HashTable::Writer writer = table.writer(0);
      for (; taken < 3; ++taken) writer.add(Keys(100), taken + 1);
      writer.flush();
    } catch (const Killed&) {
      if (scan() == Status::ok) {
        EXPECT_EQ(counts_in(open())[0], 100 * taken);
      }
    }
    {
      HashTable::Writer rerun = open().writer(0);  // It may find nothing to add, and it never calls flush().
      while (rerun.position() < 3) rerun.add(Keys(100), rerun.position() + 1);
    }
    EXPECT_EQ(counts_in(open()), (Counts{{0, 300}}));
  };
  at_every_step(task, [] { throw Killed(); });
}

TEST_F(TableDebts, APredecessorThatWakesAnywhereNeitherPaysNorMakesASuccessorsDebt) {
  for (const bool finishes : {false, true}) {
    std::optional<uint64_t> successor;
    const auto predecessor = [&](const HashTable& table) {
      successor.reset();
      std::ignore = status_of([&] {
        HashTable::Writer slow = table.writer(0, "liver");
        slow.add(Keys{{1}}, slow.position() + 1);
        finishes ? slow.abandon() : slow.flush();
      });
      // One that is struck before it has a holder's number is the successor itself.
      if (successor == holder()) {
        EXPECT_EQ(scan(), finishes ? Status::ok : Status::conflict);
      }
    };
    at_every_step(predecessor, [&] {
      add_and_die(0);
      if (finishes) open().writer(0, "liver").add(Keys{{1}}, 9);
      successor = holder();
    });
  }
}

TEST_F(TableDebts, ATakeoverHidesTheDebtAtNoStepOfItsOwnOrOfAScan) {
  at_every_step(
      [&](const HashTable& table) {
        add_and_die(0);
        std::ignore = table.writer(0, "liver");
      },
      [&] { EXPECT_EQ(scan(), Status::conflict); });
  at_every_step(
      [&](const HashTable& table) {
        add_and_die(0);
        EXPECT_EQ(status_of([&] { counts_in(table); }), Status::conflict);
      },
      [&] { std::ignore = open().writer(0, "liver"); });
}

TEST_F(TableDebts, AScanThatMeetsAFlushHasItsKeysOrFails) {
  std::optional<HashTable::Writer> writer;
  const auto reader = [&](const HashTable& table) {
    writer.emplace(open().writer(0)).add(Keys{{1}}, 1);
    std::ignore = status_of([&] { EXPECT_EQ(counts_in(table), (Counts{{1, 1}})); });
    writer.reset();
  };
  at_every_step(reader, [&] {
    writer->flush();
    open().writer(1).add(Keys{}, 1);  // This copies the first one's position to its record.
  });
}

TEST_F(TableDebts, ACallThatRacesWithASealIsRefusedOrLeavesAnError) {
  std::optional<HashTable::Writer> writer;
  Status added = Status::sealed;
  unsigned races = 0;
  const auto sealer = [&](const HashTable& table) {
    writer.emplace(open().writer(0));
    added = Status::sealed;
    const bool has_raced = status_of([&] { table.seal(); }) == Status::ok && added == Status::ok;
    races += has_raced ? 1 : 0;
    EXPECT_EQ(scan(), added == Status::ok ? Status::conflict : Status::ok);
    EXPECT_EQ(status_of([&] { writer->flush(); }), has_raced ? Status::sealed : Status::ok);
    EXPECT_EQ(scan(), has_raced ? Status::conflict : Status::ok);
    writer.reset();
  };
  at_every_step(sealer, [&] { added = status_of([&] { writer->add(Keys{{1}}, 1); }); });
  EXPECT_GT(races, 0);
}

TEST_F(TableDebts, ARegionThatIsSealedByOtherMeansKeepsTheError) {
  add_and_die(0);
  region.is_sealed = true;
  EXPECT_EQ(scan(), Status::conflict);
  EXPECT_EQ(stored_counts_in(open()), Counts{});
}

TEST_F(TableDebts, ACopyWithNewVersionsKeepsADebtUntilItIsPaid) {
  for (int deaths = 0; deaths < 5; ++deaths) add_and_die(0);
  for (FakeRegion::Page& page : region.pages) page.version = 1;
  std::ignore = open().writer(0, "liver");
  EXPECT_EQ(scan(), Status::conflict);
  open().writer(0, "liver").add(Keys{{1}}, 1);
  EXPECT_EQ(counts_in(open()), (Counts{{1, 1}}));
}

}  // namespace
}  // namespace pagepool
