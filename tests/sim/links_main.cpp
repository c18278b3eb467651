#include "base/check.h"
#include "batch_options.h"
#include "links/promises.h"

namespace pagepool::sim {
namespace {

constexpr std::string_view kHeading =
    "All figures are simulated, with the data scaled down. docs/internals/testing.md explains them.\n"
    "                                             queue   RTT |         % of   most   most  longest queue, "
    "us "
    "            p99, us        expired\n"
    "seed chore            accesses   pool Mbit/s   KiB    us |     ms  link asking frozen before     in    "
    "out "
    "drops before  usual overall credits\n";

Tally run_story(const Story& story, uint64_t seed) {
  const Findings found = study(story, seed);
  fmt::print("{:>4} {} | {:>6} {:>5.1f} {:>6} {:>6} {:>6} {:>6} {:>6} {:>5} {:>6} {:>6} {:>7} {:>7}\n", seed,
             story.describe(), found.length / 1ms, 100 * found.rate, found.senders, found.frozen,
             std::max(found.queues_before.in, found.queues_before.out) / 1us, found.queues.in / 1us,
             found.queues.out / 1us, found.queues.drops, found.p99_before.overall / 1us,
             found.p99.usual / 1us, found.p99.overall / 1us, found.expired_credits);
  std::fflush(stdout);
  const std::string broken = broken_promises(story, found);
  POOL_CHECK(broken.empty(), "{}", broken);
  return {};
}

int run(int argc, char** argv) {
  CLI::App app("Runs pagepool's copies behind simulated links, and checks what their scheduler promises.");
  Batch batch{.seeds = 15, .most_failures = 1000};
  uint32_t slowdown = 0;
  declare(app, batch);
  app.add_option("--tarnby", slowdown, "Use Tarnby's pool, with its rates divided by this, and draw no other")
      ->check(CLI::Range(1, 25));
  uint32_t measured_at = 0;
  app.add_option("--measured-at", measured_at,
                 "Servers measure their links, which are then this many times as fast")
      ->check(CLI::Range(1, 100));
  CLI11_PARSE(app, argc, argv);

  fmt::print("{}", kHeading);
  const BatchResult result = run_batch(batch, [&](uint64_t seed) {
    const std::vector<Story> stories =
        slowdown == 0 ? std::vector{draw_story(seed)} : tarnby_stories(slowdown);
    Story story = stories.at((seed - 1) % stories.size());
    if (measured_at > 0) story.measured_at = measured_at;
    return run_story(story, seed);
  });
  fmt::print("{} seeds passed, {} failed\n", result.passed, result.failed.size());
  return result.failed.empty() ? 0 : 1;
}

}  // namespace
}  // namespace pagepool::sim

int main(int argc, char** argv) { return pagepool::sim::run(argc, argv); }
