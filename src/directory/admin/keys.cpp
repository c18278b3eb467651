// Who has which keys, so that a rotation leaves nobody behind, and leaves no key open.
#include "directory/admin/admin.h"

namespace pagepool::directory {
namespace {

using Prints = std::vector<uint64_t>;

bool has_all(const Prints& held, const Prints& wanted) {
  return std::ranges::all_of(wanted, [&](uint64_t print) { return std::ranges::count(held, print) > 0; });
}

/// Whether some shard of `server` has said which keys it accepts, and they do not `suit`.
bool is_unsuited(const ServerEntry& server, const Watch& watch, const auto& suit) {
  return std::ranges::any_of(server.members, [&](const ShardEntry* shard) {
    const Prints& held = watch.contact(shard->id()).key_prints;
    return !held.empty() && !suit(held);
  });
}

Prints all_prints(const Outbox& outbox) {
  Prints own;
  for (const Role role : kRoles) std::ranges::copy(outbox.key_prints(role), std::back_inserter(own));
  return own;
}

}  // namespace

Json Admin::keys(const Fields& fields) const {
  fields.allow({"prints"});
  Prints wanted;
  Prints of_agents;
  for (const auto& [role, print] : fields.numbers("prints")) {
    wanted.push_back(print);
    if (role == "host") of_agents.push_back(print);
  }
  Json reply{{"leader_has_them", has_all(all_prints(term_.outbox), wanted)},
             {"lacking", Json::array()},
             {"unknown", Json::array()}};
  const auto has_not_said = [&](const ShardEntry* shard) {
    return term_.watch.contact(shard->id()).key_prints.empty();
  };
  for (const auto& [id, server] : term_.table.servers()) {
    if (is_unsuited(server, term_.watch, [&](const Prints& held) { return has_all(held, wanted); })) {
      reply["lacking"].push_back(server.name());
    } else if (is_missing(server) || std::ranges::any_of(server.members, has_not_said)) {
      reply["unknown"].push_back(server.name());
    }
  }
  for (const std::string& agent :
       agents_.unsuited([&](const Prints& held) { return has_all(held, of_agents); }))
    reply["lacking"].push_back(agent);
  return reply;
}

Json Admin::servers_with_old_keys() const {
  const Prints own = all_prints(term_.outbox);
  const auto are_ours = [&](const Prints& held) { return held == own; };
  Json names = Json::array();
  for (const auto& [id, server] : term_.table.servers()) {
    if (is_unsuited(server, term_.watch, are_ours)) names.push_back(server.name());
  }
  return names;
}

Json Admin::agents_with_old_keys() const {
  const Prints own = term_.outbox.key_prints(Role::kClient);
  return agents_.unsuited([&](const Prints& held) { return held == own; });
}

}  // namespace pagepool::directory
