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
    device.write(first, part);
  }
  EXPECT_EQ(read(device, 0, model.size()), model);
  EXPECT_THROW(device.write(model.size(), Data(1)), Error);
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
      Data mine(kSize);
      for (uint8_t round = 1; round <= 100; ++round) {
        ASSERT_TRUE(read(device, writer * kSize, kSize) == mine);
        mine.assign(kSize, std::byte{round});
        device.write(writer * kSize, mine);
      }
    }));
  }
  for (auto& writer : writers) writer.get();
  EXPECT_EQ(read(devices[0], 0, kWriters * kSize), Data(kWriters * kSize, std::byte{100}));
}

TEST(BlockDevice, AWriteOutlastsAnExpiredLease) {
  const LocalPool pool(
      {"--servers", "2", "--memory", "64MiB", "--set", "host_lease=1s", "--set", "silence=30s"});
  BlockDevice device(create_disk(pool), "disk");
  const Data data(2 * kPageSize, std::byte{7});

  for (const char* server : {"s0", "s1"}) pool.signal(server, SIGSTOP);
  auto whole = std::async(std::launch::async, [&] { device.write(0, data); });
  auto parts = std::async(std::launch::async, [&] { device.write(3 * kPageSize + 5, data); });
  std::this_thread::sleep_for(1500ms);
  for (const char* server : {"s0", "s1"}) pool.signal(server, SIGCONT);
  whole.get();
  parts.get();

  EXPECT_EQ(read(device, 0, data.size()), data);
  EXPECT_EQ(read(device, 3 * kPageSize + 5, data.size()), data);
}

}  // namespace
}  // namespace pagepool
