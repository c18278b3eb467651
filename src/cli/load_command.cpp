#include "cli/load_command.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <csignal>
#include <iostream>
#include <nlohmann/json.hpp>

#include "bench/load.h"
#include "pagepool/pagepool.hpp"
#include "runtime/system.h"

namespace pagepool {
namespace {

using bench::Distribution;
using bench::LoadOptions;

std::atomic<bool> interrupted;

Distribution parse_distribution(const std::string& name) {
  if (name == "uniform") return Distribution::kUniform;
  if (name == "zipf") return Distribution::kZipf;
  if (name == "hotspot") return Distribution::kHotspot;
  throw Error(Status::invalid, fmt::format("'{}' is not uniform, zipf or hotspot", name));
}

void declare_pace(const Command& command, LoadOptions& load) {
  command.option("--hosts", load.clients, "Clients, each with its own connections")
      .option("--threads", load.threads, "Threads that share out the clients")
      .option("--rate", load.rate, "Open loop: accesses a second in all, at random times")
      .option("--duty", load.duty,
              "With --rate, the share of each half second into which its accesses are packed")
      .option("--depth", load.depth, "Closed loop, the default: accesses in flight for each client")
      .option("--batch", load.batch,
              "Closed loop: each client starts this many at once, and waits for them all")
      .flag("--blocking", load.blocking, "Each thread makes one blocking call at a time")
      .flag("--dependent", load.dependent, "Blocking reads, each of a page chosen by the bytes of the last")
      .option("--duration", load.duration, "How long to run; 0 runs until SIGINT or SIGTERM")
      .option("--patience", load.patience, "How long to retry an access before it counts as failed")
      .flag("--pin", load.pin, "Keep each thread on one of the allowed cores")
      .flag("--spin", load.spin, "Never sleep between accesses")
      .flag("--gate", load.gate, "Wait for a line of input after connecting, and another after opening");
}

void declare_mix(const Command& command, LoadOptions& load) {
  const auto choose = [&load](const std::string& name) { load.distribution = parse_distribution(name); };
  command
      .option("--pages", load.pages, "Pages to use, spread evenly over the region; otherwise all, up to 2^24")
      .option("--distribution", {"NAME", "uniform", choose}, "uniform, zipf or hotspot")
      .option("--zipf", load.zipf_exponent, "The exponent of the Zipf distribution")
      .option("--hot-pages", load.hot_pages, "The hot spot's share of the pages")
      .option("--hot-accesses", load.hot_accesses, "The hot spot's share of the accesses")
      .option("--hot-period", load.hot_period, "How often the hot spot moves")
      .option("--reads", load.reads, "The share of accesses that are reads")
      .option("--write-ifs", load.write_ifs, "The share of writes that are conditional")
      .option("--adds", load.adds,
              "The share of writes that are fetch_add; set it in all loads on a region, or none")
      .flag("--small", load.small,
            "Read 64 bytes, write by fetch_add, and check every sum; no other load may write whole pages")
      .option("--seed", load.seed, "Decides the times, pages and kinds of the accesses");
}

void declare_checks(const Command& command, LoadOptions& load) {
  command.flag("--fill", load.fill, "First write distinct random bytes to every page used")
      .flag("--fill-only", load.fill_only, "Fill, and then stop")
      .flag("--filled", load.filled, "An earlier run filled the pages, so zeros are wrong")
      .flag("--sole-writer", load.sole_writer,
            "No other process writes meanwhile, which allows a stricter check")
      .option("--history", load.history, "Record every call and return in this file");
}

/// A second signal ends the process at once.
void stop_at_signals() {
  struct sigaction action {};
  action.sa_handler = [](int /*signal*/) { interrupted = true; };
  action.sa_flags = static_cast<int>(SA_RESETHAND);
  for (const int signal : {SIGINT, SIGTERM}) sigaction(signal, &action, nullptr);
}

std::string summarize(const nlohmann::json& report) {
  std::string text;
  for (const char* kind : {"reads", "writes", "late"}) {
    const auto figure = [&](const char* key) { return report[kind][key].get<double>(); };
    if (figure("count") == 0) continue;
    text += fmt::format("{:6}  p50 {:.0f} us, p99 {:.0f} us, p99.9 {:.0f} us, max {:.0f} us\n", kind,
                        figure("p50_us"), figure("p99_us"), figure("p999_us"), figure("max_us"));
  }
  if (const auto dropped = report["dropped"].get<uint64_t>(); dropped > 0)
    text +=
        fmt::format("{} failures were never sent: their client had too many accesses unfinished\n", dropped);
  return text + fmt::format("{:.0f} accesses/s, {} failed, {} wrong", report["accesses_per_s"].get<double>(),
                            report["failed"].get<uint64_t>(), report["wrong"].get<uint64_t>());
}

}  // namespace

void LoadCommand::declare(const Command& command) {
  declare_pace(command, load);
  declare_mix(command, load);
  declare_checks(command, load);
  command.option("--watch", load.watch, "Also time separately the pages that are on this server at the start")
      .option("--focus", load.focus, "The share of accesses for pages whose primary is on the watched server")
      .option("--slice", load.interval, "The time that each histogram covers")
      .option("--output", output, "Write the results, with every histogram, to this JSON file");
}

Exit LoadCommand::run(const Invocation& call, bench::Backend& backend) const {
  const Descriptor file =
      output.empty() ? Descriptor() : open_file(output, O_WRONLY | O_CREAT | O_TRUNC, 0644);
  stop_at_signals();
  nlohmann::json report = bench::run_load(backend, load, interrupted, [&call](const std::string& line) {
    (call.json ? std::cerr : std::cout) << line << std::endl;
  });
  if (file) {
    const std::string text = report.dump() + "\n";
    write_fully(file, std::as_bytes(std::span(text)), output);
  }
  report.erase("slices");
  call.report(report, summarize(report));
  return report["wrong"] == 0 && report["failed"] == 0 ? Exit::kOk : Exit::kFailed;
}

}  // namespace pagepool
