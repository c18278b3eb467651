#pragma once

#include <thread>

#include "agent/agent.h"
#include "runtime/endpoint.h"
#include "service/monitoring/metrics.h"

namespace pagepool {

/// As agent::Departures::HasEnded.
[[nodiscard]] bool has_ended(uint32_t process);

/// One thread of the agent. To the pool and to its guests it is a whole agent, with its own id and links.
class AgentThread {
 public:
  AgentThread(const Config& config, size_t index, const Address& address, const Endpoint::Log& log,
              const agent::SavedState* saved);
  ~AgentThread() { stop(); }
  AgentThread(const AgentThread&) = delete;
  AgentThread& operator=(const AgentThread&) = delete;

  // Only before start() and after stop().
  [[nodiscard]] Agent& agent() { return agent_; }
  [[nodiscard]] Endpoint& endpoint() { return endpoint_; }

  void start(Duration polling);
  void stop();

  // Any thread may call the rest.

  /// Serves a connection that has just been accepted, as one of so many `threads`.
  void take(Descriptor socket, size_t threads);
  template <typename Question>
  auto ask(Question question) {
    return loop_.ask([&] { return question(agent_); }).get();
  }
  template <typename Change>
  void tell(Change change) {
    loop_.post([this, change] { change(agent_); });
  }
  // These two throw if the thread is stuck.
  [[nodiscard]] Metrics metrics(const Metrics::Labels& labels);
  [[nodiscard]] bool has_lease();

 private:
  Loop loop_;
  Endpoint endpoint_;
  Agent agent_;
  std::thread thread_;
};

}  // namespace pagepool
