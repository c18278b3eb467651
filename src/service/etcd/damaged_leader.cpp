#include "service/etcd/damaged_leader.h"

#include <fmt/core.h>

#include "service/etcd/members.h"
#include "service/etcd/table_check.h"

namespace pagepool {
namespace {

using nlohmann::json;

/// A flipped value fails its checksum. A flipped key leaves a gap or an older head, and a member with the
/// wrong head applies no more commits. So of two members that differ, the sound one is never the less.
auto reach_of(const TableCheck& table) { return std::tuple(table.outcome, table.term, table.commits); }

}  // namespace

LeaderVerdict depose_damaged_leader(const EtcdCluster& cluster, const DirectoryEntry& own) {
  EtcdMembers members(cluster, cluster.patience * 4);
  members.ask_last(cluster.place_of(own));
  std::optional<size_t> leader;
  for (size_t other = 0; other < cluster.members.size() && !leader; ++other) {
    if (other != cluster.place_of(own)) leader = members.leader_known_to(other);
  }
  if (!leader) return LeaderVerdict::kStands;
  const Opinion opinion = members.opinion_of(*leader, all_pool_keys());
  if (!opinion.is_against())
    return opinion.is_cut_short ? LeaderVerdict::kUnfinished : LeaderVerdict::kStands;
  EtcdGateway& rival = members[cluster.place_of({.name = opinion.differing})];
  // In this order, commits that go on meanwhile count for the leader.
  const TableCheck rivals = check_table(rival, cluster.pool, Reading::kThroughQuorum);
  const TableCheck leaders = check_table(members[*leader], cluster.pool, Reading::kThroughQuorum);
  if (std::min(rivals.outcome, leaders.outcome) == TableCheck::Outcome::kUnknown)
    return LeaderVerdict::kUnfinished;
  if (reach_of(rivals) <= reach_of(leaders)) return LeaderVerdict::kStands;
  cluster.log(fmt::format("the data of {} is damaged, so {} is to lead: restart the etcd member of {}",
                          cluster.members[*leader].name, opinion.differing, cluster.members[*leader].name));
  if (const auto status = rival.post("/v3/maintenance/status", json::object())) {
    std::ignore = members[*leader].post("/v3/maintenance/transfer-leadership",
                                        {{"targetID", status->at("header").at("member_id")}});
  }
  return LeaderVerdict::kDeposed;
}

// With no second opinion a database that loads is taken, since the quorum may depend on it.
bool may_take_database(const EtcdCluster& cluster, const DirectoryEntry& own,
                       const Descriptor& request_body) {
  const TableCheck table = check_table_in_request(request_body, cluster.pool);
  const LeaderVerdict verdict = depose_damaged_leader(cluster, own);
  if (!table.loads()) {
    cluster.log(
        fmt::format("refusing the leader's database, since the pool's table does not load from it ({}). "
                    "Start any member that is down. If this goes on, restart the leader",
                    table.problem));
  } else if (verdict == LeaderVerdict::kUnfinished) {
    cluster.log("refusing the leader's database this time, since its comparison with another did not finish");
  }
  return table.loads() && verdict == LeaderVerdict::kStands;
}

}  // namespace pagepool
