// drain, replace, rebalance and move.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/operator/text.h"
#include "cli/operator/waiting.h"
#include "pagepool/pagepool.hpp"
#include "runtime/require.h"
#include "runtime/units.h"

namespace pagepool {
namespace {

using nlohmann::json;

/// What drains and rebalancing both take.
struct PaceOptions {
  std::optional<uint64_t> rate;
  bool pause = false;
  bool resume = false;
  bool wait = false;

  void declare(const Command& command, const std::string& wait_help) {
    const Command::Target rate_target("RATE", "", [this](std::string_view text) {
      rate = parse_rate(text);
      require(*rate == 0 || *rate >= kPageSize,
              "that is less than a page a second: give a unit, as in 400MB/s");
    });
    command.option("--rate", rate_target, "The most to send, such as 400MB/s or 2Gbit/s; 0 is the default")
        .flag("--wait", wait, wait_help)
        .flag("--pause", pause, "Start no more moves until --resume")
        .flag("--resume", resume, "Go on after --pause");
  }

  void add_to(json& request) const {
    require(!(pause && (resume || wait)), "--pause goes with neither --resume nor --wait");
    if (rate) request["rate"] = *rate;
    if (pause || resume) request["paused"] = pause;
  }
};

struct DrainOptions {
  std::vector<std::string> servers;
  std::optional<std::string> zone;
  std::optional<std::string> replacement;
  std::optional<uint32_t> batch;
  PaceOptions pace;
  bool cancel = false;
  bool dry_run = false;
  bool use_reserve = false;
  bool allow_same_zone = false;
};

json drain_request(const DrainOptions& options) {
  const PaceOptions& pace = options.pace;
  json request = {{"command", options.cancel ? "cancel_drain" : "drain"}};
  require(options.servers.empty() == options.zone.has_value(), "name the servers to drain, or give --zone");
  if (options.zone) request["zone"] = *options.zone;
  if (options.servers.size() == 1) request["server"] = options.servers[0];
  if (options.servers.size() > 1) request["servers"] = options.servers;
  if (options.cancel) {
    require(!(pace.rate || pace.pause || pace.resume || pace.wait || options.batch || options.dry_run ||
              options.use_reserve || options.allow_same_zone),
            "--cancel takes no other option");
    return request;
  }
  require(options.batch != 0U, "--batch must be at least 1");
  pace.add_to(request);
  if (pace.pause || pace.resume) request["existing"] = true;
  if (options.replacement) request["replacement"] = *options.replacement;
  if (options.batch) request["batch"] = *options.batch;
  if (options.dry_run) request["dry_run"] = true;
  if (options.use_reserve) request["use_reserve"] = true;
  if (options.allow_same_zone) request["allow_same_zone"] = true;
  return request;
}

/// The drain of one that finished first may have been cancelled, and a server may have joined the zone.
void require_all_drained(AdminClient& admin, const json& drains, const std::optional<std::string>& zone) {
  const json status = admin.status(kLongestOutage);
  const json missing = status.value("missing_servers", json::array());
  for (const json& server : status.at("servers")) {
    const std::string name = server.at("name");
    const bool may_run = server.at("state") != "down" || std::count(missing.begin(), missing.end(), name) > 0;
    if (!drains.contains(name) && !(may_run && zone == server.at("zone").get<std::string>())) continue;
    if (server.at("drain").is_null() || server.at("copies") != 0)
      throw std::runtime_error(fmt::format("{} is not drained now: run this command once more", name));
  }
}

Exit drain(const Invocation& call, const DrainOptions& options) {
  const json request = drain_request(options);
  const Config config = call.config();
  AdminClient admin(config);
  json reply = admin.call(request);
  const bool is_one = request.contains("server");
  if (is_one) reply["server"] = options.servers[0];
  const std::string subject =
      options.zone ? "zone " + *options.zone : fmt::format("{}", fmt::join(options.servers, ", "));
  const char* const verb = options.servers.size() > 1 ? "are" : "is";
  if (options.cancel) {
    call.report(reply, fmt::format("{} {} not draining, and can take copies again.", subject, verb));
    return Exit::kOk;
  }
  if (options.dry_run) {
    call.report(reply,
                fmt::format("Draining {} would move {} copies ({}), and they fit. Nothing was changed.",
                            subject, printable(reply.at("copies")), format_pages(reply.at("copies"))));
    return Exit::kOk;
  }
  json drains = is_one ? json::object({{options.servers[0], reply.at("drain")}}) : reply.at("drains");
  TextRow lines;
  std::optional<json> confirmed;
  for (const auto& [server, drain] : drains.items()) {
    if (options.pace.wait) {
      drain = await_drain(admin, server);
    } else if (drain.at("safe_to_switch_off")) {
      if (!confirmed) confirmed = confirmed_status(admin);
      drain = drain_of(*confirmed, server);
    }
    lines.push_back(fmt::format("Drain of {}: {}.", server, describe_drain(drain)));
  }
  if (options.pace.wait) {
    if (!is_one) require_all_drained(admin, drains, options.zone);
    lines = {fmt::format("{} {} drained and safe to switch off.", subject, verb)};
  }
  reply[is_one ? "drain" : "drains"] = is_one ? drains.front() : drains;
  call.report(reply, fmt::format("{}", fmt::join(lines, "\n")));
  return Exit::kOk;
}

void declare_drain_options(const Command& command, const std::shared_ptr<DrainOptions>& options) {
  options->pace.declare(command, "Show progress, and return when the server is safe to switch off");
  command.flag("--cancel", options->cancel, "End the drain: the server takes copies again")
      .flag("--dry-run", options->dry_run, "Say what would move and whether it fits")
      .flag("--use-reserve", options->use_reserve,
            "Go ahead even if no room is left to repair one more failure")
      .flag("--allow-same-zone", options->allow_same_zone,
            "Put a page's two copies in one zone if no other has room")
      .option("--batch", options->batch,
              "Pages to revoke and move at a time; 1 runs the five steps for each page singly")
      .footer(
          "The drain outlives this command, the directory's leader and restarts of the server, until "
          "--cancel.\n"
          "Run the command again to watch it, or to change its --rate.")
      .run([options](const Invocation& call) { return drain(call, *options); });
}

struct RebalanceOptions {
  PaceOptions pace;
  bool now = false;
  bool on = false;
  bool off = false;
};

Exit rebalance(const Invocation& call, const RebalanceOptions& options) {
  json request = {{"command", "rebalance"}};
  options.pace.add_to(request);
  require(!(options.on && options.off), "--on and --off exclude each other");
  if (options.on || options.off) request["enabled"] = options.on;
  if (options.now || request.size() == 1 || (options.pace.wait && !options.off)) request["now"] = true;
  AdminClient admin(call.config());
  json reply = admin.call(request);
  if (options.pace.wait) {
    const bool was_on = reply.at("rebalance").at("enabled");
    reply = poll_until(admin, {{"command", "rebalance"}}, [&](const json& polled) {
      const json& state = polled.at("rebalance");
      if (state.at("paused")) throw std::runtime_error("rebalancing is paused: use --resume");
      if (was_on && !state.at("enabled")) throw std::runtime_error("rebalancing was turned off meanwhile");
      return !state.at("active");
    });
  }
  call.report(reply, describe_rebalance(reply.at("rebalance")));
  return Exit::kOk;
}

struct MoveOptions {
  std::string region;
  uint64_t page = 0;
  std::string to;
  Duration timeout = 1min;
  bool allow_same_zone = false;
};

Exit move(const Invocation& call, const MoveOptions& options) {
  AdminClient admin(call.config());
  const Instant deadline = clock_now() + options.timeout;
  const json request = {{"command", "move"},
                        {"region", options.region},
                        {"page", options.page},
                        {"to", options.to},
                        {"allow_same_zone", options.allow_same_zone}};
  const json reply = poll_until(admin, request, [&](const json& polled) {
    if (!polled.at("done") && clock_now() > deadline) {
      throw Error(Status::unavailable,
                  "the page has not moved yet: see 'pagepool locate', or run this again");
    }
    return polled.at("done").get<bool>();
  });
  call.report(reply, fmt::format("Page {} of {} is on {}.", options.page, options.region, options.to));
  return Exit::kOk;
}

}  // namespace

void declare_movement(const Command& program) {
  auto moved = std::make_shared<MoveOptions>();
  program.subcommand("move", "Move one page's primary copy, and return when it has moved")
      .required("NAME", moved->region, "The region")
      .required("PAGE", moved->page, "The page's number")
      .required("--to", moved->to, "A server other than the page's backup")
      .flag("--allow-same-zone", moved->allow_same_zone, "Move it even into its backup's zone")
      .option("--timeout", moved->timeout, "How long to wait")
      .run([moved](const Invocation& call) { return move(call, *moved); });

  auto drained = std::make_shared<DrainOptions>();
  declare_drain_options(
      program.subcommand("drain", "Move every copy off a server, or off several as one plan")
          .option("SERVER", drained->servers, "The servers' names")
          .option("--zone", drained->zone, "Every server in this zone"),
      drained);

  auto replaced = std::make_shared<DrainOptions>();
  const Command::Target old_server("TEXT", "",
                                   [replaced](const std::string& name) { replaced->servers = {name}; });
  declare_drain_options(program.subcommand("replace", "Drain a server onto another")
                            .required("OLD", old_server, "The server to empty")
                            .required("NEW", replaced->replacement, "A running server to take its copies"),
                        replaced);

  auto balanced = std::make_shared<RebalanceOptions>();
  const Command balance =
      program.subcommand("rebalance", "Even out the servers now, or steer the automatic rebalancing");
  balanced->pace.declare(balance, "Return when there is nothing more to move");
  balance
      .flag("--now", balanced->now, "Run once, even if rebalancing is off; the default with no other option")
      .flag("--on", balanced->on, "Rebalance whenever it is needed, as a new pool does")
      .flag("--off", balanced->off, "Rebalance only when told to")
      .run([balanced](const Invocation& call) { return rebalance(call, *balanced); });
}

}  // namespace pagepool
