#include "cli/agent/kept_agent.h"

#include <fmt/core.h>

#include "cli/daemon.h"
#include "runtime/agent_address.h"

namespace pagepool {

KeptAgent::KeptAgent(Config config, Options options)
    : config_(std::move(config)),
      options_(std::move(options)),
      address_(agent_address(config_)),
      log_(daemon_log(
          config_.credentials.tenant_name.empty() ? "agent" : "agent of " + config_.credentials.tenant_name)),
      file_(options_.state_dir, address_, log_) {
  start(file_.load());
}

void KeptAgent::start(AgentState saved) {
  for (agent::SavedState& thread : saved.threads) ++thread.starts;
  agent_.emplace(config_, address_, options_.size, log_, saved);
  // Before the first hello, since shards refuse one that does not come from a later start than the last.
  if (!saved.threads.empty()) file_.save(saved);
  if (options_.http) http_.emplace(*options_.http, agent_->pages());
  agent_->start(options_.polling);
  log_(fmt::format("serving this machine's programs at {}", format_address(address_)));
}

void KeptAgent::tend() {
  RunningAgent::Condition found = agent_->condition();
  if (found.end) {
    http_.reset();
    agent_->stop();
    leave();
    log_(fmt::format("starting afresh: {}", *found.end));
    last_ = {};
    told_.clear();
    return start({});
  }
  if (found.revision != last_.revision) {
    if (const AgentState state = agent_->state(); !state.threads.empty() && file_.save(state))
      agent_->on_saved(state);
  }
  if (found.ids.size() == options_.size.threads && std::exchange(told_, found.ids) != found.ids) {
    for (const ClientId id : told_) log_(fmt::format("joined the pool as client {}", raw(id)));
  }
  last_ = std::move(found);
}

void KeptAgent::stop() {
  http_.reset();
  const AgentState needed = agent_->stop();
  if (needed.threads.empty() || !file_.save(needed)) leave();
}

void KeptAgent::leave() {
  file_.remove();
  agent_->leave();
}

}  // namespace pagepool
