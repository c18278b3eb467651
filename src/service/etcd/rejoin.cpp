#include "service/etcd/rejoin.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <thread>

#include "runtime/system.h"
#include "service/etcd/log_end.h"
#include "service/etcd/member_process.h"
#include "service/etcd/voters.h"

namespace pagepool {
namespace {

using nlohmann::json;

class MemberList {
 public:
  MemberList(std::vector<EtcdGateway> others, Endpoint::Log log)
      : others_(std::move(others)), log_(std::move(log)) {}

  /// Empty if no member has a quorum. A list is only as fresh as the read before it.
  std::optional<json> list() {
    for (size_t tried = 0; tried < others_.size(); ++tried) {
      if (others_.front().has_quorum()) return change("list", json::object());
      std::rotate(others_.begin(), others_.begin() + 1, others_.end());
    }
    return std::nullopt;
  }

  std::optional<json> change(const std::string& verb, const json& request) {
    auto reply = others_.front().post("/v3/cluster/member/" + verb, request);
    if (!reply) log_(fmt::format("member {}: {}", verb, others_.front().problem()));
    return reply;
  }

  std::optional<bool> bars(const std::string& name) { return is_removed(others_.front(), name); }

  /// Adds an entry that changes nothing to the log. Returns an index that was committed before it.
  std::optional<uint64_t> extend_log() {
    EtcdGateway& member = others_.front();
    const auto status = member.post("/v3/maintenance/status", json::object());
    if (!status || !member.post("/v3/kv/deleterange", {{"key", to_base64("quorum")}})) return std::nullopt;
    return std::stoull(status->value("raftIndex", "0"));
  }

 private:
  std::vector<EtcdGateway> others_;
  Endpoint::Log log_;
};

// By name for a directory that has changed machines, and by address for a learner that never started.
bool is_own(const json& listed, const DirectoryEntry& own) {
  return listed.value("name", "") == own.name || listed.at("peerURLs").at(0) == url_of(own.etcd_peer);
}

bool remove_former_selves(MemberList& membership, const DirectoryEntry& own) {
  const auto list = membership.list();
  return list && std::ranges::all_of(list->at("members"), [&](const json& listed) {
           return !is_own(listed, own) || membership.change("remove", {{"ID", listed.at("ID")}});
         });
}

/// Null if there is none. Empty if no member has a quorum.
std::optional<json> other_learner(MemberList& membership, const DirectoryEntry& own) {
  const auto list = membership.list();
  if (!list) return std::nullopt;
  for (const json& listed : list->at("members")) {
    if (listed.value("isLearner", false) && !is_own(listed, own))
      return std::optional<json>(std::in_place, listed);
  }
  return std::optional<json>(std::in_place);
}

/// etcd takes one learner at a time. One that is under way is waited for. One whose machine has failed is
/// removed, which costs no vote.
bool make_way_for_learner(MemberList& membership, const EtcdCluster& cluster, const DirectoryEntry& own) {
  const auto learner = other_learner(membership, own);
  if (!learner || learner->is_null()) return learner.has_value();
  const auto is_its_guard = [&](const DirectoryEntry& member) {
    return is_own(*learner, member) &&
           EtcdGateway(member.etcd_client, EtcdCertificate(cluster.secret), cluster.patience * 4)
               .get(kGuardPath);
  };
  if (std::ranges::any_of(cluster.members, is_its_guard)) return false;
  // A guard also goes when it has had its learner promoted.
  const auto still = other_learner(membership, own);
  return still && *still == *learner && membership.change("remove", {{"ID", learner->at("ID")}});
}

std::string initial_cluster(const json& members, const DirectoryEntry& own) {
  std::string text;
  for (const json& listed : members) {
    const std::string name =
        is_own(listed, own) ? own.name : listed.value("name", listed.at("ID").get<std::string>());
    text +=
        fmt::format("{}{}={}", text.empty() ? "" : ",", name, listed.at("peerURLs").at(0).get<std::string>());
  }
  return text;
}

/// One try. etcd refuses to promote a learner that has not caught up.
bool is_promoted(MemberList& membership, const json& id) {
  const auto list = membership.list();
  if (!list) return false;
  return std::ranges::any_of(list->at("members"), [&](const json& listed) {
    // A member has a name once it has applied the log as far as its own start.
    if (listed.at("ID") != id || !listed.contains("name")) return false;
    // From then on `directories remove` finds it, so only an earlier removal need be looked for.
    return !listed.value("isLearner", false) ||
           (membership.bars(listed.at("name")) == false && membership.change("promote", {{"ID", id}}));
  });
}

/// One try. etcd writes down that an entry is committed only along with a later one. Until then a member that
/// starts from `folder` takes itself for a learner, and the guards would wait for ever for its vote.
bool knows_of_promotion(MemberList& membership, const std::filesystem::path& folder,
                        std::optional<uint64_t>& promoted_by) {
  const auto committed = membership.extend_log();
  if (!promoted_by) promoted_by = committed;
  return promoted_by && read_stored_log(folder).committed >= *promoted_by;
}

}  // namespace

bool rejoin_as_learner(const EtcdCluster& cluster, const DirectoryEntry& own, std::vector<EtcdGateway> others,
                       const std::function<void()>& discard_disk) {
  MemberList membership(std::move(others), cluster.log);
  const MemberFolders folders(own.etcd_data);
  if (!make_way_for_learner(membership, cluster, own)) return false;
  // The disk goes only once the removal is committed, because its vote is then needed no more.
  if (!remove_former_selves(membership, own)) return false;
  discard_disk();
  const auto added =
      membership.change("add", {{"peerURLs", json::array({url_of(own.etcd_peer)})}, {"isLearner", true}});
  if (!added) return false;
  {
    std::filesystem::remove_all(folders.learner);
    const EtcdChild learner(
        child_command(cluster, own, folders.learner, initial_cluster(added->at("members"), own), true), own,
        certificate_of(own, cluster.secret));
    std::optional<uint64_t> promoted_by;
    const json& id = added->at("member").at("ID");
    while (!is_promoted(membership, id) || !knows_of_promotion(membership, folders.learner, promoted_by)) {
      if (membership.bars(own.name) == true) {
        membership.change("remove", {{"ID", id}});
        return false;
      }
      if (!learner.alive()) return false;
      std::this_thread::sleep_for(cluster.patience / 6);
    }
  }
  std::filesystem::rename(folders.learner, folders.voter);
  // Otherwise a power cut could leave this voter with what looks like an empty disk.
  if (fsync(open_file(own.etcd_data, O_RDONLY | O_DIRECTORY).get()) != 0)
    throw_errno("cannot write " + own.etcd_data.string());
  return true;
}

}  // namespace pagepool
