#include "scale/census.h"

#include "world/describe.h"

namespace pagepool::sim {

void Census::count(const Actor& actor, const Frame& frame) {
  constexpr std::array<std::string_view, 5> kRoles{"other_servers", "hosts", "agents", "directory",
                                                   "operator"};
  const std::string_view role = sources_.contains(&actor) ? "draining_servers" : kRoles.at(raw(actor.job()));
  Count& count = counts_[{role, frame.type}];
  if (count.total++ == 0) count.name = name_of(frame);
}

Json Census::counts() const {
  Json roles;
  for (const auto& [key, count] : counts_) roles[std::string(key.first)][count.name] = count.total;
  return roles;
}

}  // namespace pagepool::sim
