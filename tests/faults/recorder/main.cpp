#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "tests/faults/recorder/recorder.h"

namespace pagepool::recorder {
namespace {

std::atomic<bool> start_requested;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)
std::atomic<bool> stop_requested;   // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

int run(int count, char** arguments) {
  CLI::App program("Records calls on a region of the pool in $PAGEPOOL_CONFIG, until SIGTERM.");
  Workload workload;
  program.add_option("--region", workload.region)->required();
  program.add_option("--history", workload.history, "The file to write")->required();
  program.add_option("--writer", workload.writer, "A number that no other recorder has")->required();
  program.add_option("--hosts", workload.clients)->check(CLI::PositiveNumber);
  program.add_option("--rate", workload.rate, "Calls a second")->check(CLI::PositiveNumber);
  program.add_option("--depth", workload.depth, "The most calls in flight")->check(CLI::PositiveNumber);
  program.add_option("--timeout-ms", workload.timeout_ms)->check(CLI::PositiveNumber);
  program.add_option("--reads", workload.reads, "Their share of the calls")->check(CLI::Range(0.0, 1.0));
  program.add_option("--hot-pages", workload.hot_pages)->delimiter(',');
  program.add_option("--hot-share", workload.hot_share)->check(CLI::Range(0.0, 1.0));
  program.add_flag("--once", workload.once, "Read or write each page once, and end");
  program.add_flag("--batch", workload.batch, "At SIGUSR1, write every page in one batch for each client");
  program.add_flag("--insist", workload.insist, "With --batch, run the writes that end unsent again");
  program.add_option("--small-batch", workload.small_batch, "Run small operations in batches of this many");
  program.add_flag("--renew", workload.renew, "Renew after lease_expired");
  program.add_option("--cache-bytes", workload.cache_bytes, "The most for each client's own cache");
  CLI11_PARSE(program, count, arguments)

  std::signal(SIGTERM, [](int /*signal*/) { stop_requested = true; });
  std::signal(SIGUSR1, [](int /*signal*/) { start_requested = true; });
  Recorder recorder(workload);
  if (workload.batch) {
    recorder.run_batches(start_requested, stop_requested);
  } else if (workload.small_batch > 0) {
    recorder.run_small_batches(stop_requested);
  } else {
    recorder.run(stop_requested);
  }
  return 0;
}

}  // namespace
}  // namespace pagepool::recorder

int main(int count, char** arguments) {
  try {
    return pagepool::recorder::run(count, arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
