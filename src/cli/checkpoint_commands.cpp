// `checkpoint` and `restore`. The library does the work.
#include <fmt/core.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "client/bulk/conveyor.h"
#include "runtime/require.h"
#include "runtime/system.h"
#include "runtime/units.h"

namespace pagepool {
namespace {

struct Arguments {
  std::string region;
  std::string folder;
  std::optional<std::string> verify;
  std::string part = "1/1";
  Duration timeout = 30s;
};

/// Shows progress on stderr: in place on a terminal, and otherwise as a line now and then.
class ProgressLine {
 public:
  ~ProgressLine() {
    if (terminal_ && shown_) std::ignore = std::fputs("\r\033[K", stderr);
  }

  void update(uint64_t done, uint64_t total) {
    const Instant now = clock_now();
    if (!first_) first_ = done;
    if (now < next_) return;
    next_ = now + (terminal_ ? 200ms : 10s);
    shown_ = true;
    const double rate = static_cast<double>((done - *first_) * kPageSize) / ((now - began_) / 1.0s);
    const std::string line =
        fmt::format("{}{:3}%  {} of {}, {}/s{}", terminal_ ? "\r\033[K" : "", 100 * done / total,
                    format_size(done * kPageSize), format_size(total * kPageSize),
                    format_size(static_cast<uint64_t>(rate)), terminal_ ? "" : "\n");
    std::ignore = std::fputs(line.c_str(), stderr);
  }

 private:
  bool terminal_ = isatty(STDERR_FILENO) == 1;
  Instant began_ = clock_now();
  Instant next_ = began_ + (terminal_ ? 200ms : 1s);
  std::optional<uint64_t> first_;  ///< A resumed run does not begin at zero.
  bool shown_ = false;
};

Client connect(const Invocation& call) {
  return Client({.config = call.config_path, .max_in_flight = Conveyor::kMostLanes * Block::kPages});
}

using Work = std::function<CheckpointResult(const CheckpointOptions&)>;

CheckpointResult run_part(const Arguments& arguments, const Work& work) {
  const size_t slash = arguments.part.find('/');
  require(slash != std::string::npos, fmt::format("--part: '{}' is not like 3/8", arguments.part));
  ProgressLine line;
  return work({.part = static_cast<uint32_t>(parse_count(arguments.part.substr(0, slash), UINT32_MAX)),
               .parts = static_cast<uint32_t>(parse_count(arguments.part.substr(slash + 1), UINT32_MAX)),
               .timeout = ceil<std::chrono::microseconds>(arguments.timeout),
               .progress = [&](uint64_t done, uint64_t total) { line.update(done, total); }});
}

Exit report(const Invocation& call, const Arguments& arguments, const CheckpointResult& result,
            std::string_view whole, std::string_view partial) {
  call.report({{"complete", result.complete},
               {"pages", result.pages},
               {"written", result.written},
               {"copied", result.copied}},
              result.complete
                  ? fmt::format("{}: {} written of {}.", whole, format_size(result.written * kPageSize),
                                format_size(result.pages * kPageSize))
                  : fmt::format("Part {} is {}.", arguments.part, partial));
  return Exit::kOk;
}

Exit verify(const Invocation& call, const Arguments& arguments) {
  require(arguments.region.empty(), "--verify takes only the checkpoint's folder");
  const CheckpointResult result =
      run_part(arguments, [&](const auto& options) { return verify_checkpoint(*arguments.verify, options); });
  return report(call, arguments, result, fmt::format("The checkpoint in {} is whole", *arguments.verify),
                "whole");
}

Exit checkpoint(const Invocation& call, const Arguments& arguments) {
  require(!arguments.folder.empty(), "give the region's NAME and a DIR. See `pagepool checkpoint --help`.");
  const CheckpointResult result = run_part(arguments, [&](const auto& options) {
    return connect(call).checkpoint(arguments.region, arguments.folder, options);
  });
  return report(call, arguments, result, fmt::format("Saved {} to {}", arguments.region, arguments.folder),
                "saved. The checkpoint is not complete until every part is, so keep the writers paused");
}

Exit restore(const Invocation& call, const Arguments& arguments) {
  const CheckpointResult result = run_part(arguments, [&](const auto& options) {
    return connect(call).restore(arguments.folder, arguments.region, options);
  });
  return report(call, arguments, result,
                fmt::format("Restored {} from {}", arguments.region, arguments.folder),
                "restored. The region cannot be opened until every part is");
}

}  // namespace

void declare_checkpoints(const Command& program) {
  auto arguments = std::make_shared<Arguments>();
  const auto declare = [&](const char* name, const char* help, const char* footer) {
    return program.subcommand(name, help)
        .option("--part", {"I/N", arguments->part, [arguments](const auto& text) { arguments->part = text; }},
                "Do share I, from 1, of N. Each may run on another host")
        .option("--timeout", arguments->timeout, "How long to keep trying a page")
        .footer(footer);
  };
  declare("checkpoint", "Save a region's pages and versions, as of one moment",
          "It fails if the region is written meanwhile, and a failure leaves the last checkpoint in DIR "
          "whole.\nAfter an interruption, the same command goes on from where it stopped.")
      .option("NAME", arguments->region, "The region")
      .option("DIR", arguments->folder, "The checkpoint's folder, which is made if need be")
      .option("--verify", {"DIR", "", [arguments](const auto& text) { arguments->verify = text; }},
              "Instead, check every byte of a checkpoint. It needs no pool")
      .run([arguments](const Invocation& call) {
        return arguments->verify ? verify(call, *arguments) : checkpoint(call, *arguments);
      });
  declare(
      "restore", "Make a region from a checkpoint",
      "Nobody can open the region until all of it is in and checked.\nAfter an interruption, run the same "
      "command again, or drop the region.")
      .required("DIR", arguments->folder, "The checkpoint's folder")
      .required("NAME", arguments->region, "The region to make")
      .run([arguments](const Invocation& call) { return restore(call, *arguments); });
}

}  // namespace pagepool
