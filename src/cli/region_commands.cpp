#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/consent.h"
#include "client/bulk/scans.h"
#include "runtime/units.h"

namespace pagepool {
namespace {

struct RegionOptions {
  std::string name;
  Size size;
  Consent consent;
};

nlohmann::json describe(const Region& region) {
  return {
      {"name", region.name}, {"id", region.id}, {"pages", region.pages}, {"bytes", region.pages * kPageSize}};
}

Exit create(const Invocation& call, const RegionOptions& options) {
  if (options.size.bytes == 0) throw Error(Status::invalid, "--size: a region needs at least one page");
  const Region region = Client({call.config_path}).create_region(options.name, pages_for(options.size.bytes));
  call.report(describe(region), fmt::format("Created {}: {} in {} pages.", region.name,
                                            format_size(region.pages * kPageSize), region.pages));
  return Exit::kOk;
}

Exit list(const Invocation& call) {
  std::string text = fmt::format("{:<24} {:>10} {:>12}", "NAME", "SIZE", "PAGES");
  Client client({call.config_path});
  const std::vector<Region> sealed = client.list_sealed_regions();
  const auto add = [&](const std::vector<Region>& listed, std::string_view remark) {
    nlohmann::json regions = nlohmann::json::array();
    for (const Region& region : listed) {
      const bool is_sealed = std::ranges::count(sealed, region.id, &Region::id) > 0;
      regions.emplace_back(describe(region))["sealed"] = is_sealed;
      text += fmt::format("\n{:<24} {:>10} {:>12}{}", region.name, format_size(region.pages * kPageSize),
                          region.pages, is_sealed ? "  sealed" : remark);
    }
    return regions;
  };
  const nlohmann::json result{{"regions", add(client.list_regions(), "")},
                              {"restoring", add(client.list_unfinished_restores(), "  being restored")}};
  call.report(result, text);
  return Exit::kOk;
}

/// Empty if nothing was ever written.
std::optional<std::string> describe_contents(Client& client, const Region& region) {
  try {
    const Bulk bulk{client, region, 2s};
    const uint64_t written = sum_pages(bulk, bulk.all()).written;
    if (written == 0) return std::nullopt;
    return fmt::format("{} written pages ({})", written, format_size(written * kPageSize));
  } catch (const Error& error) {
    // A region is often dropped because some of its pages cannot be had.
    return fmt::format("up to {} ({})", format_size(region.pages * kPageSize), error.what());
  }
}

void ask_before_dropping(Client& client, const std::string& name) {
  // Its pages are still in the checkpoint, and nobody has it open.
  if (std::ranges::count(client.list_unfinished_restores(), name, &Region::name) > 0) return;
  const Region region = client.open_region(name);
  const auto contents = describe_contents(client, region);
  if (!contents) return;
  Consent::ask(
      fmt::format("Dropping {} destroys {}, and fails every program that has it open.", name, *contents),
      "Drop it?");
  if (client.open_region(name).id != region.id)
    throw std::runtime_error(fmt::format("{} was made again meanwhile, so nothing was dropped", name));
}

Exit drop(const Invocation& call, const RegionOptions& options) {
  Client client({call.config_path});
  if (options.consent.must_ask()) ask_before_dropping(client, options.name);
  client.drop_region(options.name);
  call.report({{"dropped", options.name}}, fmt::format("Dropped {}.", options.name));
  return Exit::kOk;
}

Exit seal(const Invocation& call, const RegionOptions& options) {
  Client client({call.config_path});
  const Region region = client.open_region(options.name);
  client.seal(region);
  call.report({{"sealed", region.name}}, fmt::format("Sealed {}: it is read-only for good.", region.name));
  return Exit::kOk;
}

}  // namespace

void declare_region(const Command& program) {
  auto options = std::make_shared<RegionOptions>();
  const Command region =
      program.subcommand("region", "Create, list, seal and drop regions: named arrays of pages");
  region.subcommand("create", "Reserve room for two copies of a new region, which reads as zeros")
      .required("NAME", options->name, "The region's name")
      .required("--size", options->size, "Such as 1GiB. It is rounded up to whole 4 KiB pages")
      .run([options](const Invocation& call) { return create(call, *options); });
  region.subcommand("list", "List the regions").run(list);
  region.subcommand("seal", "Make a region read-only for good, so that hosts can cache its pages")
      .required("NAME", options->name, "The region's name")
      .run([options](const Invocation& call) { return seal(call, *options); });
  region.subcommand("drop", "Discard a region and its pages, for every host")
      .required("NAME", options->name, "The region's name")
      .flag("--yes", options->consent.given, Consent::kHelp)
      .run([options](const Invocation& call) { return drop(call, *options); });
}

}  // namespace pagepool
