#include <gmock/gmock.h>

#include <atomic>
#include <csignal>
#include <numeric>
#include <set>
#include <thread>

#include "pagepool/pagepool.hpp"
#include "tests/support/local_pool.h"

namespace pagepool {
namespace {

using namespace std::chrono_literals;
using Pair = std::array<uint64_t, 2>;

class SmallOperations : public testing::Test {
 protected:
  uint64_t word_at(uint64_t page, uint32_t offset) {
    uint64_t word = UINT64_MAX;
    EXPECT_TRUE(client_.read_range(region_, page, offset, std::as_writable_bytes(std::span(&word, 1))).ok());
    return word;
  }

  LocalPool pool_{{"--servers", "2", "--memory", "64MiB", "--set", "silence=30s"}};
  Client client_{{.config = pool_.config(), .timeout = 30s}};
  Region region_ = client_.create_region("small", 16);
};

TEST_F(SmallOperations, EachChangesOnlyItsOwnBytesAndCountsAsOneVersion) {
  EXPECT_EQ(word_at(3, 8), 0);
  EXPECT_EQ(client_.fetch_add(region_, 3, 8, 5).previous, 0);
  EXPECT_EQ(client_.fetch_or(region_, 3, 8, 6).previous, 5);
  EXPECT_EQ(client_.fetch_max(region_, 3, 8, UINT64_MAX).previous, 7);
  EXPECT_EQ(client_.fetch_min(region_, 3, 8, 9).previous, UINT64_MAX);
  EXPECT_EQ(client_.fetch_min(region_, 3, 8, 10).version, 5);

  Swap<Pair> swap{.expected = {9, 1}, .desired = {20, 30}};
  const Request refused = client_.compare_swap(region_, 3, 8, swap);
  EXPECT_EQ(refused.status, Status::conflict);
  EXPECT_EQ(refused.version, 5);
  swap.expected = swap.found;
  EXPECT_EQ(client_.compare_swap(region_, 3, 8, swap).version, 6);
  const std::array<std::byte, 3> last{std::byte{1}, std::byte{2}, std::byte{3}};
  EXPECT_EQ(client_.write_range(region_, 3, kPageSize - 3, last).version, 7);

  std::array<uint64_t, kPageSize / 8> expected{0, 20, 30};
  expected.back() = 0x0302'0100'0000'0000;
  auto page = expected;
  page.fill(1);
  ASSERT_TRUE(client_.read(region_, 3, std::as_writable_bytes(std::span(page))).ok());
  EXPECT_EQ(page, expected);

  std::vector<std::byte> bytes(kPageSize + 1);
  Swap<uint64_t> word;
  std::vector<Request> misfits{Request::read_range(region_, 3, 0, bytes),
                               Request::read_range(region_, 3, 0, {}),
                               Request::write_range(region_, 3, kPageSize - 2, last),
                               Request::write_range(region_, 3, UINT32_MAX, last),
                               Request::compare_swap(region_, 3, kPageSize - 8, swap),
                               Request::compare_swap(region_, 3, 4, word),
                               Request::fetch_max(region_, 3, kPageSize, 1)};
  EXPECT_FALSE(client_.run(misfits));
  EXPECT_THAT(misfits, testing::Each(testing::Field(&Request::status, Status::invalid)));
  EXPECT_EQ(client_.read_range(region_, 3, 0, std::span(bytes).first(kPageSize)).version, 7);
}

TEST_F(SmallOperations, BatchesOnOnePageKeepTheirOrderAndLandOnceThroughDoubts) {
  constexpr uint64_t kBatch = 3000;
  std::jthread pauses([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      for (const int signal : {SIGSTOP, SIGCONT}) {
        pool_.signal("s0", signal);
        std::this_thread::sleep_for(30ms);
      }
    }
  });
  uint64_t sum = 0;
  // Only a livelock reaches it: a batch takes under a second.
  const auto give_up = std::chrono::steady_clock::now() + 2min;
  for (int shared_doubts = 0; shared_doubts < 2;) {
    Request add = Request::fetch_add(region_, 5, 0, 1);
    add.timeout = 20ms;
    std::vector<Request> batch(kBatch, add);
    for (int runs = 1; !client_.run(batch); ++runs) {
      const auto doubts = std::ranges::count(batch, true, &Request::in_doubt);
      shared_doubts += doubts > 1 ? 1 : 0;
      ASSERT_TRUE(std::chrono::steady_clock::now() < give_up)
          << "after " << runs << " runs of batch " << sum / kBatch + 1 << ", "
          << std::ranges::count_if(batch, &Request::ok) << " additions have landed and " << doubts
          << " are in doubt";
    }
    ASSERT_TRUE(shared_doubts >= 2 || std::chrono::steady_clock::now() < give_up)
        << sum / kBatch + 1 << " batches have landed, and " << shared_doubts << " runs shared a doubt";
    for (const Request& done : batch) {
      ASSERT_EQ(done.previous, sum);
      ASSERT_EQ(done.version, ++sum);
    }
  }
  EXPECT_EQ(word_at(5, 0), sum);
}

TEST(Tallies, TwoClientsCountEachKeyExactlyThroughADrainAndAKill) {
  constexpr uint64_t kPages = 512;
  constexpr uint32_t kSlots = 8;
  constexpr uint64_t kKeys = kPages * kSlots;
  const LocalPool pool{{"--servers", "4", "--memory", "64MiB"}};
  Client reader{{.config = pool.config(), .timeout = 60s}};
  const Region table = reader.create_region("counts", kPages);
  std::atomic<uint64_t> rounds = 0;
  const auto count = [&](const std::stop_token& stop, uint64_t stride) {
    Client client{{.config = pool.config(), .timeout = 60s}};
    const Region region = client.open_region("counts");
    std::vector<Tally> added;
    for (uint64_t i = 0; i < kKeys; ++i) added.push_back({i * stride % kKeys, 1});
    std::vector<Request> batch;
    for (const Tally& each : added)
      batch.push_back(Request::tally(region, each.key % kPages, 0, kSlots, each));
    for (; !stop.stop_requested(); ++rounds) {
      for (bool done = client.run_anew(batch); !done; done = client.run_unfinished(batch)) {
        ASSERT_THAT(batch, testing::Each(testing::Field(&Request::status,
                                                        testing::AnyOf(Status::ok, Status::lease_expired))));
        client.renew();
      }
    }
  };
  {
    const std::array counters{std::jthread(count, 1), std::jthread(count, 1237)};
    const auto await_rounds = [&] {
      for (const uint64_t enough = rounds + 4; rounds < enough && !HasFailure();)
        std::this_thread::sleep_for(1ms);
    };
    await_rounds();
    pool.json({"drain", "s0", "--wait"});
    await_rounds();
    pool.signal("s1", SIGKILL);
    await_rounds();
  }

  std::set<uint64_t> keys;
  for (uint64_t page = 0; page < kPages; ++page) {
    std::array<Tally, kSlots> slots;
    ASSERT_TRUE(reader.read_range(table, page, 0, std::as_writable_bytes(std::span(slots))).ok());
    for (const Tally& slot : slots) {
      ASSERT_EQ(slot.count, rounds);
      keys.insert(slot.key);
    }
  }
  EXPECT_EQ(keys.size(), kKeys);
  EXPECT_EQ(reader.tally(table, 0, 0, kSlots, {kKeys, 1}).status, Status::conflict);
}

}  // namespace
}  // namespace pagepool
