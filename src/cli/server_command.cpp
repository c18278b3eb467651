#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/daemon.h"
#include "cli/key_check.h"
#include "cli/memory_holder.h"
#include "cli/operator/waiting.h"
#include "cli/parking_errands.h"
#include "cli/server_process.h"
#include "pagepool/pagepool.hpp"
#include "runtime/links/sockets.h"
#include "runtime/require.h"
#include "runtime/units.h"
#include "service/monitoring/server_pages.h"
#include "service/server_size.h"

namespace pagepool {
namespace {

struct ServerOptions {
  std::string name = own_hostname();
  std::optional<std::string> zone;
  Address listen{kLoopback, 7000};
  std::string advertise;
  std::optional<Address> http;
  Size memory;
  std::optional<std::string> memory_dir;
  std::string park_dir = kDefaultParkDir;
  std::optional<uint32_t> shards;
  bool overcommit = false;
};

Address advertised_address(const ServerOptions& options) {
  const Address address{options.advertise.empty() ? options.listen.hostname : options.advertise,
                        options.listen.port};
  if (address.hostname == "0.0.0.0" || address.hostname == "::") {
    throw Error(Status::invalid,
                fmt::format("nobody can dial {}: name this machine with --advertise", address.hostname));
  }
  return parse_address(format_address(address));
}

ShardProfile profile_of(const ServerOptions& options, const Resources& resources) {
  const uint32_t shards = options.shards.value_or(default_shards(resources));
  check_server_size({options.memory.bytes, shards}, resources);
  if (options.listen.port + shards - 1 > UINT16_MAX) {
    throw Error(Status::invalid, "--listen: each shard takes a port, and the last would be past 65535");
  }
  return {.server = parse_name(options.name),
          .zone = parse_name(options.zone.value_or(own_hostname())),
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

std::vector<ShardStats> stats_of(const ServerProcess& server) {
  std::vector<ShardStats> stats;
  for (const auto& part : server.shards())
    stats.push_back(part->loop.ask([&] { return part->shard.stats(); }).get());
  return stats;
}

/// Ends the shards, and returns the state in which they leave the memory.
std::vector<ShardStats> end_shards(std::optional<ServerProcess>& running) {
  std::vector<ShardStats> stats;
  for (const auto& part : running->shards()) {
    part->loop.stop();
    part->thread.join();
    stats.push_back(part->shard.stats());
  }
  running.reset();
  return stats;
}

bool every_shard(const ServerProcess& server, bool (*holds)(const ShardStats&)) {
  return std::ranges::all_of(stats_of(server), holds);
}

bool is_member(const ShardStats& stats) { return stats.shard != kNoShard && stats.joined; }
bool is_outside(const ShardStats& stats) { return stats.shard == kNoShard && stats.retained_copies == 0; }
bool has_never_joined(const ShardStats& stats) { return !stats.has_been_member; }
bool distrusts_nothing(const ShardStats& stats) { return !stats.keeps_distrusted_memory; }
bool needs_no_disk(const ShardStats& stats) { return stats.asked_for_disk < clock_now() - 2s; }
bool is_empty(const ShardStats& stats) { return stats.runs == 0 && stats.retained_copies == 0; }

/// The latest point in the pool's history that a shard has heard of.
Bookmark seen_by(const ServerProcess& server) {
  Bookmark latest;
  for (const auto& part : server.shards()) {
    const Bookmark seen = part->loop.ask([&] { return part->shard.stats().seen; }).get();
    if (seen.position.index > latest.position.index) latest = seen;
  }
  return latest;
}

/// What the main thread does for the shards a few times a second, whatever else it waits for.
class Chores {
 public:
  static constexpr Duration kInterval = 250ms;

  Chores(const ServerProcess& server, MemoryFolder& memory, const Parking& parking, const Endpoint::Log& log,
         OldParkedFile old_file)
      : server_(server), memory_(memory), parking_(parking), log_(log), old_file_(std::move(old_file)) {}

  void run_if_due() {
    if (clock_now() >= due_) run();
  }

  void run() {
    due_ = clock_now() + kInterval;
    const std::vector<ShardStats> shards = stats_of(server_);
    if (!std::ranges::all_of(shards, has_never_joined)) memory_.set_kept(true);
    old_file_.review(shards);
    parking_.reserve(!std::ranges::all_of(shards, needs_no_disk));
    Keeping keeping = parking_.keeping();
    keeping.has_foreign_file = old_file_.is_foreign();
    server_.set_keeping(keeping);
    server_.counterfoils().renew();  // Or a mere `touch` would cost the next process its pages.
    reap_earlier_memory_holder();
    if (!std::exchange(is_full_, memory_.is_full()) && is_full_)
      log_(fmt::format("{} is full, so writes may fail until it has room", memory_.dir()));
  }

 private:
  const ServerProcess& server_;
  MemoryFolder& memory_;
  const Parking& parking_;
  const Endpoint::Log& log_;
  Instant due_{};
  bool is_full_ = false;
  OldParkedFile old_file_;
};

/// A signal to stop, which holds until the server has exited or an operator has cancelled its drain.
/// Under systemd no cancel ends it: the unit would stay "deactivating", and take neither a restart nor a
/// reload.
class Stop {
 public:
  Stop(const Config& config, const ServerProcess& server, const std::string& name, const StopSignals& signals,
       Chores& chores, const Endpoint::Log& log, bool is_on_disk)
      : config_(config),
        server_(server),
        name_(name),
        signals_(signals),
        chores_(chores),
        log_(log),
        is_on_disk_(is_on_disk) {}

  [[nodiscard]] bool is_asked() const { return asked_; }

  /// Waits a little for a signal, and says whether the server may exit now.
  bool is_done() {
    if (std::exchange(signalled_, false) || signals_.wait(asked_ ? 1s : 250ms)) {
      asked_ = true;
      server_.set_stopping(is_a_unit() ? Stopping::kForGood : Stopping::kUnlessCancelled);
      obstacle_.clear();
      cancels_.reset();
    }
    return asked_ && attempt();
  }

 private:
  bool attempt() {
    // The directory may not have heard yet that it has parked.
    if (is_on_disk_ && every_shard(server_, has_never_joined))
      return clock_now() - began_ > config_.settings.grace();
    if (every_shard(server_, is_outside)) return true;
    try {
      if (obstacle_.empty()) log_("draining before it stops");
      drain();
      log_("drained");
      return true;
    } catch (const DrainCancelled& problem) {
      cancels_.reset();
      asked_ = is_a_unit();
      if (!asked_) server_.set_stopping(Stopping::kNo);
      log_(fmt::format(
          "still serving, because {}. {}", problem.what(),
          asked_ ? "It drains again, since systemd cannot take a stop back" : "Signal it again to retry"));
    } catch (const std::exception& problem) {
      if (every_shard(server_, is_empty)) {
        log_(fmt::format("stops without a drain, since it holds nothing: {}", problem.what()));
        return true;
      }
      if (std::exchange(obstacle_, problem.what()) != problem.what()) {
        const std::string text = fmt::format("still serving, and will keep trying to drain: {}", obstacle_);
        log_(text);
        report_status(text);
      }
    }
    return false;
  }

  void drain() {
    // Another process may have the name by now, in this pool or in one that was made again.
    AdminClient admin(config_, seen_by(server_));
    nlohmann::json request{{"command", "drain"}, {"server", name_}, {"process", server_.id()}};
    const nlohmann::json status = admin.call({{"command", "status"}});
    if (const auto* own = find_server(status, name_); own != nullptr && own->contains("drain_cancels")) {
      const uint64_t cancels = own->at("drain_cancels");
      if (cancels > cancels_.value_or(cancels)) throw DrainCancelled(name_);
      cancels_ = cancels;
      request["drain_cancels"] = cancels;
    }
    admin.call(request);
    // A signal that came before the drain was last seen came before any cancel, which calls it off too.
    await_drain(admin, name_, [&] {
      signalled_ = signals_.wait(0s);
      chores_.run_if_due();
    });
    request.update({{"dry_run", true}, {"existing", true}});
    admin.call(request);  // Refused if the drain that ended was a successor's.
  }

  const Config& config_;
  const ServerProcess& server_;
  const std::string& name_;
  const StopSignals& signals_;
  Chores& chores_;
  const Endpoint::Log& log_;
  bool is_on_disk_;  ///< Its memory is, as it was when its shards began.
  Instant began_ = clock_now();
  bool asked_ = false;
  bool signalled_ = false;           ///< Since the drain was last seen.
  std::string obstacle_;             ///< The last that was logged.
  std::optional<uint64_t> cancels_;  ///< The directory's count when this stop first reached it.
};

/// Keys that follow none of the server's own would cut it off, unless it is the server that has been left
/// behind.
void check_skipped_steps(Config config, const Credentials& next) {
  const auto* skipped = std::ranges::find_if(kRoles, [&](Role role) {
    const std::vector<Key> keys = next.all_keys(role);
    return std::ranges::find_first_of(keys, config.credentials.all_keys(role)) == keys.end();
  });
  if (skipped == kRoles.end()) return;
  config.credentials = next;
  try {
    require_keys_at_leader(config);
  } catch (const std::runtime_error& problem) {
    throw Error(Status::invalid,
                fmt::format("the file has no {} key that is in use here, so a step of the rotation was "
                            "skipped, and the pool does not confirm its keys: {}",
                            name_of(*skipped), problem.what()));
  }
}

void reload_keys(const Invocation& call, Config& config, const ServerProcess& server,
                 const Endpoint::Log& log) {
  try {
    const Credentials read = call.config().credentials;
    require(read.pool == config.credentials.pool, "the file is another pool's");
    for (const Role role : kRoles) {
      require(read.key(role).has_value(), fmt::format("the file has no {} key", name_of(role)));
    }
    check_skipped_steps(config, read);
    config.credentials = read;
    server.set_credentials(read);
    log("has read its keys again");
  } catch (const Error& problem) {
    log(fmt::format("keeps its keys: {}", problem.what()));
  }
}

/// Returns an errand, or none if the process is to exit and give back its memory.
Evicted attend(const ServerProcess& server, Stop& stop, Chores& chores) {
  for (bool ready = false;;) {
    server.check_accepted();
    chores.run();
    if (!ready && every_shard(server, is_member)) {
      report_ready();
      ready = true;
    }
    if (const Evicted told = server.take_errand(); told.errand != Errand::kNone) return told;
    if (stop.is_done()) return {};
  }
}

Exit serve(const Invocation& call, const ServerOptions& options) {
  ignore_stray_signals();
  const Resources resources = read_resources();
  const ShardProfile profile = profile_of(options, resources);
  const Endpoint::Log log = daemon_log(profile.server);
  Config config = call.config();
  if (!may_poll(profile.shards, resources)) {
    log(fmt::format("shards will not poll, because the CPU quota is {:g} cores", resources.cpu_quota));
    config.settings.busy_poll = {};
  }
  start_memory_holder();
  const std::string folder = folder_name_of(config.credentials.pool, profile);
  const bool has_moved = move_memory_to_port(options.memory_dir.value_or(kDefaultMemoryDir), folder,
                                             Parking::path_of(options.park_dir, folder));
  MemoryFolder memory(options.memory_dir, folder, memory_needed({options.memory.bytes, profile.shards}));
  if (const std::string cost = cost_of_memory_dir(memory.dir()); !cost.empty()) log(cost);
  check_address_space({options.memory.bytes, profile.shards}, memory.held_bytes());
  const Parking parking(options.park_dir, folder, memory);
  if (has_moved) parking.unmarker()();  // Its mark speaks of the other port's file.
  FileIdentity known_file = parking.file_identity();
  const bool has_read_back = parking.is_due_back();
  if (has_read_back) unpark(parking, log);
  std::optional<ServerProcess> running;
  const StopSignals signals([&] { reload_keys(call, config, *running, log); });
  // A port in use must fail the start before any shard has joined.
  if (options.http) std::ignore = listen_on(*options.http);
  for (bool may_read_again = !has_read_back;;) {
    const Parked parked = parking.state();
    const ServerProcess& server =
        running.emplace(config, profile, !options.zone, options.listen.hostname, memory, parking);
    std::optional<HttpServer> http;
    if (options.http) http.emplace(*options.http, pages_of(server));
    log(fmt::format("offering {} in {} shards from {}", format_size(options.memory.bytes), profile.shards,
                    format_address(profile.address)));
    const bool is_on_disk = parked.stop != 0 || parked.is_unparked;
    if (is_on_disk) report_ready();  // It is no member for as long as the pool is stopped.
    if (std::exchange(may_read_again, false) && is_outdone(parking, stats_of(server))) {
      http.reset();
      // A shard may have been admitted meanwhile.
      if (const auto shards = end_shards(running); is_outdone(parking, shards))
        read_again(parking, shards, log);
      if (parking.state().is_unparked) known_file = parking.file_identity();
      continue;
    }
    Chores chores(server, memory, parking, log, {parking, log, known_file, is_on_disk});
    Stop stop(config, server, profile.server, signals, chores, log, is_on_disk);
    const Evicted told = attend(server, stop, chores);
    const bool may_be_the_last = !parked.is_unparked && !every_shard(server, distrusts_nothing);
    // Without it, the next process would take itself for one after the power cut, and end the stop.
    const bool awaits_the_cut = parked.stop != 0 && every_shard(server, has_never_joined);
    memory.set_kept(told.errand != Errand::kNone || may_be_the_last || awaits_the_cut);
    if (told.errand == Errand::kNone) return Exit::kOk;
    if (stop.is_asked()) std::ignore = raise(SIGTERM);  // It is held back, and so outlasts the errand.
    if (told.errand == Errand::kRestart) {
      log("restarts");
      become_installed_program();
    }
    // Or reading it back would vouch for it.
    if (what_prevails(parking, stats_of(server)) == Prevails::kMemory)
      server.counterfoils().clear_if_put_back();
    http.reset();
    const Bookmark seen = seen_by(server);
    park(parking, end_shards(running), told.stop, config, seen, log);
    if (parking.state().stop != 0) known_file = parking.file_identity();
  }
}

}  // namespace

void declare_server(const Command& program) {
  auto options = std::make_shared<ServerOptions>();
  program.subcommand("server", "Run a memory server, which joins the pool")
      .required("--memory", options->memory, "How much it holds, backups included")
      .option("--memory-dir", options->memory_dir,
              "A tmpfs, best with huge=always, where its pages outlive its process, or 'none' [/dev/shm]")
      .option("--park-dir", options->park_dir, "A folder on a local disk, for `pagepool stop`")
      .option("--name", options->name, "Its name, unique in the pool")
      .option("--listen", options->listen, "Where it listens. Shard i takes this port plus i")
      .option("--advertise", options->advertise,
              "The hostname or IP address that others dial, if not that of --listen")
      .option("--http", options->http, "Where it serves metrics and its health check")
      .option("--shards", options->shards,
              "Threads, each with its share of the memory [half the cores or CPU quota, from 1 to 4]")
      .option("--zone", options->zone,
              "What it may fail with, such as a rack. A page's two copies go to different zones where they "
              "can. A virtual machine must have one [one for the servers of each machine]")
      .flag("--overcommit", options->overcommit,
            "Let regions reserve more than --memory. Writes then can fail")
      .footer(
          "On SIGTERM it drains itself, then exits. While the drain is refused, it says why and keeps "
          "serving.\nOn SIGHUP it reads its keys again.\n\n"
          "Example:\n  pagepool server --config pool.toml --memory 600GiB --listen 10.0.0.7:7000 --zone "
          "rack1")
      .run([options](const Invocation& call) { return serve(call, *options); });
}

}  // namespace pagepool
