#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/daemon.h"
#include "cli/server_process.h"
#include "pagepool/pagepool.hpp"
#include "runtime/units.h"

namespace pagepool {
namespace {

struct ServerOptions {
  std::string name = host_name();
  std::string zone = host_name();
  Address listen{kLoopback, 7000};
  std::string advertise;
  std::optional<Address> http;
  Size memory;
  uint32_t shards = std::clamp<uint32_t>(usable_cores().size() / 2, 1, 4);
  bool overcommit = false;
};

Address advertised_address(const ServerOptions& options) {
  const Address address{options.advertise.empty() ? options.listen.host : options.advertise,
                        options.listen.port};
  if (address.host == "0.0.0.0" || address.host == "::") {
    throw Error(Status::invalid,
                fmt::format("nobody can dial {}: name this machine with --advertise", address.host));
  }
  return parse_address(format_address(address));
}

NodeProfile profile_of(const ServerOptions& options) {
  check_server_size(options.memory.bytes, options.shards, options.overcommit);
  if (options.listen.port + options.shards - 1 > UINT16_MAX) {
    throw Error(Status::invalid, "--listen: each shard takes a port, and the last would be past 65535");
  }
  return {.server = parse_name(options.name),
          .zone = parse_name(options.zone),
          .shards = options.shards,
          .address = advertised_address(options),
          .capacity_pages = options.memory.bytes / kPageSize,
          .overcommit = options.overcommit};
}

Exit serve(const Invocation& call, const ServerOptions& options) {
  const NodeProfile profile = profile_of(options);
  const Config config = call.config();
  const StopSignals signals;
  const ServerProcess server(config, profile, options.listen.host);
  const Endpoint::Log log = daemon_log(profile.server);
  log(fmt::format("offering {} in {} shards from {}", format_size(options.memory.bytes), profile.shards,
                  format_address(profile.address)));
  while (!signals.wait(250ms)) {
    if (const std::string reason = server.refusal(); !reason.empty()) throw std::runtime_error(reason);
  }
  return Exit::kOk;
}

}  // namespace

void declare_server(const Command& program) {
  auto options = std::make_shared<ServerOptions>();
  program.subcommand("server", "Run a memory server, which joins the pool")
      .required("--memory", options->memory, "How much it holds, backups included")
      .option("--name", options->name, "Its name, unique in the pool")
      .option("--listen", options->listen, "Where it listens. Shard i takes this port plus i")
      .option("--advertise", options->advertise, "The host that others dial, if not that of --listen")
      .option("--http", options->http, "Where it serves metrics and its health check")
      .option("--shards", options->shards, "Threads, each with its share of the memory")
      .option("--zone", options->zone, "A page's two copies go to different zones where they can")
      .flag("--overcommit", options->overcommit,
            "Let regions reserve more than --memory. Writes then can fail")
      .footer("Example:\n  pagepool server --config pool.toml --memory 600GiB --listen 10.0.0.7:7000")
      .run([options](const Invocation& call) { return serve(call, *options); });
}

}  // namespace pagepool
