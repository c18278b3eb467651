#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "tests/faults/checker/page_check.h"

namespace pagepool::checker {
namespace {

constexpr size_t kAnomaliesShown = 10;

void print(uint64_t page, const Anomaly& anomaly, const History& history) {
  fmt::print("page {}: {}\n", page, anomaly.what);
  for (const Call& call : anomaly.calls) {
    fmt::print("  {} call {}: version {}, value {}, counter {}, from {} to {}\n", history.name_of(call),
               call.id, call.version, call.value, call.counter, call.invoked, call.returned);
  }
}

int judge(const History& history) {
  size_t total = 0;
  size_t in_doubt = 0;
  size_t wrong = 0;
  for (const auto& [page, calls] : history.pages()) {
    total += calls.size();
    in_doubt += std::ranges::count(calls, Outcome::kInDoubt, &Call::outcome);
    const std::optional<Anomaly> anomaly = check_page(calls);
    if (anomaly && ++wrong <= kAnomaliesShown) print(page, *anomaly, history);
  }
  fmt::print("{} calls, {} left in doubt, {} pages, {} not linearizable\n", total, in_doubt,
             history.pages().size(), wrong);
  return wrong == 0 ? 0 : 1;
}

int run(int count, char** arguments) {
  CLI::App program("Checks that each page of one region is linearizable. Exits with 1 if any is not.");
  std::vector<std::string> files;
  uint32_t skew_us = 0;
  program.add_option("FILE", files, "The histories of every process that used the region")
      ->required()
      ->check(CLI::ExistingFile);
  program.add_option("--skew-us", skew_us, "The most by which two machines' wall clocks differ");
  CLI11_PARSE(program, count, arguments)

  History history;
  for (const std::string& file : files) {
    std::ifstream in(file);
    history.read(in, file);
  }
  history.align_clocks(int64_t{skew_us} * 1000);
  return judge(history);
}

}  // namespace
}  // namespace pagepool::checker

int main(int count, char** arguments) {
  try {
    return pagepool::checker::run(count, arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 2;
  }
}
