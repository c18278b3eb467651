#include "pool/agents.h"

#include "pool/pool.h"
#include "world/describe.h"

namespace pagepool::sim {
namespace {

constexpr uint16_t kAgentPort = 7300;

HostProfile profile_of(Pool& pool, const std::string& name) {
  HostProfile profile{.name = name,
                      .nonce = pool.world().random().next(),
                      .machine = MachineId{crc32c(std::as_bytes(std::span(name))) | 1U}};
  for (const DirectoryProcess* directory : pool.directories())
    profile.directories.push_back({directory->computer().name, kDirectoryPort});
  return profile;
}

}  // namespace

AgentProcess::AgentProcess(Agents& agents, Pool& pool, Computer& computer)
    : Actor(pool.wire(), computer, Job::kAgent, computer.name + "-agent"),
      agents_(agents),
      agent_(*this, pool.settings(), profile_of(pool, name()), {computer.name, kAgentPort}, handshakes_) {
  pool.wire().listen(*this, kAgentPort);
  run(agent_);
}

// As the daemon does, once the pool has retired or disowned it.
void AgentProcess::on_step() {
  if (!agent_.end() || std::exchange(ended_, true)) return;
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
  agent = &starts_.emplace_back(*this, pool_, computer);
  pool_.world().trace("== {} starts", agent->name());
}

void Agents::on_sent(Socket& from, const Frame& frame) {
  if (from.owner->job() != Job::kHost) return;
  if_holds<HostHello>(
      frame, [&](const HostHello& hello) { by_nonce_[hello.nonce] = static_cast<Client*>(from.owner); });
}

}  // namespace pagepool::sim
