// Holds random programs to docs/reference/batches.md. --gtest_random_seed=N draws other programs.
#include "tests/client/random_program.h"

#include <csignal>
#include <set>
#include <thread>

#include "protocol/operations.h"
#include "tests/client/connected.h"

namespace pagepool {
namespace {

using Manner = RandomProgram::Manner;
using testing::IsEmpty;

/// The seeds of the programs in which each thing happened.
struct Findings {
  std::set<uint32_t> endless;
  std::set<uint32_t> refused;           ///< A request was refused, or lost its outcome.
  std::set<uint32_t> writes_reordered;  ///< A write landed after a newer one to the same bytes.
  std::set<uint32_t> reads_reordered;   ///< A read missed an older write to its page, or saw a newer one.
  std::set<uint32_t> miscounted;        ///< A page took more or fewer writes than were reported.
  size_t failures = 0;
};

void check_order(const RandomProgram& program, uint32_t seed, Findings& findings) {
  for (const RandomProgram::Access& first : program.accesses()) {
    const Request& older = first.result;
    if (!older.ok()) findings.refused.insert(seed);
    for (const RandomProgram::Access& second : program.accesses()) {
      const Request& newer = second.result;
      if (first.age >= second.age || !older.ok() || !newer.ok() || older.page != newer.page) continue;
      const bool is_in_order =
          is_write(newer.operation) ? older.version < newer.version : older.version <= newer.version;
      if (is_in_order) continue;
      const bool both_add = older.operation == Operation::fetch_add && newer.operation == older.operation;
      if (is_write(older.operation) != is_write(newer.operation)) {
        findings.reads_reordered.insert(seed);
      } else if (is_write(older.operation) && older.offset == newer.offset && !both_add) {
        findings.writes_reordered.insert(seed);
      }
    }
  }
}

/// `last` is one more write, which has shut out those that are in doubt.
bool is_counted_right(const RandomProgram& program, const Request& last) {
  uint64_t landed = 1;
  uint64_t in_doubt = 0;
  for (const RandomProgram::Access& access : program.accesses()) {
    if (access.result.page != last.page || !is_write(access.result.operation)) continue;
    landed += access.result.ok() ? 1 : 0;
    in_doubt += access.result.in_doubt ? 1 : 0;
  }
  return last.version >= landed && last.version <= landed + in_doubt;
}

class RandomPrograms : public testing::Test {
 protected:
  static constexpr uint32_t kProgramsInClient = 25;

  /// Their clients have from two to eight places, so that submit() cuts their calls.
  Findings run(Manner manner, uint32_t count) {
    Findings findings;
    const Region region = Client(options(1)).create_region("words", count * RandomProgram::kPages);
    std::optional<Client> client;
    for (uint32_t index = 0; index < count; ++index) {
      if (index % kProgramsInClient == 0)
        client.emplace(options(2 + index / kProgramsInClient % 7)).open_region(region.name);
      const uint32_t seed = GTEST_FLAG_GET(random_seed) * count + index;
      const uint64_t first_page = index * RandomProgram::kPages;
      RandomProgram program(*client, region, first_page, manner, seed);
      if (!program.run()) findings.endless.insert(seed);
      findings.failures += program.failures();
      check_order(program, seed, findings);
      std::vector<Request> last;
      for (uint64_t page = 0; page < RandomProgram::kPages; ++page)
        last.push_back(Request::fetch_add(region, first_page + page, 64, 0));
      EXPECT_TRUE(client->run(last));
      for (const Request& each : last) {
        if (!is_counted_right(program, each)) findings.miscounted.insert(seed);
      }
    }
    EXPECT_GT(findings.failures, count);
    EXPECT_THAT(findings.endless, IsEmpty());
    EXPECT_THAT(findings.miscounted, IsEmpty());
    return findings;
  }

  void expect_fair_programs_in_order(uint32_t count) {
    const Findings findings = run(Manner::kFair, count);
    EXPECT_THAT(findings.refused, IsEmpty());
    EXPECT_THAT(findings.writes_reordered, IsEmpty());
    EXPECT_THAT(findings.reads_reordered, IsEmpty());
  }

  void expect_wild_programs_writes_in_order(uint32_t count) {
    const Findings findings = run(Manner::kWild, count);
    EXPECT_THAT(findings.refused, testing::Not(IsEmpty()));
    EXPECT_THAT(findings.writes_reordered, IsEmpty());
  }

  /// For as long as it lives, so that requests fail while others wait behind them.
  [[nodiscard]] std::jthread pause_a_server_often() const {
    return std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        for (const int signal : {SIGSTOP, SIGCONT}) {
          pool.signal("s0", signal);
          std::this_thread::sleep_for(6ms);
        }
      }
    });
  }

  [[nodiscard]] Options options(size_t places) const {
    return {.config = pool.config(), .timeout = 30s, .max_in_flight = places};
  }

  LocalPool pool{{"--servers", "2", "--memory", "64MiB", "--set", "silence=30s", "--set", "host_lease=60s"}};
};

TEST_F(RandomPrograms, FairOnesKeepEachPagesOrderAndAreNeverRefused) { expect_fair_programs_in_order(500); }

TEST_F(RandomPrograms, WildOnesNeverPutAWriteOverANewerOne) { expect_wild_programs_writes_in_order(500); }

TEST_F(RandomPrograms, FairOnesKeepTheirOrderThroughPauses) {
  const std::jthread pauses = pause_a_server_often();
  expect_fair_programs_in_order(100);
}

TEST_F(RandomPrograms, WildOnesKeepTheirWritesOrderThroughPauses) {
  const std::jthread pauses = pause_a_server_often();
  expect_wild_programs_writes_in_order(100);
}

TEST_F(RandomPrograms, TheChecksCatchOnesThatSendWhatWasRefused) {
  const Findings findings = run(Manner::kDefiant, 100);
  EXPECT_THAT(findings.writes_reordered, testing::Not(IsEmpty()));
  EXPECT_THAT(findings.reads_reordered, testing::Not(IsEmpty()));
}

}  // namespace
}  // namespace pagepool
