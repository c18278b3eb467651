// `up` and `down`: a whole pool on this machine.
#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/local/own_folder.h"
#include "cli/local/ports.h"
#include "cli/local/process.h"
#include "cli/local/readiness.h"
#include "cli/parking.h"
#include "pagepool/pagepool.hpp"
#include "runtime/require.h"
#include "runtime/settings_table.h"
#include "runtime/units.h"
#include "service/server_size.h"

namespace pagepool {
namespace {

constexpr uint32_t kMostServers = 512;

/// What is not given comes from the pool, with --add, and otherwise from the defaults in start_pool().
struct UpOptions {
  std::string dir;
  std::optional<uint32_t> servers;
  std::optional<uint32_t> directories;
  std::vector<std::string> settings;
  std::optional<Size> memory;
  std::string memory_dir = kDefaultMemoryDir;
  std::optional<uint32_t> shards;
  bool overcommit = false;
  std::optional<uint32_t> first_cpu;
  /// Pinning makes timings repeat: unpinned, one read took 17 or 70 us by where the server ran. It is off
  /// because it needs cores to spare, so turn it on only to measure. See journal/client-threading.md.
  std::optional<uint32_t> cpus;
  bool add = false;
  std::vector<std::string> restart;
  Duration timeout = 60s;

  [[nodiscard]] bool shapes_pool() const { return servers || directories || !settings.empty(); }
  [[nodiscard]] bool shapes_server() const { return memory || shards || overcommit || first_cpu || cpus; }
};

Settings settings_of(const UpOptions& options) {
  Settings settings;
  for (const std::string_view pair : options.settings) {
    const auto [name, value] = parse_assignment(pair);
    find_setting(name).put(settings, value);
  }
  check_settings(settings);
  return settings;
}

LocalServer shaped_by(const UpOptions& options, const LocalServer& usual) {
  const LocalServer server{.memory = options.memory ? options.memory->bytes : usual.memory,
                           .shards = options.shards.value_or(usual.shards),
                           .overcommit = options.overcommit || usual.overcommit,
                           .first_cpu = options.first_cpu.value_or(usual.first_cpu),
                           .cpus = options.cpus.value_or(usual.cpus)};
  require(server.cpus > 0 || !options.first_cpu, "--first-cpu needs --cpus-per-server");
  check_server_size({server.memory, server.shards}, read_resources());
  return server;
}

uint64_t memory_needed_by(const LocalProcess& server) {
  const auto option = [&](const char* name) {
    return parse_count(std::ranges::find(server.arguments, name)[1]);
  };
  return memory_needed({option("--memory"), static_cast<uint32_t>(option("--shards"))});
}

uint64_t memory_needed_by(std::span<const LocalProcess> processes) {
  uint64_t needed = 0;
  for (const LocalProcess& process : processes)
    needed += process.command == "server" ? memory_needed_by(process) : 0;
  return needed;
}

/// The `running` servers, of which the `fresh` ones are part, share one tmpfs.
void give_memory_dir(const UpOptions& options, bool is_sparse, std::span<const LocalProcess> running,
                     std::span<LocalProcess> fresh) {
  std::string dir = options.memory_dir;
  if (dir != kNoMemoryDir && !dir.empty()) dir = std::filesystem::absolute(dir);
  const uint64_t one = memory_needed_by(fresh.back());
  require_memory_in(dir, is_sparse ? one : memory_needed_by(fresh),
                    is_sparse ? one : memory_needed_by(running));
  for (LocalProcess& process : fresh) {
    if (process.command == "server") process.arguments.insert(process.arguments.end(), {"--memory-dir", dir});
  }
}

/// Each server checks only itself, and these share a machine. A pool that overcommits is meant to stay
/// sparse.
void check_total_memory(std::span<const LocalProcess> processes, const LocalServer& newest) {
  const uint64_t needed = memory_needed_by(processes);
  const Resources resources = read_resources();
  require(newest.overcommit || needed <= resources.memory,
          fmt::format("the servers need {} together, and {} allows {}: lower --memory or --servers",
                      format_size(needed), resources.memory_source, format_size(resources.memory)));
}

/// The places count among the cores that this command may use.
std::vector<uint32_t> cores_for(const LocalServer& server) {
  const std::vector<uint32_t> usable = usable_cores();
  if (server.cpus == 0) return {};
  require(uint64_t{server.first_cpu} + server.cpus <= usable.size(),
          fmt::format("--cpus-per-server: the servers need more than the {} cores here", usable.size()));
  return {usable.begin() + server.first_cpu, usable.begin() + server.first_cpu + server.cpus};
}

void plan_server(LocalPlan& plan, const LocalServer& server, PortReservation& ports) {
  const std::string name =
      fmt::format("s{}", std::ranges::count(plan.processes, "server", &LocalProcess::command));
  const std::string address = format_address({kLoopback, ports.take(server.shards)});
  const std::string http = format_address({kLoopback, ports.take(1)});
  std::vector<std::string> arguments{"--name",   name,
                                     "--zone",   name,
                                     "--listen", address,
                                     "--http",   http,
                                     "--memory", std::to_string(server.memory),
                                     "--shards", std::to_string(server.shards)};
  if (server.overcommit) arguments.emplace_back("--overcommit");
  plan.processes.push_back({name, "server", arguments, cores_for(server), address, http});
  plan.next_server.first_cpu = server.first_cpu + server.cpus;
}

void plan_directory(LocalPlan& plan, Config& config, PortReservation& ports) {
  const DirectoryEntry entry =
      numbered_directory(config.directories.size(), {kLoopback, ports.take(kDirectoryPorts)}, "");
  plan.processes.push_back(
      {entry.etcd_data, "etcd", {"--name", entry.name}, {}, format_address(entry.etcd_client)});
  plan.processes.push_back({entry.name,
                            "directory",
                            {"--name", entry.name},
                            {},
                            format_address(entry.address),
                            format_address(entry.http)});
  config.directories.push_back(entry);
}

std::optional<std::string> memory_dir_of(const LocalProcess& process) {
  const auto flag = std::ranges::find(process.arguments, "--memory-dir");
  return process.arguments.end() - flag > 1 ? std::optional(flag[1]) : std::nullopt;
}

void require_no_memory_left(const PoolFolder& folder) {
  if (!folder.has_pool() || !exists(folder.config_file())) return;
  const PoolId pool = load_config(folder.config_file()).credentials.pool;
  bool has_memory = false;
  std::string restarts;
  for (const LocalProcess& process : folder.plan().processes) {
    has_memory = has_memory || has_memory_of(pool, memory_dir_of(process).value_or(kDefaultMemoryDir));
    restarts += " --restart " + process.name;
  }
  if (!has_memory) return;
  throw Error(Status::exists,
              fmt::format("the pool in {} has ended, but its pages are still in memory. To go "
                          "on with it, give only --dir and{}. To discard it, run `pagepool down`",
                          folder.path().string(), restarts));
}

/// Clears away a pool whose memory is gone, but nothing that runs and nothing that `up` did not make.
void make_room(const PoolFolder& folder, const LocalPlan& plan) {
  for (const LocalProcess& process :
       folder.has_pool() ? folder.plan().processes : std::vector<LocalProcess>{}) {
    if (!running_process(folder.pid_file(process))) continue;
    throw Error(Status::exists, fmt::format("a pool is running in {}: use --add, or `pagepool down` first",
                                            folder.path().string()));
  }
  require_no_memory_left(folder);
  folder.discard();
  const auto require_absent = [](const std::filesystem::path& path) {
    if (exists(path))
      throw Error(Status::exists, path.string() + " is in the way, and is not from `pagepool up`");
  };
  require_absent(folder.config_file());
  for (const LocalProcess& process : plan.processes) {
    if (process.command == "etcd") require_absent(folder.data_folder(process));
  }
  for (const LocalProcess& process : plan.processes) remove(folder.log_file(process));
}

void report(const Invocation& call, const PoolFolder& folder, std::span<const LocalProcess> started) {
  nlohmann::json processes = nlohmann::json::array();
  std::string text;
  for (const LocalProcess& process : started) {
    processes.push_back({{"name", process.name},
                         {"kind", process.command},
                         {"pid", running_process(folder.pid_file(process)).value_or(0)},
                         {"address", process.address},
                         {"http", process.http}});
    text += fmt::format("{:<6} {:<10} {}{}\n", process.name, process.command, process.address,
                        process.http.empty() ? "" : fmt::format("  http://{}/", process.http));
  }
  if (const auto dir = memory_dir_of(started.back())) {
    if (const std::string cost = cost_of_memory_dir(*dir); !cost.empty())
      text += fmt::format("Note: {}.\n", cost);
  }
  call.report({{"config", folder.config_file()}, {"processes", processes}},
              fmt::format("{}To use the pool, set PAGEPOOL_CONFIG={}", text, folder.config_file().string()));
}

/// A killed server's memory says that its machine has yet to be switched off, which would hold the stop.
void pass_for_switched_on(const PoolFolder& folder, const LocalProcess& server) {
  const std::string name = folder_name_of(load_config(folder.config_file()).credentials.pool,
                                          {.server = server.name, .address = parse_address(server.address)});
  MemoryFolder memory(memory_dir_of(server), name, 0);
  Parking(folder.path(), name, memory).count_as_unparked();
}

/// False unless `pagepool stop` has parked the pool, and its servers have ended since.
bool start_parked_pool(const Invocation& call, const PoolFolder& folder, Duration timeout,
                       const StopSignals& signals) {
  if (!folder.has_pool() || folder.parked_files().empty()) return false;
  std::vector<LocalProcess> processes = folder.plan().processes;
  std::erase_if(processes,
                [&](const LocalProcess& process) { return running_process(folder.pid_file(process)); });
  if (std::ranges::count(processes, "server", &LocalProcess::command) == 0) return false;
  for (const LocalProcess& process : processes) {
    if (process.command == "server") pass_for_switched_on(folder, process);
  }
  start_and_wait(folder, processes, timeout, signals);
  report(call, folder, processes);
  return true;
}

void start_pool(const Invocation& call, const UpOptions& options) {
  const uint32_t servers = options.servers.value_or(4);
  const uint32_t directories = options.directories.value_or(3);
  require(servers >= 1 && servers <= kMostServers,
          fmt::format("--servers must be from 1 to {}", kMostServers));
  require(directories == 1 || directories == 3 || directories == 5, "--directories must be 1, 3 or 5");
  const Resources resources = read_resources();
  const uint32_t shards = options.shards.value_or(cores_of(resources) >= 4.0 * servers ? 2 : 1);
  // With room for one more, to replace a server.
  const uint64_t fitting = memory_that_fits(
      std::min(resources.memory, room_in(options.memory_dir)) / (servers + 1), std::max(shards, 1U));
  const uint64_t memory = std::clamp(fitting, uint64_t{16} << 20U, uint64_t{1} << 30U);
  LocalPlan plan{.next_server = shaped_by(options, {.memory = memory, .shards = shards})};
  Config config{.credentials = generate_credentials(), .settings = settings_of(options)};
  PortReservation ports(directories * kDirectoryPorts + servers * (plan.next_server.shards + 1));
  for (uint32_t i = 0; i < directories; ++i) plan_directory(plan, config, ports);
  for (uint32_t i = 0; i < servers; ++i) plan_server(plan, plan.next_server, ports);
  check_total_memory(plan.processes, plan.next_server);

  const PoolFolder folder(own_folder(options.dir, IfMissing::kMake));
  const StopSignals signals;
  if (start_parked_pool(call, folder, options.timeout, signals)) return;
  make_room(folder, plan);
  give_memory_dir(options, plan.next_server.overcommit, plan.processes, plan.processes);
  folder.save(plan);
  try {
    write_text(folder.config_file(), format_config(config));
    start_and_wait(folder, plan.processes, options.timeout, signals);
  } catch (...) {
    folder.discard();
    throw;
  }
  report(call, folder, plan.processes);
}

void add_server(const Invocation& call, const UpOptions& options) {
  require(!options.shapes_pool(),
          "--add starts one server, so it takes no --servers, --directories or --set");
  const PoolFolder folder(own_folder(options.dir));
  const StopSignals signals;
  const LocalPlan before = folder.plan();
  const LocalServer server = shaped_by(options, before.next_server);
  PortReservation ports(server.shards + 1);
  LocalPlan plan = before;
  plan_server(plan, server, ports);
  const auto added = std::span(plan.processes).last(1);
  std::vector<LocalProcess> running{added[0]};
  std::ranges::copy_if(before.processes, std::back_inserter(running), [&](const LocalProcess& process) {
    return running_process(folder.pid_file(process)).has_value();
  });
  check_total_memory(running, server);
  give_memory_dir(options, server.overcommit, running, added);
  folder.save(plan);
  try {
    start_and_wait(folder, added, options.timeout, signals);
  } catch (...) {
    folder.stop(added);
    folder.save(before);
    throw;
  }
  report(call, folder, added);
}

/// A process's ports are consecutive. The last is for HTTP, or for an etcd member's peers.
void await_ports_of(const LocalProcess& process) {
  const uint16_t first = parse_address(process.address).port;
  const int last = process.http.empty() ? first + 1 : parse_address(process.http).port;
  for (int port = first; port <= last; ++port) await_release(port);
}

void restart(const Invocation& call, const UpOptions& options) {
  require(!options.shapes_pool() && !options.shapes_server() && !options.add,
          "--restart starts a process as it was, so it takes only --dir and --timeout");
  const PoolFolder folder(own_folder(options.dir));
  std::vector<LocalProcess> processes = folder.plan().processes;
  std::erase_if(processes, [&](const LocalProcess& process) {
    return std::ranges::count(options.restart, process.name) == 0;
  });
  for (const std::string& name : options.restart) {
    const auto process = std::ranges::find(processes, name, &LocalProcess::name);
    require(process != processes.end(), fmt::format("the pool has no process named '{}'", name));
    // One that has just been signalled may take a moment to go.
    if (!ProcessHandle(folder.pid_file(*process)).ends_within(3s)) {
      throw Error(Status::exists, fmt::format("{} is still running: signal the pid in {} first", name,
                                              folder.pid_file(*process).string()));
    }
    await_ports_of(*process);
  }
  start_and_wait(folder, processes, options.timeout, StopSignals());
  report(call, folder, processes);
}

Exit up(const Invocation& call, const UpOptions& options) {
  if (!options.restart.empty()) {
    restart(call, options);
  } else if (options.add) {
    add_server(call, options);
  } else {
    start_pool(call, options);
  }
  return Exit::kOk;
}

Exit down(const Invocation& call, const std::string& dir) {
  const size_t stopped = PoolFolder(own_folder(dir)).discard();
  call.report({{"stopped", stopped}},
              stopped == 0 ? fmt::format("No pool was running in {}.", dir)
                           : fmt::format("Stopped {} processes and discarded the pool.", stopped));
  return Exit::kOk;
}

}  // namespace

void declare_up_and_down(const Command& program) {
  auto options = std::make_shared<UpOptions>();
  program.subcommand("up", "Start a whole pool on this machine, and return when it is ready")
      .required("--dir", options->dir, "The folder for pool.toml, etcd's data, NAME.pid and NAME.log")
      .option("--servers", options->servers, "How many memory servers: s0, s1 and so on [4]")
      .option("--memory", options->memory, "For each server [1GiB, or less if that would not fit]")
      .option("--memory-dir", options->memory_dir, "A tmpfs where pages outlive their server, or 'none'")
      .option("--shards", options->shards, "Threads for each server [2, or 1 if cores are few]")
      .flag("--overcommit", options->overcommit, "Let regions reserve more than the servers' memory")
      .option("--directories", options->directories,
              "1, 3 or 5, each with an etcd member: d0 and etcd0 on [3]")
      .option("--set", options->settings, "NAME=VALUE for the file's [settings], such as host_lease=2s")
      .option("--cpus-per-server", options->cpus, "Pin each server to this many cores of its own")
      .option("--first-cpu", options->first_cpu, "How many cores to skip before those of the first server")
      .flag("--add", options->add, "Start one more server in the running pool, like the others unless told")
      .option("--restart", options->restart,
              "Start this process again, on the same ports, after it has ended")
      .option("--timeout", options->timeout, "How long to wait until it is ready; 0 does not wait")
      .run([options](const Invocation& call) { return up(call, *options); });
  program.subcommand("down", "Stop a pool that `up` started, without draining, and discard it")
      .required("--dir", options->dir, "The pool's folder. Its logs stay")
      .run([options](const Invocation& call) { return down(call, options->dir); });
}

}  // namespace pagepool
