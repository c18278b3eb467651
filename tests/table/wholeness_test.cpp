// A look-up, scan or seal has every share of the input that its caller has named, or it fails.
#include "tests/table/fake_pages.h"

namespace pagepool {
namespace {

using hashing::Header;
using testing::AllOf;
using testing::Each;
using testing::HasSubstr;
using testing::ThrowsMessage;
using Keys = std::vector<LongKey>;

constexpr TableShape kShape{.key_size = sizeof(LongKey), .writers = 2};

struct TableWholeness : testing::Test {
  struct Killed {};

  TableWholeness() { make_tiny_table(region, 2); }

  HashTable open() { return open_in(region); }
  HashTable create(std::string_view input, const TableShape& shape = kShape) {
    return HashTable::create(pages_of(region), input, shape);
  }
  /// Of each call that needs a whole table, on a handle of its own.
  std::array<Status, 3> answers() {
    std::vector<uint64_t> count(1);
    const auto any = [&] { return HashTable::open_any(pages_of(region)); };
    return {status_of([&] { any().look_up(Keys(1), count); }), status_of([&] { counts_in(any()); }),
            status_of([&] { any().seal(); })};
  }
  static void fill(HashTable::Writer writer) {
    while (writer.position() < 3) writer.add(Keys(100), writer.position() + 1);
    writer.finish();
  }

  /// On a new table each time, `task` gets a handle that calls `strike` before one of its requests.
  void at_every_step(const std::function<void(const HashTable&)>& task, const std::function<void()>& strike) {
    for (uint64_t step = 1; !HasFailure(); ++step) {
      SCOPED_TRACE(step);
      region = {};
      make_tiny_table(region, 2);
      uint64_t steps = UINT32_MAX;
      const HashTable table = open_in(region, [&] {
        if (++steps == step) strike();
        return false;
      });
      steps = 0;
      task(table);
      if (steps < step) return;
    }
  }

  /// As release 0.5.0 or 0.4.0 leaves it, with one key that the last of two writers has stored.
  void make_earlier_table(uint64_t magic, Header::Phase phase = Header::Phase::kOpen) {
    region = {};
    make_tiny_table(region, 4);
    store(open().writer(1), Keys{{1}}, 9);
    stored_counts_in(open());
    const hashing::Storage storage(pages_of(region));
    hashing::SeenHeader header = storage.header();
    header.magic = magic;
    header.phase = phase;
    header.input = {};
    storage.replace(header);
  }

  FakeRegion region;
};

TEST_F(TableWholeness, AWriterThatIsTakenAgainDoesNothingUntilItsPositionIsRead) {
  open().writer(0).add(Keys(100), 1);
  HashTable::Writer successor = open().writer(0);
  const auto is_refused = ThrowsMessage<Error>(HasSubstr("read its position, which is 0"));
  EXPECT_THAT([&] { successor.add(Keys(100), 2); }, is_refused);
  EXPECT_THAT([&] { successor.finish(); }, is_refused);
  fill(std::move(successor));
  fill(open().writer(1));
  std::vector<uint64_t> count(1);
  open().look_up(Keys(1), count);
  EXPECT_EQ(count[0], 600);
}

TEST_F(TableWholeness, NeedsEveryWriterToFinishWhetherItHasBegunOrFlushed) {
  fill(open().writer(0));
  EXPECT_THAT(answers(), Each(Status::conflict));
  HashTable::Writer writer = open().writer(1);
  EXPECT_THAT(answers(), Each(Status::conflict));
  writer.add(Keys(1), 1);
  writer.flush();
  EXPECT_THAT(answers(), Each(Status::conflict));
  EXPECT_EQ(stored_counts_in(open()), (Counts{{0, 301}}));
  EXPECT_FALSE(writer.is_finished());
  writer.finish();
  EXPECT_THAT(answers(), Each(Status::ok));
  EXPECT_EQ(counts_in(open()), (Counts{{0, 301}}));
}

TEST_F(TableWholeness, AHandleThatWasRefusedAsksAgain) {
  const HashTable table = open();
  for (const uint32_t number : {1, 0}) {
    EXPECT_EQ(status_of([&] { counts_in(table); }), Status::conflict);
    table.writer(number).finish();  // Its share is empty.
  }
  EXPECT_EQ(counts_in(table), Counts{});
}

TEST_F(TableWholeness, AFreedWriterNeitherStoresNorFinishes) {
  fill(open().writer(0));
  open().writer(1).add(Keys(1), 1);
  EXPECT_THAT(answers(), Each(Status::conflict));
  EXPECT_EQ(open().writer(1).position(), 0);
}

TEST_F(TableWholeness, TheErrorNamesTheInputAndTheWriters) {
  region = {};
  const HashTable table = create("kidney", {.writers = 30});
  table.writer(0).finish();
  store(table.writer(1), std::vector<uint64_t>(1), 7);
  EXPECT_THAT(
      [&] { table.seal(); },
      ThrowsMessage<Error>(AllOf(HasSubstr("kidney"), HasSubstr("writer 1 is unfinished, at position 7"),
                                 HasSubstr("28 more are unfinished: 2, 3"), HasSubstr("21 and so on"))));
}

TEST_F(TableWholeness, AFinishedWriterTellsItsPositionAndTakesNoKeys) {
  HashTable::Writer first = open().writer(0);
  first.add(Keys(1), 5);
  first.finish();
  open().writer(1).finish();
  for (int sealed = 0; sealed < 2; ++sealed, open().seal()) {
    HashTable::Writer rerun = open().writer(0);
    EXPECT_EQ(rerun.position(), 5);
    for (HashTable::Writer* writer : {&first, &rerun}) {
      EXPECT_TRUE(writer->is_finished());
      EXPECT_EQ(status_of([&] { writer->add(Keys(1), 6); }), Status::invalid);
      writer->flush();
      writer->finish();
    }
  }
  EXPECT_EQ(counts_in(open()), (Counts{{0, 1}}));
}

TEST_F(TableWholeness, NoPositionPassesForAFinish) {
  HashTable::Writer writer = open().writer(0);
  EXPECT_EQ(status_of([&] { writer.add(Keys(1), uint64_t{1} << 63U); }), Status::invalid);
  store(std::move(writer), Keys(1), INT64_MAX);
  EXPECT_FALSE(open().writer(0).is_finished());
  EXPECT_EQ(open().writer(0).position(), INT64_MAX);
}

TEST_F(TableWholeness, ATaskThatDiesAnywhereLeavesAllItsKeysOrAnErrorAndItsRerunEndsThat) {
  const auto task = [&](const HashTable& table) {
    fill(open().writer(1));
    try {
      fill(table.writer(0));
    } catch (const Killed&) {
      EXPECT_THAT(answers(), Each(Status::conflict));
    }
    fill(open().writer(0));
    EXPECT_EQ(counts_in(open()), (Counts{{0, 600}}));
  };
  at_every_step(task, [] { throw Killed(); });
}

TEST_F(TableWholeness, AFlushThatFailsAnywhereCanBeFollowedByAFinishAndAFinishByAFlush) {
  for (const bool finishes_first : {false, true}) {
    const auto task = [&](const HashTable& table) {
      open().writer(1).finish();
      std::optional<HashTable::Writer> writer;
      if (status_of([&] { writer.emplace(table.writer(0)); }) != Status::ok) return;
      writer->add(Keys(1), 1);
      std::ignore = status_of([&] { finishes_first ? writer->finish() : writer->flush(); });
      std::ignore = status_of([&] { writer->add(Keys(1), 2); });
      while (status_of([&] { writer->finish(); }) == Status::unavailable) continue;
      EXPECT_EQ(counts_in(open()), (Counts{{0, writer->position()}}));
      EXPECT_TRUE(!finishes_first || writer->position() == 1);
    };
    at_every_step(task, [] { throw Error(Status::unavailable, "away"); });
  }
}

TEST_F(TableWholeness, APredecessorCannotFinishItsSuccessorsShare) {
  open().writer(1).finish();
  HashTable::Writer slow = open().writer(0);
  store(open().writer(0), Keys(1), 1);
  EXPECT_EQ(status_of([&] { slow.finish(); }), Status::conflict);
  EXPECT_THAT(answers(), Each(Status::conflict));
}

TEST_F(TableWholeness, AReaderThatMeetsTheLastFinishesHasAllKeysOrFails) {
  const auto finish_all = [&] {
    for (const uint32_t number : {0, 1}) fill(open().writer(number));
  };
  unsigned answered = 0;
  at_every_step(
      [&](const HashTable& table) {
        answered += status_of([&] { EXPECT_EQ(counts_in(table), (Counts{{0, 600}})); }) == Status::ok ? 1 : 0;
      },
      finish_all);
  EXPECT_GT(answered, 0);
}

TEST_F(TableWholeness, ARegionThatIsSealedByOtherMeansKeepsTheError) {
  fill(open().writer(0));
  region.is_sealed = true;
  EXPECT_THAT(answers(), Each(Status::conflict));
  EXPECT_EQ(stored_counts_in(open()), (Counts{{0, 300}}));
}

TEST_F(TableWholeness, AnotherInputOrNumberOfSharesIsRefusedEvenInASealedTable) {
  HashTable::Writer writer = open().writer(0);
  for (int sealed = 0; sealed < 2; ++sealed) {
    const auto names_both = ThrowsMessage<Error>(HasSubstr(R"("liver", and not "kidney")"));
    EXPECT_THAT([&] { create("kidney"); }, names_both);
    EXPECT_THAT([&] { HashTable::open(pages_of(region), "kidney"); }, names_both);
    EXPECT_EQ(status_of([&] { create(kInput, {.key_size = sizeof(LongKey), .writers = 4}); }),
              Status::exists);
    writer.finish();
    create(kInput).writer(1).finish();
    open().seal();
  }
}

TEST_F(TableWholeness, ACallerThatNamesNoInputOrSharesGetsNoWriter) {
  const HashTable any = HashTable::open_any(pages_of(region));
  EXPECT_EQ(any.input(), kInput);
  EXPECT_EQ(status_of([&] { std::ignore = any.writer(0); }), Status::invalid);
  region = {};
  EXPECT_EQ(status_of([&] { create(kInput, {}); }), Status::invalid);
}

TEST_F(TableWholeness, EveryByteOfANameCountsAndABadOneIsRefused) {
  region = {};
  const std::string start(254, 'x');
  for (const std::string& bad : {std::string(), start + "yy", std::string("a\0b", 3), std::string("\xff")})
    EXPECT_EQ(status_of([&] { create(bad); }), Status::invalid);
  create(start + "y");
  for (const std::string& other : {start, start + "z"})
    EXPECT_EQ(status_of([&] { create(other); }), Status::exists);
  EXPECT_EQ(create(start + "y").input(), start + "y");
}

TEST_F(TableWholeness, OfTwoInputsThatRaceToMakeOrAdoptATableOneIsRefused) {
  for (const bool adopts : {false, true}) {
    const auto name = [&](const std::shared_ptr<PageArray>& pages, std::string_view input) {
      return status_of([&] {
        std::ignore =
            adopts ? HashTable::open_any(pages).adopt(input, 2) : HashTable::create(pages, input, kShape);
      });
    };
    for (uint64_t step = 1, steps = 1; step <= steps; ++step) {
      region = {};
      if (adopts) make_earlier_table(Header::kSecondMagic);
      steps = 0;
      Status rival = Status::exists;
      const auto strike = [&] {
        if (++steps == step) rival = name(pages_of(region), "rival");
        return false;
      };
      const Status own = name(pages_of(region, strike), "own");
      EXPECT_THAT((std::array{own, rival}), testing::UnorderedElementsAre(Status::ok, Status::exists))
          << step;
    }
  }
}

TEST_F(TableWholeness, ATableOfAnEarlierReleaseGivesItsPositionsOnlyOnceItIsAdopted) {
  for (const uint64_t magic : {Header::kFirstMagic, Header::kSecondMagic}) {
    make_earlier_table(magic);
    EXPECT_EQ(status_of([&] { open(); }), Status::exists);
    EXPECT_EQ(status_of([&] { create(kInput, {.key_size = sizeof(LongKey), .writers = 4}); }),
              Status::exists);
    EXPECT_THAT(answers(), Each(Status::conflict));
    const HashTable any = HashTable::open_any(pages_of(region));
    EXPECT_EQ(stored_counts_in(any), (Counts{{1, 1}}));

    for (const uint32_t writers : {0, 1, 5})
      EXPECT_EQ(status_of([&] { std::ignore = any.adopt(kInput, writers); }), Status::invalid);
    any.adopt(kInput, 2).writer(0).finish();
    EXPECT_EQ(status_of([&] { std::ignore = any.adopt(kInput, 3); }), Status::exists);
    EXPECT_THAT(answers(), Each(Status::conflict));
    HashTable::Writer writer = create(kInput).writer(1);
    EXPECT_EQ(writer.position(), 9);
    writer.add(Keys{{1}}, 10);
    writer.finish();
    EXPECT_EQ(counts_in(any), (Counts{{1, 2}}));
  }
}

TEST_F(TableWholeness, ATableThatAnEarlierReleaseSealedIsNotWholeUntilItIsAdopted) {
  make_earlier_table(Header::kSecondMagic, Header::Phase::kSealed);
  EXPECT_EQ(status_of([&] { open(); }), Status::exists);
  const HashTable any = HashTable::open_any(pages_of(region));
  EXPECT_EQ(status_of([&] { counts_in(any); }), Status::conflict);
  EXPECT_EQ(any.count_keys_stored(), 1);
  const HashTable::Writer writer = any.adopt(kInput, 2).writer(1);
  EXPECT_EQ(counts_in(any), (Counts{{1, 1}}));
  EXPECT_TRUE(writer.is_finished());
  EXPECT_EQ(writer.position(), 9);
}

}  // namespace
}  // namespace pagepool
