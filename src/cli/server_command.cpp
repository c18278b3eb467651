#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/daemon.h"
#include "cli/operator/waiting.h"
#include "cli/server_process.h"
#include "pagepool/pagepool.hpp"
#include "runtime/links/sockets.h"
#include "runtime/units.h"
#include "service/monitoring/server_pages.h"
#include "service/server_size.h"

namespace pagepool {
namespace {

struct ServerOptions {
  std::string name = host_name();
  std::string zone = host_name();
  Address listen{kLoopback, 7000};
  std::string advertise;
  std::optional<Address> http;
  Size memory;
  std::optional<uint32_t> shards;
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

NodeProfile profile_of(const ServerOptions& options, const Resources& resources) {
  const uint32_t shards = options.shards.value_or(default_shards(resources));
  check_server_size({options.memory.bytes, shards}, resources);
  if (options.listen.port + shards - 1 > UINT16_MAX) {
    throw Error(Status::invalid, "--listen: each shard takes a port, and the last would be past 65535");
  }
  return {.server = parse_name(options.name),
          .zone = parse_name(options.zone),
          .shards = shards,
          .address = advertised_address(options),
          .capacity_pages = options.memory.bytes / kPageSize,
          .overcommit = options.overcommit};
}

HttpPages pages_of(const ServerProcess& server) {
  std::vector<WatchedShard> watched;
  for (const auto& part : server.shards()) watched.push_back({part->loop, part->endpoint, part->shard});
  return server_pages(watched);
}

bool may_hold_pages(const ServerProcess& server) {
  return std::ranges::any_of(server.shards(), [](const auto& part) {
    const ShardStats stats = part->loop.ask([&] { return part->shard.stats(); }).get();
    return stats.node != kNoNode || stats.remnants > 0;
  });
}

/// The latest point in the pool's history that a shard has heard of.
Bookmark seen_by(const ServerProcess& server) {
  Bookmark latest;
  for (const auto& part : server.shards()) {
    const Bookmark seen = part->loop.ask([&] { return part->shard.stats().seen; }).get();
    if (seen.position.index > latest.position.index) latest = seen;
  }
  return latest;
}

/// False, having said why, if the server must go on serving.
bool drain_self(const Config& config, const ServerProcess& server, const std::string& name,
                const Endpoint::Log& log) {
  try {
    log("draining before it stops");
    // Another process may have the name by now, in this pool or in one that was made again.
    AdminClient admin(config, seen_by(server));
    nlohmann::json request{
        {"command", "drain"}, {"server", name}, {"process", server.id()}, {"paused", false}};
    admin.call(request);
    await_drain(admin, name);
    request["dry_run"] = true;
    admin.call(request);  // Refused if the drain that ended was a successor's.
    log("drained");
    return true;
  } catch (const std::exception& problem) {
    log(fmt::format("still serving, because it was not drained: {}. Signal it again to retry",
                    problem.what()));
    return false;
  }
}

Exit serve(const Invocation& call, const ServerOptions& options) {
  ignore_stray_signals();
  const Resources resources = read_resources();
  const NodeProfile profile = profile_of(options, resources);
  const Endpoint::Log log = daemon_log(profile.server);
  Config config = call.config();
  if (!may_poll(profile.shards, resources)) {
    log(fmt::format("shards will not poll, because the CPU quota is {:g} cores", resources.cpu_quota));
    config.settings.busy_poll = {};
  }
  const StopSignals signals;
  // A port in use must fail the start before any shard has joined.
  if (options.http) std::ignore = listen_on(*options.http);
  const ServerProcess server(config, profile, options.listen.host);
  std::optional<HttpServer> http;
  if (options.http) http.emplace(*options.http, pages_of(server));
  log(fmt::format("offering {} in {} shards from {}", format_size(options.memory.bytes), profile.shards,
                  format_address(profile.address)));
  for (;;) {
    if (const std::string reason = server.refusal(); !reason.empty()) throw std::runtime_error(reason);
    if (signals.wait(250ms) && (!may_hold_pages(server) || drain_self(config, server, profile.server, log)))
      return Exit::kOk;
  }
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
      .option("--shards", options->shards,
              "Threads, each with its share of the memory [half the cores or CPU quota, from 1 to 4]")
      .option("--zone", options->zone, "A page's two copies go to different zones where they can")
      .flag("--overcommit", options->overcommit,
            "Let regions reserve more than --memory. Writes then can fail")
      .footer(
          "On SIGTERM it drains itself, then exits. If the drain is refused, it says why and keeps "
          "serving.\n\n"
          "Example:\n  pagepool server --config pool.toml --memory 600GiB --listen 10.0.0.7:7000")
      .run([options](const Invocation& call) { return serve(call, *options); });
}

}  // namespace pagepool
