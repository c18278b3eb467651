#include "service/etcd/alarms.h"

#include <fmt/core.h>

#include "service/etcd/voters.h"

namespace pagepool {
namespace {

using nlohmann::json;

/// A member answers only when it has rewritten its whole database.
constexpr Duration kLongestDefragmentation = 60s;

json alarms_at(EtcdGateway& member) {
  const auto listed = member.post("/v3/maintenance/alarm", {{"action", "GET"}});
  return listed ? listed->value("alarms", json::array()) : json::array();
}

}  // namespace

bool is_out_of_space(std::string_view problem) {
  return problem.find("database space exceeded") != std::string_view::npos;
}

void reclaim_space(const EtcdCluster& cluster) {
  cluster.log("etcd is out of space: compacting, defragmenting and clearing its alarm");
  const EtcdCertificate certificate(cluster.secret);
  std::optional<EtcdGateway> patient;
  for (const DirectoryEntry& member : cluster.members) {
    const auto read = EtcdGateway(member.etcd_client, certificate, cluster.patience)
                          .post("/v3/kv/range", {{"key", to_base64("quorum")}});
    if (!read) continue;
    patient.emplace(member.etcd_client, certificate, kLongestDefragmentation);
    // This fails, harmlessly, where the revision has been compacted already.
    std::ignore = patient->post("/v3/kv/compaction",
                                {{"revision", read->at("header").at("revision")}, {"physical", true}});
    if (!patient->post("/v3/maintenance/defragment", json::object()))
      cluster.log(fmt::format("cannot defragment etcd member {}: {}", member.name, patient->problem()));
  }
  if (!patient) return;
  // An alarm outlives the member that raised it, so go by the list and not by the members.
  for (json alarm : alarms_at(*patient)) {
    alarm["action"] = "DEACTIVATE";
    if (alarm.value("alarm", "") == "NOSPACE") std::ignore = patient->post("/v3/maintenance/alarm", alarm);
  }
}

std::optional<uint64_t> bytes_in_use(EtcdGateway& member) {
  const auto status = member.post("/v3/maintenance/status", json::object());
  if (!status) return std::nullopt;
  return std::stoull(status->value("dbSizeInUse", "0"));
}

MemberHealth health_of(const EtcdCluster& cluster, const DirectoryEntry& own, KeyRange compared) {
  EtcdMembers members(cluster, cluster.patience);
  EtcdGateway& member = members[cluster.place_of(own)];
  if (!member.has_quorum()) return {};
  MemberHealth health{.in_quorum = true};
  const Opinion opinion = members.opinion_of(cluster.place_of(own), std::move(compared));
  health.is_seconded = opinion.seconded;
  if (opinion.is_against()) health.differs_from = opinion.differing;
  for (const json& alarm : alarms_at(member)) health.alarms.push_back(alarm.value("alarm", ""));
  if (const auto status = member.post("/v3/maintenance/status", json::object()))
    health.database_bytes = std::stoull(status->value("dbSize", "0"));
  health.wrong_voters = difference_from_file(cluster, member);
  return health;
}

}  // namespace pagepool
