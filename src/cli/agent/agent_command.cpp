#include <fmt/core.h>

#include "cli/agent/kept_agent.h"
#include "cli/commands.h"
#include "cli/daemon.h"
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
  std::vector<std::string> tenants;
};

uint64_t cache_size(const AgentOptions& options, const Resources& resources) {
  if (!options.cache) return std::min(kUsualCache, resources.memory / 2);
  const uint64_t most = resources.memory - resources.memory / 8;
  require(options.cache->bytes <= most,
          fmt::format("--cache can be at most {}, which is seven eighths of {}",
                      format_size(most >> 20U << 20U), resources.memory_source));
  return options.cache->bytes;
}

Exit serve(const Invocation& call, const AgentOptions& options) {
  ignore_stray_signals();
  std::vector<Config> configs{call.config()};
  for (const std::string& path : options.tenants) {
    require(!path.empty(), "--tenant: give the name of a file");
    configs.push_back(load_config(path));
  }
  const Resources resources = read_resources();
  require(options.threads >= 1 && options.threads <= kMostThreads,
          fmt::format("--threads must be from 1 to {}", kMostThreads));
  const RunningAgent::Size size{options.threads, cache_size(options, resources) / configs.size(),
                                configs.size()};
  const bool polls = may_poll(size.threads * size.agents, resources);
  const StopSignals signals;
  std::deque<KeptAgent> agents;
  for (const Config& config : configs) {
    agents.emplace_back(config,
                        KeptAgent::Options{size, polls ? config.settings.busy_poll : Duration{},
                                           agents.empty() ? options.http : std::nullopt, options.state_dir});
  }
  report_ready();
  for (size_t runs = 0; !signals.wait(kLookInterval + kRestForEachRun * static_cast<int64_t>(runs));) {
    runs = 0;
    for (KeptAgent& agent : agents) {
      agent.tend();
      runs += agent.runs();
    }
  }
  for (KeptAgent& agent : agents) agent.stop();
  return Exit::kOk;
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
      .option("--tenant", options->tenants,
              "A further tenant's file. Each gets its own threads, links and equal part of the cache")
      .option("--http", options->http, "Where it serves metrics and its health check")
      .option("--state-dir", options->state_dir,
              "Where it keeps what the next agent needs to start with no directory")
      .run([options](const Invocation& call) { return serve(call, *options); });
}

}  // namespace pagepool
