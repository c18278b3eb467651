#include "directory/serving/doubts.h"

#include <absl/container/btree_set.h>
#include <fmt/core.h>

#include "protocol/heartbeat_count.h"

namespace pagepool::directory {

using transition::Fate;

// Only the last id of a memory can have been at work when an image was taken. The earlier ones were judged
// when it was admitted.
bool may_be_old(const ShardRecord& former, const Join& join, const Term& term) {
  // A running process that has gone back with its machine has fewer heartbeats than the leader has heard.
  if (former.process == join.process && former.member.id == join.predecessor)
    return join.machine.has_gone_back || join.heartbeats < former.heartbeats;
  const bool is_last = join.predecessor == kNoShard && former.member.id == join.retained_copies.back();
  // The setting says only that no hypervisor hides.
  if (is_last && term.settings.bare_metal && !join.machine.may_be_virtual) return false;
  return is_last ? join.heartbeats != kFinalCount : former.may_be_old;
}

bool is_behind(const Term& term, const ShardEntry& member, const Join& join) {
  const uint64_t remembered = join.shard == member.id() ? join.heartbeats : 0;
  return remembered < std::max(member.record.heartbeats, term.watch.contact(member.id()).heartbeats);
}

// It asks the repair rule itself, so that nobody is advised to give a word that would change nothing.
std::vector<std::string> doubted_servers(const Term& term) {
  const transition::Fates fate = term.fates();
  const auto believed = [&](ShardId id) { return fate(id) == Fate::kDoubted ? Fate::kInherited : fate(id); };
  const auto nobody = [](ShardId /*beside*/) { return kNoShard; };
  absl::btree_set<std::string> names;
  const auto add_if_doubted = [&](ShardId id) {
    if (fate(id) == Fate::kDoubted) names.insert(term.table.shard(id).server->name());
  };
  term.table.for_each_damaged([&](Range /*range*/, const Placement& run) {
    if (!run.awaits_sources()) return;
    const auto after = transition::repair(run, believed, nobody, term.table.next_epoch());
    if (after) std::ranges::for_each(after->sources, add_if_doubted);
  });
  return {names.begin(), names.end()};
}

void declare_current(Term& term, const ServerEntry& server) {
  bool is_news = false;
  for (const ShardEntry* shard : std::vector(server.evicted)) {
    if (term.fates()(shard->id()) != Fate::kDoubted) continue;
    ShardRecord record = shard->record;
    record.may_be_old = false;
    term.put_shard(record);
    is_news = true;
  }
  if (is_news)
    term.add_event("server_current", fmt::format("the memory of {} is declared current", server.name()));
}

}  // namespace pagepool::directory
