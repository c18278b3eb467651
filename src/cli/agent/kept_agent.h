#pragma once

#include "cli/agent/running_agent.h"

namespace pagepool {

/// The agent of one tenant's programs, for as long as the daemon runs. It keeps the saved state up to date,
/// and starts afresh when it cannot go on. Nothing is shared with another tenant's.
class KeptAgent {
 public:
  struct Options {
    RunningAgent::Size size;
    Duration polling{};
    std::optional<Address> http;
    std::filesystem::path state_dir;
  };

  /// It serves from here on.
  KeptAgent(Config config, Options options);

  /// To be called often.
  void tend();
  [[nodiscard]] size_t runs() const { return last_.runs; }
  /// Leaves the pool, unless the next agent must go on with its ids.
  void stop();

 private:
  void start(AgentState saved);
  void leave();

  Config config_;
  Options options_;
  Address address_;
  Endpoint::Log log_;
  AgentStateFile file_;
  std::optional<RunningAgent> agent_;
  std::optional<HttpServer> http_;
  RunningAgent::Condition last_;
  std::vector<ClientId> told_;
};

}  // namespace pagepool
