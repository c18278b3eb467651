#include <condition_variable>
#include <random>
#include <thread>

#include "base/mix.h"
#include "tests/table/fake_pages.h"

namespace pagepool {
namespace {

constexpr uint64_t kRecords = 6;

struct Killed {};

/// Writers share most of their keys. The records differ in size, so that batches take one page or two.
std::vector<LongKey> keys_in(uint32_t writer, uint64_t record) {
  std::vector<LongKey> keys(record % 3 == 0 ? 140 : 60);
  for (uint64_t seed = (writer * kRecords + record) * 1000; LongKey & key : keys)
    key[0] = mix_bits(++seed) % 450;
  return keys;
}

/// What the table must hold once each writer has reached its position.
Counts counts_at(const std::vector<uint64_t>& positions) {
  Counts counts;
  for (uint32_t writer = 0; writer < positions.size(); ++writer) {
    for (uint64_t record = 0; record < positions[writer]; ++record) {
      for (const LongKey& key : keys_in(writer, record)) ++counts[key[0]];
    }
  }
  return counts;
}

/// A successor need not cut its input into the same batches, so this flushes after so many records.
void finish(HashTable::Writer writer, uint32_t number, uint64_t flush_every = kRecords) {
  for (uint64_t record = writer.position(); record < kRecords; ++record) {
    writer.add(keys_in(number, record), record + 1);
    if ((record + 1) % flush_every == 0) writer.flush();
  }
  writer.finish();
}

/// Runs a job once for each of its requests, and calls `strike` just before that one.
void strike_at_every_step(const std::function<void(const HashTable&)>& strike) {
  const Counts expected = counts_at({kRecords, kRecords});
  FakeRegion start;
  make_tiny_table(start, 2);
  store(open_in(start).writer(1), keys_in(1, 0), 1);
  for (uint64_t step = 1;; ++step) {
    FakeRegion region = start;
    const HashTable others = open_in(region);
    uint64_t steps = 0;
    try {
      const HashTable victim = open_in(region, [&] {
        if (++steps == step) strike(others);
        return false;
      });
      for (const uint32_t number : {0, 1}) finish(victim.writer(number), number);
      victim.seal();
    } catch (const Killed&) {  // Its successor comes next.
    } catch (const Error& error) {
      ASSERT_THAT(error.status(), testing::AnyOf(Status::conflict, Status::sealed)) << "at step " << step;
    }
    const std::vector positions{others.writer(0).position(), others.writer(1).position()};
    ASSERT_TRUE(stored_counts_in(others) == counts_at(positions)) << "at step " << step;
    for (const uint32_t number : {0, 1}) finish(others.writer(number), number, 2);
    others.seal();
    ASSERT_TRUE(counts_in(others) == expected) << "at step " << step;
    if (steps >= step) continue;

    const hashing::Header header = hashing::Storage(pages_of(region)).header();
    EXPECT_TRUE(header.round >= 3 && header.depth() >= 2 && header.log.doublings >= 1)
        << "too little happened";
    return;
  }
}

TEST(Exactness, ATaskIsKilledAtEveryStep) {
  strike_at_every_step([](const HashTable& /*others*/) { throw Killed(); });
}

TEST(Exactness, ATaskIsPausedAtEveryStepAndWakesAfterItsSuccessor) {
  strike_at_every_step([](const HashTable& others) { finish(others.writer(0), 0, 1); });
}

TEST(Exactness, ATaskIsPausedAtEveryStepWhileAnotherUsesTheLogAgain) {
  strike_at_every_step([](const HashTable& others) { finish(others.writer(1), 1, 1); });
}

/// Runs tasks one at a time, and switches between them before requests, as a seed says.
class Interleaving {
 public:
  using Task = std::function<void(const HashTable&)>;

  Interleaving(FakeRegion& region, unsigned seed, const std::vector<Task>& tasks)
      : dice_(seed), turns_(tasks.size()) {
    for (size_t task = 0; task < tasks.size(); ++task) unfinished_.push_back(task);
    std::vector<std::jthread> threads;
    for (size_t task = 0; task < tasks.size(); ++task)
      threads.emplace_back([&, task] { run(region, task, tasks[task]); });
  }

 private:
  void run(FakeRegion& region, size_t self, const Task& task) {
    // The turn keeps other tasks out. The mutex is not held meanwhile, since a writer takes one of its own.
    const auto before = [&] {
      std::unique_lock held(mutex_);
      if (running_ == self && steps_left_-- == 0) pass_on();
      turns_[self].wait(held, [&] { return running_ == self; });
      return dice_() % 16 == 0;
    };
    EXPECT_THAT(status_of([&] { task(open_in(region, before)); }),
                testing::AnyOf(Status::ok, Status::conflict));
    const std::scoped_lock held(mutex_);
    std::erase(unfinished_, self);
    if (!unfinished_.empty()) pass_on();
  }
  void pass_on() {
    const uint64_t longest = 4U << dice_() % 5;
    steps_left_ = dice_() % longest;
    running_ = unfinished_[dice_() % unfinished_.size()];
    turns_[running_].notify_one();
  }

  std::mutex mutex_;
  std::mt19937 dice_;
  std::vector<std::condition_variable> turns_;
  std::vector<size_t> unfinished_;
  size_t running_ = 0;
  uint64_t steps_left_ = 0;
};

/// Whatever it has flushed must be there, however buckets split under its reads.
void write_and_read_back(const HashTable& table) {
  HashTable::Writer writer = table.writer(2);
  for (uint64_t record = 0; record < kRecords; ++record) {
    const std::vector<LongKey> keys = keys_in(2, record);
    writer.add(keys, record + 1);
    writer.flush();
    const Counts least = counts_at({0, 0, record + 1});
    std::vector<uint64_t> counts(keys.size());
    table.look_up_stored(keys, counts);
    for (size_t i = 0; i < keys.size(); ++i) ASSERT_GE(counts[i], least.at(keys[i][0]));
    Counts scanned = stored_counts_in(table, 2);
    for (const auto& [key, count] : least) ASSERT_GE(scanned[key], count);
  }
  writer.finish();
}

TEST(Exactness, RivalsAndReadersAreInterleavedAndOutcomesAreHidden) {
  const auto writing = [](uint32_t number, uint64_t flush_every) -> Interleaving::Task {
    return [=](const HashTable& table) { finish(table.writer(number), number, flush_every); };
  };
  // It comes late, and a successor must not meet a batch of its predecessor's.
  const Interleaving::Task succeeding = [](const HashTable& table) {
    stored_counts_in(table);
    finish(table.writer(0), 0, 3);
  };
  const Counts expected = counts_at({kRecords, kRecords, kRecords});
  for (unsigned seed = 0; seed < 150 && !HasFailure(); ++seed) {
    FakeRegion region;
    make_tiny_table(region, 3);
    const Interleaving done(region, seed, {writing(0, 1), succeeding, writing(1, 2), write_and_read_back});
    EXPECT_TRUE(counts_in(open_in(region)) == expected) << "with seed " << seed;
  }
}

TEST(Exactness, NoBatchLandsAfterASuccessorHasLearnedItsPosition) {
  const Interleaving::Task preceding = [](const HashTable& table) {
    HashTable::Writer writer = table.writer(0);
    for (uint64_t position = 1; position <= 20; ++position) {
      writer.add(std::vector<LongKey>(1), position);
      writer.flush();
    }
  };
  for (unsigned seed = 0; seed < 500 && !HasFailure(); ++seed) {
    FakeRegion region;
    make_tiny_table(region);
    uint64_t learned = 0;
    const Interleaving::Task succeeding = [&](const HashTable& table) {
      for (std::vector<uint64_t> count(1); count[0] == 0;)
        table.look_up_stored(std::vector<LongKey>(1), count);
      learned = table.writer(0).position();
    };
    const Interleaving done(region, seed, {preceding, succeeding});
    EXPECT_EQ(open_in(region).writer(0).position(), learned) << "with seed " << seed;
  }
}

TEST(Exactness, AJobThatRunsOutOfRoomResumesOnceThereIsMore) {
  for (uint64_t room = 6;; ++room) {
    FakeRegion region{.room = room};
    make_tiny_table(region, 2);
    const HashTable table = open_in(region);
    HashTable::Writer writer = table.writer(0);
    const auto go_on = [&] {
      for (uint64_t record = writer.position(); record < kRecords; ++record)
        writer.add(keys_in(0, record), record + 1);
      writer.finish();
      finish(table.writer(1), 1);
      table.seal();
    };
    const Status status = status_of(go_on);
    region.room = 1000;
    go_on();
    ASSERT_TRUE(counts_in(table) == counts_at({kRecords, kRecords})) << "with room for " << room;
    if (status == Status::ok && room > 10) return;
    ASSERT_EQ(status, Status::no_space);
  }
}

}  // namespace
}  // namespace pagepool
