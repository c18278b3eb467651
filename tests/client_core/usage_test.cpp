// What a client tells the directory of its accesses.
#include "tests/client_core/client_story.h"

namespace pagepool {
namespace {

TEST(UsageMeter, CountsTheBytesThatEachOperationCarries) {
  UsageMeter meter;
  meter.on_busy(Instant{1h});
  meter.count({.operation = Operation::read}, false);
  meter.count({.operation = Operation::write_if}, false);
  meter.count({.operation = Operation::fetch_add}, false);
  Request part{.operation = Operation::read_range};
  part.length = 64;
  for (const bool fills_cache : {false, true}) meter.count(part, fills_cache);
  meter.on_idle(Instant{1h});
  EXPECT_EQ(meter.take(Instant{1h}), (ClientUsage{3, 2, 2 * kPageSize + 64, kPageSize + 8}));
}

TEST(UsageMeter, ARestCountsOnceTheClientWorksAgainAndNotForLong) {
  UsageMeter meter;
  Instant now{1h};
  for (const auto& [rest, elapsed] : {std::pair(0s, 1s), {2s, 3s}, {60s, 5s}}) {
    now += rest;
    EXPECT_EQ(meter.take(now), ClientUsage{});
    meter.on_busy(now);
    meter.on_idle(now + 10ms);
    now += 1s;
    EXPECT_EQ(meter.take(now),
              (ClientUsage{.elapsed_us = static_cast<uint64_t>(elapsed / 1us), .waited_us = 10'000}));
  }
}

class Usages : public ClientStory {
 protected:
  ClientUsage reported_after_two_reads_at_once() {
    std::array<Request, 2> reads{Request::read(region, 0, buffer), Request::read(region, 1, buffer)};
    for (Request& read : reads) submit(read);
    const auto sent = network.take<Access>(link(kA));
    for (const auto& access : sent) {
      now += 10ms;
      answer(kA, access.message, Verdict::kDone);
    }
    EXPECT_EQ(finished.size(), 2);
    const LinkId first = directory();
    pass(1s, false);
    return network.take_one<Presence>(first).usage;
  }
};

TEST_F(Usages, AccessesThatOverlapWaitOnce) {
  join();
  const ClientUsage usage = reported_after_two_reads_at_once();
  EXPECT_EQ(usage.reads, 2);
  EXPECT_EQ(usage.waited_us, 20'000);
  EXPECT_GT(usage.elapsed_us, usage.waited_us);
}

}  // namespace
}  // namespace pagepool
