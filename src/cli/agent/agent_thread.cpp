#include "cli/agent/agent_thread.h"

#include <fmt/core.h>

#include <csignal>

#include "runtime/own_clock.h"

namespace pagepool {
namespace {

ClientProfile profile_of(const Config& config, size_t index, const agent::SavedState* saved) {
  // A name that two clients share cannot be fenced.
  const std::string suffix = index == 0 ? "" : fmt::format(".{}", index);
  return {.directories = config.directory_addresses(),
          .name = fmt::format("{}:agent:{}{}", own_hostname(), getpid(), suffix),
          .nonce = saved != nullptr ? saved->nonce : random_value<uint64_t>(),
          .machine = own_machine(),
          .starts = saved != nullptr ? saved->starts : 0,
          .is_agent = true};
}

}  // namespace

bool has_ended(uint32_t process) { return kill(static_cast<pid_t>(process), 0) != 0 && errno == ESRCH; }

AgentThread::AgentThread(const Config& config, size_t index, const Address& address, const Endpoint::Log& log,
                         const agent::SavedState* saved)
    : endpoint_(loop_, config, Role::kClient, log),
      agent_(endpoint_, config.settings, profile_of(config, index, saved), address, endpoint_.handshakes()) {
  agent_.watch_processes(has_ended);
  if (saved != nullptr) agent_.resume(*saved, clock_now());
  endpoint_.attach(agent_);
}

void AgentThread::start(Duration polling) {
  thread_ = std::thread([this, polling] { loop_.run(polling); });
}

void AgentThread::stop() {
  loop_.stop();
  if (thread_.joinable()) thread_.join();
}

void AgentThread::take(Descriptor socket, size_t threads) {
  loop_.post([this, threads, socket = std::make_shared<Descriptor>(std::move(socket))] {
    endpoint_.take_local(std::move(*socket), threads);
  });
}

Metrics AgentThread::metrics(const Metrics::Labels& labels) {
  return sample(loop_, [this, labels] {
    const Agent::Stats stats = agent_.stats();
    Metrics metrics;
    metrics.add("agent_guests", "Clients that use this thread of the agent.", stats.guests, labels);
    metrics.add("agent_guests_limit", "The most that it takes.", stats.most_guests, labels);
    metrics.add("agent_has_lease", "1 if a server has given it a lease, which its guests need.",
                stats.has_lease, labels);
    metrics.add("agent_in_touch", "1 if it is in touch with the directory.", stats.in_touch, labels);
    metrics.add("agent_attempts_total", "Attempts of guests that it has relayed.", stats.attempts, labels);
    metrics.add_endpoint(endpoint_, labels);
    return metrics;
  });
}

bool AgentThread::has_lease() {
  return sample(loop_, [this] { return agent_.stats().has_lease; });
}

}  // namespace pagepool
