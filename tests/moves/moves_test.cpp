// The promises, on real processes, while pages that 400 hosts have mapped are moved and their server is
// drained.
#include <gmock/gmock.h>

#include <csignal>
#include <future>

#include "protocol/settings.h"
#include "runtime/system.h"
#include "tests/moves/crowd.h"
#include "tests/moves/stopped_host.h"
#include "tests/support/local_pool.h"

namespace pagepool {
namespace {

constexpr size_t kHolders = 400;
constexpr uint64_t kPages = 512;
constexpr const char* kRegion = "table";

/// The parameter is the drain's extra arguments.
class Moves : public testing::TestWithParam<std::vector<std::string>> {
 protected:
  void SetUp() override {
    fill_region();
    sleeper.emplace(pool.config(), kRegion);
    crowd.emplace(pool.config(), kRegion, kHolders, sleeper->report().hot);
  }

  void fill_region() const {
    Client client({.config = pool.config(), .timeout = 30s});
    const Region region = client.create_region(kRegion, kPages);
    for (uint64_t page = kCounterPage + 1; page < kPages; ++page) {
      ASSERT_TRUE(client.write(region, page, Register::page_for(page)).ok());
    }
  }

  template <typename Done>
  void load_until(Done done) {
    for (const Instant end = clock_now() + 2min; !done(); crowd->step()) ASSERT_LT(clock_now(), end);
  }

  /// Runs operator commands, which wait, on another thread.
  template <typename Work>
  void under_load(Work work) {
    std::future<void> ended = std::async(std::launch::async, work);
    load_until([&] { return ended.wait_for(0s) == std::future_status::ready; });
    ended.get();
    const uint64_t reads = crowd->findings().hot_reads;
    load_until([&] { return crowd->findings().hot_reads > reads + kHolders; });
  }

  [[nodiscard]] std::string locate(uint64_t page, const char* role = "primary") const {
    return pool.json({"locate", kRegion, std::to_string(page)}).at(role);
  }

  [[nodiscard]] std::string server_without(uint64_t page) const {
    std::set<std::string> servers{"s0", "s1", "s2"};
    for (const char* role : {"primary", "backup"}) servers.erase(locate(page, role));
    return *servers.begin();
  }

  static Words move_command(uint64_t page, const std::string& server) {
    return {"move", kRegion, std::to_string(page), "--to", server};
  }

  void move_away(uint64_t page) {
    const std::string server = server_without(page);
    pool.json(move_command(page, server));
    EXPECT_EQ(locate(page), server);
  }

  void drain_primary_of(uint64_t page) {
    const std::string server = locate(page);
    std::vector<std::string> command{"drain", server, "--wait"};
    command.insert(command.end(), GetParam().begin(), GetParam().end());
    pool.json(command);
    EXPECT_NE(locate(page), server);
  }

  void expect_promises_kept() {
    crowd->finish();
    const Crowd::Findings& findings = crowd->findings();
    EXPECT_EQ(findings.wrong_reads + sleeper->report().wrong_reads, 0) << "P1";
    EXPECT_EQ(findings.forked_writes, 0) << "P3";
    ASSERT_FALSE(findings.counted.empty());
    EXPECT_EQ(*findings.counted.rbegin() + 1, findings.counted.size()) << "P3, P7";
    EXPECT_EQ(findings.late_calls, 0) << "P5";
    EXPECT_EQ(findings.hard_failures, 0) << "P5";
  }

  LocalPool pool;
  std::optional<StoppedHost> sleeper;
  std::optional<Crowd> crowd;
};

TEST_P(Moves, KeepThePromisesWithAHotPageAndAStoppedHolder) {
  const StoppedHost::Report& report = sleeper->report();
  load_until([&] { return report.reads > 0 && report.hot.floor > 0; });

  // Stopped within its lease, it misses the revocations, and wakes with mappings that are wrong.
  sleeper->stop();
  under_load([&] {
    move_away(kHotPage);
    move_away(kCounterPage);
  });
  const uint64_t reads = report.reads;
  sleeper->resume();
  load_until([&] { return report.reads > reads + 1 || sleeper->has_exited(); });

  // Stopped for a whole drain, which must not wait for it, and past its lease.
  sleeper->stop();
  const Instant lapsed = clock_now() + Settings{}.host_lease;
  under_load([&] { drain_primary_of(kHotPage); });
  load_until([&] { return clock_now() > lapsed; });
  const uint64_t most_reads = report.reads + 1;  // One may have been done, and not yet counted.
  sleeper->resume();
  load_until([&] { return report.refused_read != Status::ok || report.reads > most_reads; });
  ASSERT_EQ(report.refused_read, Status::lease_expired) << "P4";
  load_until([&] { return sleeper->has_exited(); });

  EXPECT_EQ(report.refused_write, Status::lease_expired) << "P4";
  EXPECT_TRUE(report.read_after_renewal);
  expect_promises_kept();
}

// Nothing above keeps a page frozen for as long as a call may take.
TEST_F(Moves, CallsEndInTimeWhenTheTargetStalls) {
  const std::string target = server_without(kHotPage);
  pool.signal(target, SIGSTOP);
  under_load([&] { pool.run(move_command(kHotPage, target)); });
  pool.signal(target, SIGCONT);
  EXPECT_GT(crowd->findings().retries, 0);
  expect_promises_kept();
}

INSTANTIATE_TEST_SUITE_P(Drains, Moves,
                         testing::Values(std::vector<std::string>{},
                                         std::vector<std::string>{"--batch", "1"}),
                         [](const auto& info) { return info.param.empty() ? "Batched" : "PageByPage"; });

TEST(Register, RefusesAStaleAnInventedAndATornPage) {
  Register hot;
  hot.issued = 5;
  ASSERT_TRUE(hot.accept(0, 4, Register::page_for(4)));
  EXPECT_FALSE(hot.accept(hot.floor, 3, Register::page_for(3)));
  EXPECT_FALSE(hot.accept(hot.floor, 6, Register::page_for(6)));
  Page torn = Register::page_for(5);
  torn[kPageSize - 8] = std::byte{4};
  EXPECT_FALSE(hot.accept(hot.floor, 5, torn));
}

}  // namespace
}  // namespace pagepool
