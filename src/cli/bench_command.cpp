#include <fmt/core.h>

#include <iostream>

#include "bench/pool_backend.h"
#include "cli/admin_client.h"
#include "cli/commands.h"
#include "cli/load_command.h"
#include "cli/own_pages.h"
#include "runtime/units.h"

namespace pagepool {
namespace {

using bench::Holding;

struct BenchOptions {
  std::string region;
  Size size;
  Options client;
  Duration timeout = client.timeout;
  LoadCommand command;
};

Region open_or_create(Client& client, const BenchOptions& options) {
  if (options.size.bytes == 0) return client.open_region(options.region);
  try {
    return client.create_region(options.region, pages_for(options.size.bytes));
  } catch (const Error& error) {
    if (error.status() != Status::exists) throw;
    return client.open_region(options.region);
  }
}

Region claim_region(BenchOptions& options) {
  Options deep = options.client;
  deep.max_in_flight = 16384;
  Client client(deep);
  Region region = open_or_create(client, options);
  bench::LoadOptions& load = options.command.load;
  const bool writes = load.fill || load.fill_only || (load.reads < 1 && !load.dependent);
  const bool joins_loads = load.filled && !load.fill && !load.fill_only;
  if (writes && !holds_only_own_pages({client, region}, joins_loads)) {
    throw std::runtime_error(fmt::format(
        "region {} holds data that bench did not write, and would overwrite. Name a new region, with --size",
        region.name));
  }
  load.foreign = !writes && !load.filled && !shows_own_pages({client, region});
  if (load.foreign)
    std::cerr << fmt::format("bench has not filled region {}, so it checks only versions\n", region.name);
  return region;
}

RangeMap<Holding> pages_on(const Config& config, const Region& region, const std::string& server) {
  const nlohmann::json layout = AdminClient(config).call({{"command", "layout"}, {"region", region.name}});
  RangeMap<Holding> held;
  for (const nlohmann::json& run : layout.at("runs")) {
    const uint64_t first = run.at("first_page");
    const Range range{first, first + run.at("pages").get<uint64_t>()};
    if (run.at("primary") == server) held.assign(range, Holding::kPrimary);
    if (run.at("backup") == server) held.assign(range, Holding::kBackup);
  }
  if (held.empty())
    throw Error(Status::invalid,
                fmt::format("no page of '{}' is on a server named '{}'", region.name, server));
  return held;
}

Exit run_bench(const Invocation& call, BenchOptions& options) {
  bench::check_options(options.command.load);
  options.client.config = call.config_path;
  options.client.timeout = std::chrono::ceil<std::chrono::microseconds>(options.timeout);
  const Region region = claim_region(options);
  bench::PoolBackend backend(options.client, region, [&](const std::string& server) {
    return pages_on(call.config(), region, server);
  });
  return options.command.run(call, backend);
}

}  // namespace

void declare_bench(const Command& program) {
  auto options = std::make_shared<BenchOptions>();
  const Command command =
      program.subcommand("bench", "Put load on a scratch region, and check every read")
          .required("--region", options->region,
                    "The region: one that is unwritten, or that only bench has written")
          .option("--size", options->size, "Create the region with this size if it is missing")
          .option("--name", options->client.name, "The clients' name in `pagepool hosts`")
          .option("--timeout", options->timeout, "The deadline of each call")
          .footer(
              "Example:\n  pagepool bench --region scratch --size 1GiB --fill --hosts 100 --threads 4 --rate "
              "50000");
  options->command.declare(command);
  command.run([options](const Invocation& call) { return run_bench(call, *options); });
}

}  // namespace pagepool
