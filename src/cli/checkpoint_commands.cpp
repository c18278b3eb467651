// `checkpoint`, `restore` and `snapshot`. The library does the work.
#include <fmt/format.h>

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
  std::vector<std::string> words;  ///< The regions' names, and for `checkpoint` then the folder.
  std::optional<std::string> region;
  std::string folder;
  std::optional<uint64_t> snapshot;
  std::optional<std::string> verify;
  std::string part = "1/1";
  Duration timeout = 30s;
  bool replace = false;

  [[nodiscard]] Replace replacing() const { return replace ? Replace::yes : Replace::no; }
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
  require(arguments.words.empty() && !arguments.snapshot, "--verify takes only the checkpoint's folder");
  const CheckpointResult result =
      run_part(arguments, [&](const auto& options) { return verify_checkpoint(*arguments.verify, options); });
  return report(call, arguments, result, fmt::format("The checkpoint in {} is whole", *arguments.verify),
                "whole");
}

Exit checkpoint(const Invocation& call, const Arguments& arguments) {
  std::vector<std::string> names = arguments.words;
  require(arguments.snapshot || names.size() >= 2,
          "give the region's NAME and a DIR. See `pagepool checkpoint --help`.");
  require(!arguments.snapshot || names.size() == 1, "with --snapshot, give only the DIR");
  const std::string folder = names.back();
  names.pop_back();
  const CheckpointResult result = run_part(arguments, [&](const auto& options) {
    Client client = connect(call);
    client.limit_cache(0);  // It reads each page once.
    return arguments.snapshot
               ? client.save_snapshot(*arguments.snapshot, folder, options, arguments.replacing())
               : client.checkpoint_all(names, folder, options, arguments.replacing());
  });
  const std::string saved = arguments.snapshot ? fmt::format("snapshot {}", *arguments.snapshot)
                                               : fmt::format("{}", fmt::join(names, ", "));
  return report(call, arguments, result, fmt::format("Saved {} to {}", saved, folder),
                fmt::format("saved. The checkpoint is not complete until the last part succeeds{}",
                            arguments.snapshot ? "" : ", so keep the writers paused"));
}

std::string describe_expiries(Client& client, const std::vector<std::string>& names) {
  std::string text;
  for (const RegionInfo& info : client.describe_regions()) {
    if (std::ranges::count(names, info.region.name) == 0 || !info.expires_in) continue;
    text += fmt::format("\n{} expires in {} s. 'pagepool region expire' changes that.",
                        names.size() > 1 ? info.region.name : "It", info.expires_in->count());
  }
  return text;
}

Exit restore(const Invocation& call, const Arguments& arguments) {
  require(!arguments.replace || !arguments.region, "--replace restores every region, so give no NAME");
  std::vector<std::string> names;
  std::string expiries;
  const CheckpointResult result = run_part(arguments, [&](const auto& options) {
    checkpoints::check_arguments(arguments.folder, options);
    bool had_expiry = false;
    for (const checkpoints::SavedRegion& saved : checkpoints::find_manifest(arguments.folder).regions()) {
      had_expiry = had_expiry || saved.expires_in_s != 0;
      names.push_back(saved.name);
    }
    if (arguments.region) names = {*arguments.region};
    Client client = connect(call);
    const CheckpointResult part = arguments.region
                                      ? client.restore(arguments.folder, *arguments.region, options)
                                      : client.restore_all(arguments.folder, options, arguments.replacing());
    if (had_expiry && part.complete) expiries = describe_expiries(client, names);
    return part;
  });
  return report(call, arguments, result,
                fmt::format("Restored {} from {}", fmt::join(names, ", "), arguments.folder),
                "restored. The region cannot be opened until every part is", expiries);
}

Exit take_snapshot(const Invocation& call, const Arguments& arguments) {
  const uint64_t id = connect(call).take_snapshot(arguments.words);
  call.report({{"id", id}}, std::to_string(id));
  return Exit::kOk;
}

Exit drop_snapshot(const Invocation& call, uint64_t id) {
  connect(call).drop_snapshot(id);
  call.report({{"id", id}}, fmt::format("Snapshot {} has ended.", id));
  return Exit::kOk;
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
  declare("checkpoint", "Save regions' pages and versions, as of one moment",
          "Programs may go on writing, and a failure leaves the last checkpoint in DIR whole.\nSeveral parts "
          "need a --snapshot, or regions that nobody writes.\nPart N/N waits for the others, and fails once "
          "they have saved nothing for twice --timeout.")
      .option("NAME", arguments->words,
              "The regions, and then DIR: the checkpoint's folder, which is made if need be")
      .option("--snapshot", arguments->snapshot, "Save this one from 'pagepool snapshot take'. Give only DIR")
      .flag("--replace", arguments->replace,
            "Discard a checkpoint in DIR that cannot be read, or that the regions do not descend from")
      .option("--verify", {"DIR", "", [arguments](const auto& text) { arguments->verify = text; }},
              "Instead, check every byte of a checkpoint. It needs no pool")
      .run([arguments](const Invocation& call) {
        return arguments->verify ? verify(call, *arguments) : checkpoint(call, *arguments);
      });
  declare("restore", "Make regions from a checkpoint",
          "Nobody can open a region until all of it is in and checked.\nAfter an interruption, run the same "
          "command again, or drop the region.")
      .required("DIR", arguments->folder, "The checkpoint's folder")
      .option("NAME", arguments->region, "The one region to make. Without it, every region gets its own name")
      .flag("--replace", arguments->replace,
            "Check the files, and drop the regions that have those names now")
      .run([arguments](const Invocation& call) { return restore(call, *arguments); });

  const Command snapshot =
      program.subcommand("snapshot", "Mark a moment in some regions, to save it in parts");
  snapshot
      .subcommand("take", "Print the id for 'checkpoint --snapshot'. It ends after a minute without a saver")
      .required("NAME", arguments->words, "The regions")
      .run([arguments](const Invocation& call) { return take_snapshot(call, *arguments); });
  snapshot.subcommand("drop", "Free the memory of a snapshot that will not be saved")
      .required("ID", arguments->snapshot, "As 'status' shows it")
      .run([arguments](const Invocation& call) {
        return drop_snapshot(call, arguments->snapshot.value_or(0));
      });
}

}  // namespace pagepool
