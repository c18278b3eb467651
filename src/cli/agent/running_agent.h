#pragma once

#include <deque>

#include "agent/shared_cache.h"
#include "agent/shares.h"
#include "cli/agent/agent_thread.h"
#include "cli/agent/state_file.h"
#include "runtime/cache_files.h"
#include "service/http/http_server.h"

namespace pagepool {

/// One incarnation of the agent: its threads, and the address and the cache that they share.
class RunningAgent {
 public:
  struct Size {
    size_t threads = 1;
    size_t cache_bytes = 0;
    size_t agents = 1;  ///< So many share the process's descriptors.
  };
  /// Of all the threads together.
  struct Condition {
    std::vector<ClientId> ids;  ///< Of those that are in touch with the directory.
    size_t runs = 0;
    uint64_t revision = 0;           ///< Rises whenever state() changes.
    std::optional<std::string> end;  ///< Why only a new agent can go on, if that is so.
  };

  /// It listens from here on, and answers once start() has been called.
  RunningAgent(const Config& config, const Address& address, Size size, const Endpoint::Log& log,
               const AgentState& saved);
  ~RunningAgent() { stop(); }
  RunningAgent(const RunningAgent&) = delete;
  RunningAgent& operator=(const RunningAgent&) = delete;

  void start(Duration polling);
  [[nodiscard]] Condition condition();
  [[nodiscard]] AgentState state();
  void on_saved(const AgentState& state);
  /// /metrics and /health.
  [[nodiscard]] HttpPages pages();

  /// Returns what the next agent must have, which is nothing if no guest may need it.
  AgentState stop();
  /// After stop(). Retires the threads' ids, and not their guests'.
  void leave();

 private:
  void share_cache(size_t bytes);
  void share_positions(std::span<const Agent::Stats> each);

  std::optional<LentCache> memory_;
  std::optional<agent::SharedCache> cache_;
  agent::Shares shares_;  ///< Belongs to the first thread, which accepts for all.
  std::deque<AgentThread> threads_;
};

}  // namespace pagepool
