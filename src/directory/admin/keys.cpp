// Who has which keys, so that a rotation leaves nobody behind.
#include "directory/admin/admin.h"

namespace pagepool::directory {
namespace {

using Prints = std::vector<uint64_t>;

bool has_all(const Prints& held, const Prints& wanted) {
  return std::ranges::all_of(wanted, [&](uint64_t print) { return std::ranges::count(held, print) > 0; });
}

bool is_known_to_lack(const ServerEntry& server, const Prints& wanted, const Watch& watch) {
  return std::ranges::any_of(server.members, [&](const ShardEntry* shard) {
    const Prints& held = watch.contact(shard->id()).key_prints;
    return !held.empty() && !has_all(held, wanted);
  });
}

}  // namespace

Json Admin::keys(const Fields& fields) const {
  fields.allow({"prints"});
  Prints wanted;
  for (const auto& [label, print] : fields.numbers("prints")) wanted.push_back(print);
  Prints own;
  for (const Role role : kRoles) std::ranges::copy(term_.outbox.key_prints(role), std::back_inserter(own));

  Json reply{
      {"leader_has_them", has_all(own, wanted)}, {"lacking", Json::array()}, {"unknown", Json::array()}};
  const auto has_not_said = [&](const ShardEntry* shard) {
    return term_.watch.contact(shard->id()).key_prints.empty();
  };
  for (const auto& [id, server] : term_.table.servers()) {
    if (is_known_to_lack(server, wanted, term_.watch)) {
      reply["lacking"].push_back(server.name());
    } else if (is_missing(server) || std::ranges::any_of(server.members, has_not_said)) {
      reply["unknown"].push_back(server.name());
    }
  }
  return reply;
}

Json Admin::servers_with_old_keys() const {
  Prints in_use;
  for (const Role role : kRoles) {
    if (const Prints prints = term_.outbox.key_prints(role); !prints.empty())
      in_use.push_back(prints.front());
  }
  Json names = Json::array();
  for (const auto& [id, server] : term_.table.servers()) {
    if (is_known_to_lack(server, in_use, term_.watch)) names.push_back(server.name());
  }
  return names;
}

}  // namespace pagepool::directory
