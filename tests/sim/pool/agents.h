#pragma once

#include <deque>
#include <map>

#include "agent/agent.h"
#include "pool/client.h"

namespace pagepool::sim {

class Agents;
class Pool;

/// One start of a computer's agent.
class AgentProcess final : public Actor {
 public:
  /// `file` is where this computer's agents save their state.
  AgentProcess(Agents& agents, Pool& pool, Computer& computer, std::optional<agent::SavedState>& file);

  [[nodiscard]] const Agents& agents() const { return agents_; }

 private:
  void on_step() override;

  Agents& agents_;
  std::optional<agent::SavedState>& file_;
  Time save_at_{};
  bool ended_ = false;
  Handshakes handshakes_;
  Agent agent_;
};

/// Every agent of a simulated pool, dead ones included.
class Agents final : public Observer {
 public:
  explicit Agents(Pool& pool);

  /// Does nothing if the computer has one that runs. Its clients are guests from the first start on.
  void start(Computer& computer);
  /// Its latest start.
  [[nodiscard]] AgentProcess& on(const Computer& computer) { return *latest_.at(computer.name); }
  [[nodiscard]] const Client& guest_of(const Access& access) const {
    return *by_proof_.at(access.guest_nonce);
  }

 private:
  void on_sent(Socket& from, const Frame& frame) override;

  Pool& pool_;
  std::map<std::string, std::optional<agent::SavedState>> files_;
  std::deque<AgentProcess> starts_;
  std::map<std::string, AgentProcess*> latest_;
  std::map<uint64_t, const Client*> by_proof_;
};

/// The client that made `access`, which `sender` sent to a shard.
[[nodiscard]] inline const Client& client_of(const Actor& sender, const Access& access) {
  if (sender.job() == Job::kAgent) return static_cast<const AgentProcess&>(sender).agents().guest_of(access);
  return static_cast<const Client&>(sender);
}

}  // namespace pagepool::sim
