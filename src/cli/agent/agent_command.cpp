#include <fmt/core.h>

#include "cli/agent/running_agent.h"
#include "cli/agent/state_file.h"
#include "cli/commands.h"
#include "cli/daemon.h"
#include "runtime/agent_address.h"
#include "runtime/require.h"
#include "runtime/units.h"
#include "service/server_size.h"

namespace pagepool {
namespace {

constexpr Duration kLookInterval = 100ms;
/// A copy of the layouts holds the agent's thread up, so a large one is made less often.
constexpr Duration kRestForEachRun = 25us;
constexpr uint64_t kUsualCache = uint64_t{1} << 30U;
constexpr uint32_t kMostThreads = 16;

struct AgentOptions {
  /// More relay more, but each polls on a core of its own and adds a socket to every shard. Give more to a
  /// machine that needs over about 100,000 blocking calls a second: journal/agent-speed.md.
  uint32_t threads = 1;
  std::optional<Size> cache;
  std::optional<Address> http;
  std::string state_dir = "/dev/shm";
};

uint64_t cache_size(const AgentOptions& options, const Resources& resources) {
  if (!options.cache) return std::min(kUsualCache, resources.memory / 2);
  const uint64_t most = resources.memory - resources.memory / 8;
  require(options.cache->bytes <= most,
          fmt::format("--cache can be at most {}, which is seven eighths of {}",
                      format_size(most >> 20U << 20U), resources.memory_source));
  return options.cache->bytes;
}

/// Returns why the agent cannot go on, or nothing if it was told to stop.
std::optional<std::string> watch(RunningAgent& agent, size_t threads, AgentStateFile& file,
                                 const StopSignals& signals, const Endpoint::Log& log) {
  RunningAgent::Condition last;
  std::vector<ClientId> told;
  while (!signals.wait(kLookInterval + kRestForEachRun * static_cast<int64_t>(last.runs))) {
    RunningAgent::Condition found = agent.condition();
    if (found.end) return found.end;
    if (found.revision != last.revision) {
      if (const AgentState state = agent.state(); !state.threads.empty() && file.save(state))
        agent.on_saved(state);
    }
    if (found.ids.size() == threads && std::exchange(told, found.ids) != found.ids) {
      for (const ClientId id : told) log(fmt::format("joined the pool as client {}", raw(id)));
    }
    last = std::move(found);
  }
  return std::nullopt;
}

Exit serve(const Invocation& call, const AgentOptions& options) {
  ignore_stray_signals();
  const Config config = call.config();
  const Resources resources = read_resources();
  require(options.threads >= 1 && options.threads <= kMostThreads,
          fmt::format("--threads must be from 1 to {}", kMostThreads));
  const RunningAgent::Size size{options.threads, cache_size(options, resources)};
  const Address address = agent_address(config);
  const Endpoint::Log log = daemon_log("agent");
  const StopSignals signals;
  AgentStateFile file(options.state_dir, address, log);
  for (AgentState saved = file.load();; saved = {}) {
    for (agent::SavedState& thread : saved.threads) ++thread.starts;
    RunningAgent agent(config, address, size, log, saved);
    // Before the first hello, since shards refuse one that does not come from a later start than the last.
    if (!saved.threads.empty()) file.save(saved);
    std::optional<HttpServer> http;
    if (options.http) http.emplace(*options.http, agent.pages());
    agent.start(may_poll(size.threads, resources) ? config.settings.busy_poll : Duration{});
    log(fmt::format("serving this machine's programs at {}", format_address(address)));
    report_ready();
    const std::optional<std::string> end = watch(agent, size.threads, file, signals, log);
    http.reset();
    const AgentState needed = agent.stop();
    if (!end && !needed.threads.empty() && file.save(needed)) return Exit::kOk;
    file.remove();
    agent.leave();
    if (!end) return Exit::kOk;
    log(fmt::format("starting afresh: {}", *end));
  }
}

}  // namespace

void declare_agent(const Command& program) {
  auto options = std::make_shared<AgentOptions>();
  program.subcommand("agent", "Run this machine's agent, whose links to the servers its programs share")
      .footer(
          "Programs that start while it runs use it, with no change. It needs only the host key. If it is "
          "restarted\nwithin half a lease, they go on without calling renew().\n\n"
          "Example:\n  pagepool agent --config host.toml")
      .option("--threads", options->threads, "Threads that relay, each with its own links to the servers")
      .option("--cache", options->cache,
              "The most memory for pages of sealed regions, which all programs share [1GiB, or half the "
              "memory if that is less]")
      .option("--http", options->http, "Where it serves metrics and its health check")
      .option("--state-dir", options->state_dir,
              "Where it keeps what the next agent needs to start with no directory")
      .run([options](const Invocation& call) { return serve(call, *options); });
}

}  // namespace pagepool
