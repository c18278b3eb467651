#pragma once

#include <filesystem>
#include <vector>

#include "agent/saved_state.h"
#include "runtime/endpoint.h"

namespace pagepool {

/// Of those of the agent's threads that have joined the pool.
struct AgentState {
  std::vector<agent::SavedState> threads;
};

/// Where an agent leaves its state for the next one at the same address. An agent works without it, so
/// a failure is only logged.
class AgentStateFile {
 public:
  AgentStateFile(const std::filesystem::path& folder, const Address& agent, Endpoint::Log log);

  /// Empty if there is none that can be used.
  [[nodiscard]] AgentState load() const;
  /// Whether it was written.
  bool save(const AgentState& state);
  void remove() const;

 private:
  void write(std::string_view text);

  std::filesystem::path usual_;
  std::filesystem::path path_;
  Endpoint::Log log_;
  bool failing_ = false;
};

}  // namespace pagepool
