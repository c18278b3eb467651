#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "pagepool/pagepool.hpp"
#include "runtime/units.h"

namespace pagepool {
namespace {

struct RegionOptions {
  std::string name;
  Size size;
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
  nlohmann::json regions = nlohmann::json::array();
  std::string text = fmt::format("{:<24} {:>10} {:>12}", "NAME", "SIZE", "PAGES");
  for (const Region& region : Client({call.config_path}).list_regions()) {
    regions.push_back(describe(region));
    text += fmt::format("\n{:<24} {:>10} {:>12}", region.name, format_size(region.pages * kPageSize),
                        region.pages);
  }
  call.report({{"regions", regions}}, text);
  return Exit::kOk;
}

Exit drop(const Invocation& call, const RegionOptions& options) {
  Client({call.config_path}).drop_region(options.name);
  call.report({{"dropped", options.name}}, fmt::format("Dropped {}.", options.name));
  return Exit::kOk;
}

}  // namespace

void declare_region(const Command& program) {
  auto options = std::make_shared<RegionOptions>();
  const Command region = program.subcommand("region", "Create, list and drop regions: named arrays of pages");
  region.subcommand("create", "Reserve room for two copies of a new region, which reads as zeros")
      .required("NAME", options->name, "The region's name")
      .required("--size", options->size, "Such as 1GiB. It is rounded up to whole 4 KiB pages")
      .run([options](const Invocation& call) { return create(call, *options); });
  region.subcommand("list", "List the regions").run(list);
  region.subcommand("drop", "Discard a region and its pages, for every host")
      .required("NAME", options->name, "The region's name")
      .run([options](const Invocation& call) { return drop(call, *options); });
}

}  // namespace pagepool
