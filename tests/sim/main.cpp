#include <CLI/CLI.hpp>
#include <fstream>
#include <iterator>
#include <thread>

#include "base/check.h"
#include "checks/overlaps.h"
#include "runner.h"
#include "trial.h"

namespace pagepool::sim {
namespace {

constexpr uint32_t kMostDefaultJobs = 16;
/// One seed in this many is run twice, to show that it replays.
constexpr uint64_t kReplayInterval = 25;

Tally run_seed(uint64_t seed, std::string_view kind, bool prints_digest) {
  const TrialResult result = run_trial(seed, false, kind);
  if (seed % kReplayInterval == 0) {
    POOL_CHECK(run_trial(seed, false, kind).digest == result.digest, "the seed does not replay exactly");
  }
  if (prints_digest) {
    fmt::print("seed {} has digest {:016x}\n", seed, result.digest);
    std::ignore = std::fflush(stdout);
  }
  return result.tally;
}

/// Prints those of `wanted` that no seed reached. True if there are none.
bool reached_all(std::vector<std::string> wanted, const Tally& tally) {
  std::erase_if(wanted, [&](const std::string& name) { return tally.contains(name); });
  for (const std::string& name : wanted) fmt::print("never reached: {}\n", name);
  return wanted.empty();
}

int run(int argc, char** argv) {
  CLI::App app("Runs pagepool's state machines through seeded faults, and checks every promise.");
  Batch batch{.jobs = std::clamp(std::thread::hardware_concurrency(), 1U, kMostDefaultJobs)};
  bool trace = false;
  bool counts = false;
  bool digests = false;
  bool pairs = false;
  std::string branches;
  std::string kind;
  app.add_option("--first", batch.first, "The first seed")->capture_default_str();
  app.add_option("--seeds", batch.seeds, "How many seeds")->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--jobs", batch.jobs, "How many at a time")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  app.add_option("--most-failures", batch.most_failures, "Stop after this many")->capture_default_str();
  app.add_option("--branches", branches, "Fail unless each branch in this file is reached")
      ->check(CLI::ExistingFile);
  app.add_flag("--pairs", pairs, "Fail unless every two activities that can meet have met");
  app.add_option("--kind", kind, "Run this kind of trial alone, with every seed")
      ->check(CLI::IsMember(kinds_of_trial()));
  app.add_flag_callback(
      "--retell", [&] { batch.stride = kStories; }, "Take only seeds that have the first one's plan");
  app.add_flag("--counts", counts, "Print how often each rare branch was reached");
  app.add_flag("--digests", digests, "Print each history's digest, to show that a change alters none");
  app.add_flag("--trace", trace,
               "Run the first seed alone, and print every message, commit, fault and result");
  CLI11_PARSE(app, argc, argv);

  if (trace) {
    fmt::print("passed with digest {:016x}\n", run_trial(batch.first, true, kind).digest);
    return 0;
  }
  const BatchResult result = run_batch(batch, [&](uint64_t seed) { return run_seed(seed, kind, digests); });
  if (counts) {
    for (const auto& [event, times] : result.tally) fmt::print("{:>12} {}\n", times, event);
  }
  fmt::print("{} seeds passed, {} failed\n", result.passed, result.failed.size());
  if (!result.failed.empty()) {
    fmt::print("To see one: {} --trace --first {}{}\n", argv[0], result.failed.front(),
               kind.empty() ? "" : " --kind " + kind);
    return 1;
  }
  std::ifstream file(branches);
  std::vector<std::string> wanted{std::istream_iterator<std::string>(file), {}};
  if (pairs) std::ranges::transform(possible_meetings(), std::back_inserter(wanted), &Meeting::name);
  return reached_all(std::move(wanted), result.tally) ? 0 : 1;
}

}  // namespace
}  // namespace pagepool::sim

int main(int argc, char** argv) { return pagepool::sim::run(argc, argv); }
