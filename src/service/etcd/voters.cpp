#include "service/etcd/voters.h"

#include <fmt/core.h>

#include <thread>

#include "pagepool/pagepool.hpp"
#include "runtime/system.h"
#include "runtime/units.h"
#include "service/etcd/member_process.h"

namespace pagepool {
namespace {

using nlohmann::json;

/// Removing etcd's leader brings an election.
constexpr Duration kLongestChange = 30s;
constexpr const char* kRemovals = "pagepool/removed/";

json removal_key(const std::string& name) { return {{"key", to_base64(kRemovals + name)}}; }
json holder_key(const std::string& name) { return {{"key", to_base64("pagepool/holder/" + name)}}; }

std::string member_name(const json& listed) { return listed.value("name", ""); }

/// Calls on whichever member has a quorum.
class Quorum {
 public:
  explicit Quorum(const EtcdCluster& cluster) : cluster_(cluster), members_(cluster, cluster.patience * 16) {}

  json call(const std::string& path, const json& request) {
    const Instant deadline = clock_now() + kLongestChange;
    for (;; std::this_thread::sleep_for(cluster_.patience / 6)) {
      if (auto reply = try_call(path, request)) return std::move(*reply);
      if (clock_now() > deadline) throw Error(Status::unavailable, "etcd has no quorum");
    }
  }

  json list() { return call("/v3/cluster/member/list", json::object()).at("members"); }

  /// An attempt whose answer was lost may have worked, so this goes by the list.
  void remove(const json& id) {
    const Instant deadline = clock_now() + kLongestChange;
    while (std::ranges::any_of(list(), [&](const json& listed) { return listed.at("ID") == id; })) {
      if (clock_now() > deadline)
        throw Error(Status::unavailable, "etcd does not remove it: " + members_[next_].problem());
      if (!try_call("/v3/cluster/member/remove", {{"ID", id}}))
        std::this_thread::sleep_for(cluster_.patience);
    }
  }

  void require_sound(const json& staying) {
    if (const std::string stray = vote_outside_file(cluster_, staying); !stray.empty())
      throw std::runtime_error(stray);
    for (size_t member = 0; member < cluster_.members.size(); ++member) {
      if (members_.opinion_of(member, all_pool_keys()).seconded) continue;
      throw std::runtime_error(fmt::format(
          "the etcd member of {} is down, has not joined yet or holds other data. Nothing has changed",
          cluster_.members[member].name));
    }
  }

  [[nodiscard]] bool serves(const json& listed) const {
    const std::string url = listed.at("clientURLs").at(0);
    return EtcdGateway(parse_address(url.substr(url.rfind('/') + 1)), EtcdCertificate(cluster_.secret),
                       cluster_.patience * 4)
        .has_quorum();
  }

 private:
  std::optional<json> try_call(const std::string& path, const json& request) {
    if (members_[next_].has_quorum()) return members_[next_].post(path, request);
    next_ = (next_ + 1) % cluster_.members.size();
    return std::nullopt;
  }

  const EtcdCluster& cluster_;
  EtcdMembers members_;
  size_t next_ = 0;
};

}  // namespace

std::optional<bool> is_removed(EtcdGateway& member, const std::string& name) {
  const auto reply = member.post("/v3/kv/range", removal_key(name));
  return reply ? std::optional(reply->contains("kvs")) : std::nullopt;
}

std::optional<NameHolder> holder_of(EtcdGateway& member, const std::string& name) {
  const auto list = member.post("/v3/cluster/member/list", json::object());
  if (!list) return std::nullopt;
  for (const json& listed : list->at("members")) {
    if (member_name(listed) == name)
      return NameHolder{listed.at("peerURLs").at(0), std::stoull(listed.at("ID").get<std::string>())};
  }
  const auto reply = member.post("/v3/kv/range", holder_key(name));
  if (!reply) return std::nullopt;
  const StoreAnswer held = answer_from(*reply, StoreOutcome::kDone);
  return held.found.empty() ? NameHolder{} : NameHolder{held.found[0].value};
}

void hold_name(EtcdGateway& member, const DirectoryEntry& own) {
  json request = holder_key(own.name);
  request["value"] = to_base64(url_of(own.etcd_peer));
  std::ignore = member.post("/v3/kv/put", request);
}

std::string vote_outside_file(const EtcdCluster& cluster, const json& listed) {
  for (const json& member : listed) {
    const std::string name = member_name(member);
    // A founder has no name until it has started.
    if (name.empty() || member.value("isLearner", false) ||
        std::ranges::count(cluster.members, name, &DirectoryEntry::name) > 0)
      continue;
    return fmt::format(
        "{0} has a vote, and is not in the pool's file: put it there, or remove it with "
        "'pagepool directories remove {0}'",
        name);
  }
  return {};
}

std::string difference_from_file(const EtcdCluster& cluster, EtcdGateway& member) {
  const auto list = member.post("/v3/cluster/member/list", json::object());
  if (!list) return {};
  const json& listed = list->at("members");
  for (const DirectoryEntry& entry : cluster.members) {
    if (std::ranges::count(listed, entry.name, member_name) == 0 && is_removed(member, entry.name) == true)
      return fmt::format("{} has been removed, and is still in the pool's file", entry.name);
  }
  return vote_outside_file(cluster, listed);
}

std::vector<std::string> removed_names(const EtcdCluster& cluster) {
  Quorum quorum(cluster);
  quorum.require_sound(quorum.list());
  const json range = quorum.call("/v3/kv/range", request_of({{kRemovals, "pagepool/removed0"}, 0}));
  std::vector<std::string> names;
  for (const auto& entry : answer_from(range, StoreOutcome::kDone).found)
    names.push_back(entry.key.substr(std::string_view(kRemovals).size()));
  return names;
}

void remove_voters(const EtcdCluster& cluster, const std::vector<std::string>& names) {
  Quorum quorum(cluster);
  const auto stays = [&](const json& listed) { return std::ranges::count(names, member_name(listed)) == 0; };
  json staying = json::array();
  std::ranges::copy_if(quorum.list(), std::back_inserter(staying), stays);
  quorum.require_sound(staying);
  for (const std::string& name : names) quorum.call("/v3/kv/put", removal_key(name));
  // A member that rejoins is either named in this later list, or sees its removal before it is promoted.
  std::vector<json> leaving;
  for (const json& listed : quorum.list()) {
    // Those that are down go first, or they could be left as the majority.
    if (!stays(listed))
      leaving.insert(quorum.serves(listed) ? leaving.end() : leaving.begin(), listed.at("ID"));
  }
  for (const json& id : leaving) quorum.remove(id);
  // etcd writes down that an entry is committed only along with a later one. Until then a member that
  // restarts would wait for the votes of those that have gone.
  quorum.call("/v3/kv/deleterange", {{"key", to_base64("quorum")}});
}

std::vector<std::string> member_names(const EtcdCluster& cluster) {
  std::vector<std::string> names;
  std::ranges::transform(Quorum(cluster).list(), std::back_inserter(names), member_name);
  return names;
}

}  // namespace pagepool
