#include "pool/agents.h"

#include "pool/pool.h"
#include "world/describe.h"

namespace pagepool::sim {
namespace {

constexpr uint16_t kAgentPort = 7300;

ClientProfile profile_of(Pool& pool, const std::string& name, const std::optional<agent::SavedState>& saved) {
  ClientProfile profile{.name = name,
                        .nonce = saved ? saved->nonce : pool.world().random().next(),
                        .machine = MachineId{crc32c(std::as_bytes(std::span(name))) | 1U},
                        .starts = saved ? saved->starts : 0};
  for (const DirectoryProcess* directory : pool.directories())
    profile.directories.push_back({directory->computer().name, kDirectoryPort});
  return profile;
}

}  // namespace

AgentProcess::AgentProcess(Agents& agents, Pool& pool, Computer& computer,
                           std::optional<agent::SavedState>& file)
    : Actor(pool.wire(), computer, Job::kAgent, computer.name + "-agent"),
      agents_(agents),
      file_(file),
      agent_(*this, pool.settings(), profile_of(pool, name(), file), {computer.name, kAgentPort},
             handshakes_) {
  pool.wire().listen(*this, kAgentPort);
  if (file) agent_.resume(*file, clock());
  run(agent_);
}

// As the daemon does, once the pool has retired or disowned it.
void AgentProcess::on_step() {
  if (world().now() >= save_at_) {
    save_at_ = world().now() + 100ms;
    if (auto state = agent_.state()) {
      agent_.on_saved(state->members.position.index);
      file_ = std::move(state);
    }
  }
  if (!agent_.end() || std::exchange(ended_, true)) return;
  file_.reset();
  world().after(100ms, [this] {
    kill();
    agents_.start(computer());
  });
}

Agents::Agents(Pool& pool) : pool_(pool) { pool.wire().watch(*this); }

void Agents::start(Computer& computer) {
  AgentProcess*& agent = latest_[computer.name];
  if (agent != nullptr && agent->alive()) return;
  computer.agent_port = kAgentPort;
  std::optional<agent::SavedState>& file = files_[computer.name];
  if (file && pool_.world().random().percent(25)) file.reset();
  if (file) ++file->starts;
  agent = &starts_.emplace_back(*this, pool_, computer, file);
  pool_.world().trace("== {} starts", agent->name());
}

void Agents::on_sent(Socket& from, const Frame& frame) {
  if (from.owner->job() != Job::kClient) return;
  if_holds<ClientHello>(frame, [&](const ClientHello& hello) {
    by_proof_[proof_of(hello)] = static_cast<Client*>(from.owner);
  });
}

}  // namespace pagepool::sim
