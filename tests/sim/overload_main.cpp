#include "base/check.h"
#include "batch_options.h"
#include "overload/study.h"

namespace pagepool::sim::overload {
namespace {

constexpr std::string_view kHeading =
    "All figures are simulated, with slowed servers. docs/internals/testing.md explains them.\n"
    "                 machines    %       timeout        RTT pauses jitter |    peak   % of that         "
    "p99, us\n"
    "seed limit pool x guests reads pages      ms  load   us    ms     ms |     /s  onset  later  before  "
    "during   "
    "after longest\n";

Tally run_story(const Story& story, uint64_t seed) {
  const Findings found = study(story, seed);
  fmt::print("{:>4} {} | {:>7.0f} {:>6.1f} {:>6.1f} {:>7} {:>7} {:>7} {:>7}\n", seed, story.describe(),
             found.peak, 100 * found.onset.rate / found.peak, 100 * found.during.rate / found.peak,
             found.before.p99 / 1us, found.during.p99 / 1us, found.after.p99 / 1us, found.longest() / 1us);
  std::fflush(stdout);
  const std::string broken = broken_promises(story, found);
  POOL_CHECK(broken.empty(), "{}", broken);
  return {};
}

int run(int argc, char** argv) {
  CLI::App app("Offers a simulated pool more than it can serve, and checks that it stays useful.");
  Batch batch{.seeds = 15, .most_failures = 1000};
  uint32_t servers = 8;
  declare(app, batch);
  app.add_option("--servers", servers, "How many servers")->check(CLI::Range(3, 128))->capture_default_str();
  CLI11_PARSE(app, argc, argv);

  fmt::print("{}", kHeading);
  const BatchResult result =
      run_batch(batch, [&](uint64_t seed) { return run_story(draw_story(seed, servers), seed); });
  fmt::print("{} seeds passed, {} failed\n", result.passed, result.failed.size());
  return result.failed.empty() ? 0 : 1;
}

}  // namespace
}  // namespace pagepool::sim::overload

int main(int argc, char** argv) { return pagepool::sim::overload::run(argc, argv); }
