#include "service/etcd/damaged_leader.h"

#include <fmt/core.h>

#include "directory/log/reader.h"
#include "service/etcd/members.h"

namespace pagepool {
namespace {

using nlohmann::json;

/// A flipped value fails its checksum. A flipped key leaves a gap or an older head, and a member with the
/// wrong head applies no more commits. So of two members that differ, the sound one is never the less.
struct TableReach {
  bool is_whole = false;
  uint64_t term = 0;
  uint64_t commits = 0;

  auto operator<=>(const TableReach&) const = default;
};

/// A running member finds keys by an index in its memory. So until it restarts, an entry whose key has
/// flipped still comes in its place.
bool has_flipped_log_key(const StoreKeys& keys, const StoreRead& read, const StoreAnswer& answer) {
  if (read.keys.end != keys.log_and_head(0).end) return false;
  return std::ranges::any_of(answer.found, [&](const KeyValue& stored) {
    if (stored.key == keys.head()) return false;
    const auto entry = decode_entry(stored.value);
    return !entry || stored.key != keys.log(entry->after.index);
  });
}

/// Loads the pool's table from this member alone. Empty if it does not answer.
std::optional<TableReach> reach_of(EtcdGateway& member, PoolId pool) {
  Table table;
  const StoreKeys keys(pool);
  LogReader reader(keys, table);
  while (const auto reply = member.post("/v3/kv/range", request_of(reader.next_read()))) {
    const StoreAnswer answer = answer_from(*reply, StoreOutcome::kDone);
    if (has_flipped_log_key(keys, reader.next_read(), answer)) return TableReach{};
    const LogReader::Progress progress = reader.on_answer(answer);
    if (progress == LogReader::Progress::kStuck) return TableReach{};
    if (progress == LogReader::Progress::kCurrent)
      return TableReach{true, reader.head().position.term, reader.head().commits};
  }
  return std::nullopt;
}

}  // namespace

bool depose_damaged_leader(const EtcdCluster& cluster, const DirectoryEntry& own, PoolId pool) {
  EtcdMembers members(cluster, cluster.patience * 4);
  members.ask_last(cluster.place_of(own));
  std::optional<size_t> leader;
  for (size_t other = 0; other < cluster.members.size() && !leader; ++other) {
    if (other != cluster.place_of(own)) leader = members.leader_known_to(other);
  }
  if (!leader) return false;
  const Opinion opinion = members.opinion_of(*leader, all_pool_keys());
  if (!opinion.is_against()) return false;
  EtcdGateway& rival = members[cluster.place_of({.name = opinion.differing})];
  // In this order, commits that go on meanwhile count for the leader.
  const auto rivals = reach_of(rival, pool);
  const auto leaders = reach_of(members[*leader], pool);
  if (!rivals || !leaders || *rivals <= *leaders) return false;
  cluster.log(fmt::format("the data of {} is damaged, so {} is to lead: restart the etcd member of {}",
                          cluster.members[*leader].name, opinion.differing, cluster.members[*leader].name));
  if (const auto status = rival.post("/v3/maintenance/status", json::object())) {
    std::ignore = members[*leader].post("/v3/maintenance/transfer-leadership",
                                        {{"targetID", status->at("header").at("member_id")}});
  }
  return true;
}

}  // namespace pagepool
