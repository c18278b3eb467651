#include <gmock/gmock.h>

#include <csignal>
#include <numeric>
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
  for (int shared_doubts = 0; shared_doubts < 2;) {
    Request add = Request::fetch_add(region_, 5, 0, 1);
    add.timeout = 20ms;
    std::vector<Request> batch(kBatch, add);
    while (!client_.run(batch))
      shared_doubts += std::ranges::count(batch, true, &Request::in_doubt) > 1 ? 1 : 0;
    for (const Request& done : batch) {
      ASSERT_EQ(done.previous, sum);
      ASSERT_EQ(done.version, ++sum);
    }
  }
  EXPECT_EQ(word_at(5, 0), sum);
}

}  // namespace
}  // namespace pagepool
