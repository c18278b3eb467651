#pragma once

#include <map>

#include "directory/term/outbox.h"
#include "protocol/directory_messages.h"
#include "protocol/names.h"

namespace pagepool::directory {

/// The host keys that each agent with a link to this leader accepts from its guests. One of release 0.6.0
/// does not say.
class AgentKeys {
 public:
  explicit AgentKeys(Outbox& outbox) : outbox_(outbox) {}

  void on_enrol(LinkId link, const Enrol& enrol) {
    if (enrol.key_prints.empty() || !is_valid_name(enrol.name)) return;
    if (agents_.size() >= tidy_at_) {
      std::erase_if(agents_, [&](const auto& agent) { return outbox_.peer(agent.first) == nullptr; });
      tidy_at_ = 2 * agents_.size();
    }
    agents_[link] = {enrol.name, enrol.key_prints};
  }

  /// The names of those whose keys do not `suit`.
  [[nodiscard]] std::vector<std::string> unsuited(const auto& suit) const {
    std::vector<std::string> names;
    for (const auto& [link, agent] : agents_) {
      if (outbox_.peer(link) != nullptr && !suit(agent.prints)) names.push_back(agent.name);
    }
    return names;
  }

 private:
  struct Agent {
    std::string name;
    std::vector<uint64_t> prints;
  };

  Outbox& outbox_;
  std::map<LinkId, Agent> agents_;
  size_t tidy_at_ = 0;
};

}  // namespace pagepool::directory
