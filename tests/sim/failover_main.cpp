#include <array>

#include "base/check.h"
#include "batch_options.h"
#include "failover/study.h"
#include "protocol/settings.h"

namespace pagepool::sim::failover {
namespace {

constexpr std::string_view kHeading =
    "All figures are simulated. docs/internals/testing.md explains them.\n"
    "                machines | evicted longest failed          asked the   whole     p99, us\n"
    "seed fault pool x guests |      ms wait ms  calls refusals directory      ms  repair settled\n";
constexpr std::array kFaults{"kill", "stop", "stall"};
constexpr std::array<std::pair<uint32_t, uint32_t>, 3> kMachinesAndGuests{{{400, 0}, {50, 4}, {4, 0}}};

Tally run_story(Story story, uint64_t seed) {
  const size_t fault = (seed - 1) / kMachinesAndGuests.size() % kFaults.size();
  story.fault = static_cast<Fault>(fault);
  std::tie(story.machines, story.guests) = kMachinesAndGuests.at((seed - 1) % kMachinesAndGuests.size());
  const Findings found = study(story, seed);
  fmt::print("{:>4} {:5} {:>4} {:>4}x{:<3} | {:>7} {:>7} {:>6} {:>8} {:>9} {:>7} {:>7} {:>7}\n", seed,
             kFaults.at(fault), story.servers, story.machines, story.guests, found.evicted / 1ms,
             found.longest / 1ms, found.failed, found.refusals, found.inquiries, found.whole / 1ms,
             found.p99_in_repair / 1us, found.p99_settled / 1us);
  std::fflush(stdout);
  const std::string broken = broken_promises(story, found);
  POOL_CHECK(broken.empty(), "{}", broken);
  return {};
}

int run(int argc, char** argv) {
  CLI::App app("Fails one server of a simulated pool under load, and checks how long accesses wait.");
  Batch batch{.seeds = kFaults.size() * kMachinesAndGuests.size(), .most_failures = 1000};
  Story story{.servers = 13, .copies = 20'000};
  declare(app, batch);
  app.add_option("--servers", story.servers, "How many servers")
      ->check(CLI::Range(4, 128))
      ->capture_default_str();
  app.add_option("--copies", story.copies, "Written pages on each server")
      ->check(CLI::Range(1000, 1'000'000))
      ->capture_default_str();
  int64_t silence_ms = Settings{}.silence / 1ms;
  app.add_option("--silence", silence_ms, "That setting, in ms")
      ->check(CLI::Range(40, 1000))
      ->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  story.silence = silence_ms * 1ms;

  fmt::print("{}", kHeading);
  const BatchResult result = run_batch(batch, [&](uint64_t seed) { return run_story(story, seed); });
  fmt::print("{} seeds passed, {} failed\n", result.passed, result.failed.size());
  return result.failed.empty() ? 0 : 1;
}

}  // namespace
}  // namespace pagepool::sim::failover

int main(int argc, char** argv) { return pagepool::sim::failover::run(argc, argv); }
