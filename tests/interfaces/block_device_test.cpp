#include "bindings/nbdkit/block_device.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <random>
#include <thread>

#include "tests/support/local_pool.h"

namespace pagepool {
namespace {

using namespace std::chrono_literals;
using Connection = BlockDevice::Connection;
using Data = std::vector<std::byte>;

Options create_disk(const LocalPool& pool) {
  pool.json({"region", "create", "disk", "--size", "32KiB"});
  return {.config = pool.config(), .timeout = 30s};
}

Data read(BlockDevice& device, uint64_t offset, size_t size) {
  Data data(size);
  device.read(offset, data);
  return data;
}

TEST(BlockDevice, BehavesLikeAnArrayOfBytes) {
  const LocalPool pool;
  BlockDevice device(create_disk(pool), "disk");
  Connection connection(device);
  Data model(device.size());
  std::mt19937 random(1);
  // Ends fall on the boundary of a page, or a byte to either side, as often as anywhere else.
  const auto place = [&] {
    return random() % 2 == 0 ? random() % model.size() : (random() % 7 + 1) * kPageSize + random() % 3 - 1;
  };
  for (int round = 0; round < 300; ++round) {
    const auto [first, end] = std::minmax({place(), place()});
    const std::span part = std::span(model).subspan(first, end - first);
    ASSERT_TRUE(std::ranges::equal(read(device, first, part.size()), part));
    std::ranges::generate(part, [&] { return static_cast<std::byte>(random()); });
    connection.write(first, part);
  }
  EXPECT_EQ(read(device, 0, model.size()), model);
  EXPECT_THROW(connection.write(model.size(), Data(1)), Error);
}

TEST(BlockDevice, NeighboursInOnePageNeverUndoEachOther) {
  constexpr size_t kWriters = 6;
  constexpr size_t kSize = 1000;
  const LocalPool pool;
  const Options options = create_disk(pool);
  std::array<BlockDevice, 2> devices{{{options, "disk"}, {options, "disk"}}};

  std::vector<std::future<void>> writers;
  for (size_t writer = 0; writer < kWriters; ++writer) {
    writers.push_back(std::async(std::launch::async, [&device = devices.at(writer % 2), writer] {
      Connection connection(device);
      Data mine(kSize);
      for (uint8_t round = 1; round <= 100; ++round) {
        ASSERT_TRUE(read(device, writer * kSize, kSize) == mine);
        mine.assign(kSize, std::byte{round});
        connection.write(writer * kSize, mine);
      }
    }));
  }
  for (auto& writer : writers) writer.get();
  EXPECT_EQ(read(devices[0], 0, kWriters * kSize), Data(kWriters * kSize, std::byte{100}));
}

TEST(BlockDevice, AConnectionThatSawALapseWritesNoMore) {
  const LocalPool pool(
      {"--servers", "2", "--memory", "64MiB", "--set", "host_lease=3s", "--set", "silence=30s"});
  BlockDevice device(create_disk(pool), "disk");
  const Data data(2 * kPageSize, std::byte{7});
  Connection busy(device);
  Connection idle(device);
  read(device, 0, 1);  // Until a server has answered, there is no lease to lapse.

  for (const char* server : {"s0", "s1"}) pool.signal(server, SIGSTOP);
  EXPECT_THROW(busy.write(0, data), Error);
  for (const char* server : {"s0", "s1"}) pool.signal(server, SIGCONT);
  EXPECT_EQ(read(device, 3 * kPageSize + 5, data.size()), Data(data.size()));
  EXPECT_THROW(idle.write(3 * kPageSize + 5, data), Error);
  idle.flush();
  EXPECT_EQ(read(device, 3 * kPageSize + 5, data.size()), Data(data.size()));

  Connection(device).write(3 * kPageSize + 5, data);
  EXPECT_EQ(read(device, 3 * kPageSize + 5, data.size()), data);
}

TEST(BlockDevice, AFlushShutsOutAConnectionThatHasHungUp) {
  const LocalPool pool;
  BlockDevice device(create_disk(pool), "disk");
  Connection gone(device, [] { return true; });
  Connection staying(device);
  gone.flush();
  gone.write(0, Data(1, std::byte{1}));
  Connection(device).flush();
  staying.write(0, Data(1, std::byte{2}));
  EXPECT_THROW(gone.write(0, Data(1, std::byte{3})), Error);
  EXPECT_EQ(read(device, 0, 1), Data(1, std::byte{2}));
}

TEST(BlockDevice, OnlyWhatMayFollowAHangUpShutsItsConnectionOut) {
  const LocalPool pool;
  BlockDevice device(create_disk(pool), "disk");
  bool has_hung_up = false;
  Connection going(device, [&] { return has_hung_up; });
  Connection staying(device);
  staying.write(0, Data(1, std::byte{1}));
  going.write(0, Data(1, std::byte{2}));
  has_hung_up = true;
  going.write(0, Data(1, std::byte{3}));
  staying.write(0, Data(1, std::byte{4}));
  EXPECT_THROW(going.write(0, Data(1, std::byte{5})), Error);
  EXPECT_EQ(read(device, 0, 1), Data(1, std::byte{4}));
}

/// Its hang-up never shows.
Connection remote_connection(BlockDevice& device) {
  return Connection(
      device, [] { return false; }, Connection::Peer::remote);
}

TEST(BlockDevice, ARemoteConnectionWritesNoByteThatAnotherHasWrittenSinceItOpened) {
  const LocalPool pool;
  BlockDevice device(create_disk(pool), "disk");
  Connection older = remote_connection(device);
  Connection newer = remote_connection(device);
  older.write(0, Data(2, std::byte{1}));
  newer.write(2, Data(2, std::byte{2}));
  Connection(device).write(4, Data(1, std::byte{3}));
  EXPECT_THROW(newer.write(1, Data(2, std::byte{9})), Error);
  EXPECT_THROW(older.write(1, Data(2, std::byte{9})), Error);
  EXPECT_THROW(older.write(4, Data(1, std::byte{9})), Error);
  // A write that was refused takes no bytes from their writer.
  older.write(1, Data(1, std::byte{4}));
  newer.write(2, Data(1, std::byte{5}));
  EXPECT_EQ(read(device, 0, 5), (Data{std::byte{1}, std::byte{4}, std::byte{5}, std::byte{2}, std::byte{3}}));

  remote_connection(device).write(0, Data(5, std::byte{6}));
  EXPECT_THROW(older.write(0, Data(1, std::byte{9})), Error);
  EXPECT_EQ(read(device, 0, 5), Data(5, std::byte{6}));
}

TEST(BlockDevice, AFlushShutsOutTheOtherRemoteConnectionsWhateverTheirAge) {
  const LocalPool pool;
  BlockDevice device(create_disk(pool), "disk");
  Connection older = remote_connection(device);
  Connection flushing = remote_connection(device);
  Connection newer = remote_connection(device);
  flushing.flush();
  for (Connection* other : {&older, &newer}) {
    EXPECT_THROW(other->write(1, Data(1, std::byte{9})), Error);
    EXPECT_THROW(other->flush(), Error);
  }
  flushing.write(0, Data(1, std::byte{1}));
  flushing.flush();
  EXPECT_EQ(read(device, 0, 2), (Data{std::byte{1}, std::byte{0}}));
}

TEST(BlockDevice, ALateFlushDoesNotShutOutAClientThatHasConnectedAgain) {
  const LocalPool pool;
  BlockDevice device(create_disk(pool), "disk");
  Connection before = remote_connection(device);
  before.write(0, Data(1, std::byte{1}));
  Connection again = remote_connection(device);
  again.write(0, Data(1, std::byte{2}));
  EXPECT_THROW(before.flush(), Error);
  again.write(0, Data(1, std::byte{3}));
  again.flush();
  EXPECT_EQ(read(device, 0, 1), Data(1, std::byte{3}));
}

TEST(BlockDevice, AFlushSettlesADoubtAboutASealedPage) {
  const LocalPool pool(
      {"--servers", "2", "--memory", "64MiB", "--set", "host_lease=60s", "--set", "silence=30s"});
  Options options = create_disk(pool);
  options.timeout = 3s;
  BlockDevice device(options, "disk");
  Connection connection(device);
  connection.write(0, Data(1, std::byte{1}));
  for (const char* server : {"s0", "s1"}) pool.signal(server, SIGSTOP);
  EXPECT_THROW(connection.write(0, Data(1, std::byte{2})), Error);
  for (const char* server : {"s0", "s1"}) pool.signal(server, SIGCONT);
  pool.json({"region", "seal", "disk"});
  EXPECT_NO_THROW(connection.flush());
}

TEST(BlockDevice, ALargeRequestHasOneTimeout) {
  const LocalPool pool(
      {"--servers", "2", "--memory", "64MiB", "--set", "host_lease=60s", "--set", "silence=30s"});
  pool.json({"region", "create", "disk", "--size", "1MiB"});
  BlockDevice device({.config = pool.config(), .timeout = 200ms, .max_in_flight = 1}, "disk");
  for (const char* server : {"s0", "s1"}) pool.signal(server, SIGSTOP);
  const auto began = std::chrono::steady_clock::now();
  EXPECT_THROW(read(device, 0, device.size()), Error);
  EXPECT_LT(std::chrono::steady_clock::now() - began, 10s) << "a timeout for each page is 51 s";
  for (const char* server : {"s0", "s1"}) pool.signal(server, SIGCONT);
}

TEST(ByteRanges, HoldsExactlyWhatWasAdded) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    ByteRanges ranges;
    std::array<bool, 64> model{};
    for (int step = 0; step < 30; ++step) {
      const size_t begin = random() % 56;
      const std::span part = std::span(model).subspan(begin, 1 + random() % 8);
      ASSERT_EQ(ranges.overlaps(begin, begin + part.size()), std::ranges::count(part, true) > 0);
      if (step % 3 != 0) continue;
      ranges.add(begin, begin + part.size());
      std::ranges::fill(part, true);
    }
  }
}

TEST(ByteRanges, GivesUpOnlyItsNarrowestGaps) {
  constexpr uint64_t kFar = uint64_t{1} << 40;
  ByteRanges ranges;
  ranges.add(kFar, kFar + 1);
  for (uint64_t i = 0; i < ByteRanges::kMostRanges; ++i) ranges.add(i * 10, i * 10 + 1);
  for (uint64_t i = 0; i < ByteRanges::kMostRanges; ++i) ASSERT_TRUE(ranges.overlaps(i * 10, i * 10 + 1));
  EXPECT_TRUE(ranges.overlaps(kFar, kFar + 1));
  EXPECT_TRUE(ranges.overlaps(1, 10));
  EXPECT_FALSE(ranges.overlaps(ByteRanges::kMostRanges * 10, kFar));
}

TEST(WriteLine, NoWriteOvertakesOneThatWaits) {
  const WriteLine::Deadline at_once{};
  WriteLine line;
  std::optional<WriteLine::Place> first(std::in_place, line, 0, 1);
  std::optional<WriteLine::Place> waiting(std::in_place, line, 1, 2);
  const WriteLine::Place later(line, 2, 2);
  EXPECT_TRUE(WriteLine::Place(line, 3, 9).await_turn(at_once));
  EXPECT_FALSE(waiting->await_turn(at_once));
  EXPECT_FALSE(later.await_turn(at_once));
  first.reset();
  EXPECT_TRUE(waiting->await_turn(at_once));
  waiting.reset();
  EXPECT_TRUE(later.await_turn(at_once));
}

TEST(WriteLine, AFlushWaitsForEarlierWritesAndNeedsNoIdleMoment) {
  WriteLine line;
  auto write = std::make_unique<WriteLine::Place>(line, 0, 0);
  EXPECT_FALSE(line.await_all({}));
  auto flush =
      std::async(std::launch::async, [&] { return line.await_all(std::chrono::steady_clock::now() + 60s); });
  // Each write arrives before the last has left.
  while (flush.wait_for(1ms) != std::future_status::ready)
    write = std::make_unique<WriteLine::Place>(line, 0, 0);
  EXPECT_TRUE(flush.get());
}

}  // namespace
}  // namespace pagepool
