#include <fmt/core.h>

#include <thread>

#include "agent/agent.h"
#include "cli/commands.h"
#include "cli/daemon.h"
#include "pagepool/pagepool.hpp"
#include "runtime/agent_address.h"
#include "runtime/cache_files.h"
#include "runtime/own_clock.h"
#include "service/server_size.h"

namespace pagepool {
namespace {

constexpr Duration kLookInterval = 100ms;

/// One incarnation of the agent, on a thread of its own.
class RunningAgent {
 public:
  RunningAgent(const Config& config, const Address& address, size_t cache_bytes, const Endpoint::Log& log)
      : endpoint_(loop_, config, Role::kHost, log),
        agent_(endpoint_, config.settings,
               {.directories = config.directory_addresses(),
                .name = fmt::format("{}:agent:{}", host_name(), getpid()),
                .nonce = random_value<uint64_t>(),
                .machine = own_machine()},
               address, endpoint_.handshakes()) {
    if (cache_bytes >= PageCacheLayout::kLeastBytes) {
      agent_.fill(cache_.emplace(cache_bytes).bytes());
      endpoint_.lend(cache_->file());
    }
    endpoint_.listen(address);
    endpoint_.attach(agent_);
    thread_ = std::thread([this, polling = config.settings.busy_poll] { loop_.run(polling); });
  }

  ~RunningAgent() {
    loop_.stop();
    thread_.join();
    agent_.leave(clock_now());
  }
  RunningAgent(const RunningAgent&) = delete;
  RunningAgent& operator=(const RunningAgent&) = delete;

  template <typename Question>
  auto ask(Question question) {
    return loop_.ask([&] { return question(agent_); }).get();
  }

 private:
  std::optional<LentCache> cache_;
  Loop loop_;
  Endpoint endpoint_;
  Agent agent_;
  std::thread thread_;
};

/// Returns why the agent cannot go on, or nothing if it was told to stop.
std::optional<std::string> watch(RunningAgent& agent, const StopSignals& signals, const Endpoint::Log& log) {
  for (HostId told{}; !signals.wait(told == HostId{} ? kLookInterval : 1s);) {
    const auto [id, end] =
        agent.ask([](const Agent& asked) { return std::pair(asked.host().id(), asked.end()); });
    if (end) return end;
    if (std::exchange(told, id) != id) log(fmt::format("joined the pool as host {}", raw(id)));
  }
  return std::nullopt;
}

Exit serve(const Invocation& call, Size cache) {
  ignore_stray_signals();
  Config config = call.config();
  if (!may_poll(1, read_resources())) config.settings.busy_poll = {};
  const Address address = agent_address(config);
  if (has_listener(address)) throw std::runtime_error("this machine already has an agent for the pool");
  const Endpoint::Log log = daemon_log("agent");
  const StopSignals signals;
  for (;;) {
    RunningAgent agent(config, address, cache.bytes, log);
    log(fmt::format("serving this machine's programs at {}", format_address(address)));
    const std::optional<std::string> end = watch(agent, signals, log);
    if (!end) return Exit::kOk;
    log(fmt::format("starting afresh: {}", *end));
  }
}

}  // namespace

void declare_agent(const Command& program) {
  auto cache = std::make_shared<Size>(Size{uint64_t{1} << 30U});
  program.subcommand("agent", "Run this machine's agent, whose links to the servers its programs share")
      .footer(
          "Programs that start while it runs use it, with no change. It needs only the host key. If it is "
          "restarted\nwithin a lease, they go on without calling renew().\n\n"
          "Example:\n  pagepool agent --config host.toml")
      .option("--cache", *cache, "The most memory for pages of sealed regions, which all programs share")
      .run([cache](const Invocation& call) { return serve(call, *cache); });
}

}  // namespace pagepool
