// `checkpoint` and `restore`. The library does the work.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/progress_line.h"
#include "client/bulk/conveyor.h"
#include "client/checkpoint/manifest.h"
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
  bool replace = false;
};

/// Shows how far a save or a restore has come, unless it is over within a second.
class Meter {
 public:
  ~Meter() { line_.erase(); }

  void update(uint64_t done, uint64_t total) {
    const Instant now = clock_now();
    if (!first_) first_ = done;
    if (now < next_ || total == 0) return;
    next_ = now + 200ms;
    const double rate = static_cast<double>((done - *first_) * kPageSize) / seconds(now - began_);
    line_.show(fmt::format("{:3}%  {} of {}, {}/s", 100 * done / total, format_size(done * kPageSize),
                           format_size(total * kPageSize), format_size(static_cast<uint64_t>(rate))));
  }

 private:
  ProgressLine line_{10s};
  Instant began_ = clock_now();
  Instant next_ = began_ + 1s;
  std::optional<uint64_t> first_;  ///< A resumed run does not begin at zero.
};

Client connect(const Invocation& call) {
  return Client({.config = call.config_path, .max_in_flight = Conveyor::kMostLanes * Block::kPages});
}

using Work = std::function<CheckpointResult(const CheckpointOptions&)>;

CheckpointResult run_part(const Arguments& arguments, const Work& work) {
  const size_t slash = arguments.part.find('/');
  require(slash != std::string::npos, fmt::format("--part: '{}' is not like 3/8", arguments.part));
  Meter meter;
  return work({.part = static_cast<uint32_t>(parse_count(arguments.part.substr(0, slash), UINT32_MAX)),
               .parts = static_cast<uint32_t>(parse_count(arguments.part.substr(slash + 1), UINT32_MAX)),
               .timeout = ceil<std::chrono::microseconds>(arguments.timeout),
               .progress = [&](uint64_t done, uint64_t total) { meter.update(done, total); }});
}

Exit report(const Invocation& call, const Arguments& arguments, const CheckpointResult& result,
            std::string_view whole, std::string_view partial, std::string_view remarks = {}) {
  call.report({{"complete", result.complete},
               {"pages", result.pages},
               {"written", result.written},
               {"copied", result.copied}},
              result.complete
                  ? fmt::format("{}: {} written of {}.{}", whole, format_size(result.written * kPageSize),
                                format_size(result.pages * kPageSize), remarks)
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
    const auto save = arguments.replace ? &Client::replace_checkpoint : &Client::checkpoint;
    Client client = connect(call);
    client.limit_cache(0);  // It reads each page once.
    return (client.*save)(arguments.region, arguments.folder, options);
  });
  return report(
      call, arguments, result, fmt::format("Saved {} to {}", arguments.region, arguments.folder),
      "saved. The checkpoint is not complete until the last part succeeds, so keep the writers paused");
}

std::string describe_expiry(Client& client, const std::string& name) {
  for (const RegionInfo& info : client.describe_regions()) {
    if (info.region.name == name && info.expires_in)
      return fmt::format("\nIt expires in {} s. 'pagepool region expire' changes that.",
                         info.expires_in->count());
  }
  return "";
}

Exit restore(const Invocation& call, const Arguments& arguments) {
  std::string expiry;
  const CheckpointResult result = run_part(arguments, [&](const auto& options) {
    checkpoints::check_arguments(arguments.folder, options);
    const bool had_expiry = checkpoints::find_manifest(arguments.folder).expires_in_s != 0;
    Client client = connect(call);
    const CheckpointResult part = client.restore(arguments.folder, arguments.region, options);
    if (had_expiry && part.complete) expiry = describe_expiry(client, arguments.region);
    return part;
  });
  return report(call, arguments, result,
                fmt::format("Restored {} from {}", arguments.region, arguments.folder),
                "restored. The region cannot be opened until every part is", expiry);
}

}  // namespace

void declare_checkpoints(const Command& program) {
  auto arguments = std::make_shared<Arguments>();
  const auto declare = [&](const char* name, const char* help, const char* footer) {
    return program.subcommand(name, help)
        .option("--part", {"I/N", arguments->part, [arguments](const auto& text) { arguments->part = text; }},
                "Do share I, from 1, of N. Each may run on another machine")
        .option("--timeout", arguments->timeout, "How long to keep trying a page")
        .footer(footer);
  };
  declare("checkpoint", "Save a region's pages and versions, as of one moment",
          "It fails if the region is written meanwhile, and a failure leaves the last checkpoint in DIR "
          "whole.\nAfter an interruption, the same command goes on from where it stopped.\nPart N/N waits "
          "for the others, and fails once they have saved nothing for twice --timeout.")
      .option("NAME", arguments->region, "The region")
      .option("DIR", arguments->folder, "The checkpoint's folder, which is made if need be")
      .flag("--replace", arguments->replace,
            "Discard a checkpoint in DIR that cannot be read, or that the region does not descend from")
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
