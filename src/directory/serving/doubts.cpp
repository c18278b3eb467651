#include "directory/serving/doubts.h"

#include <absl/container/btree_set.h>
#include <fmt/core.h>

#include "directory/serving/freshness.h"

namespace pagepool::directory {

using transition::Fate;

void note_freshness(ShardRecord& former, const Join& join, const Term& term) {
  const Freshness freshness = judge_memory(former, join, term.settings.bare_metal);
  if (freshness == Freshness::kAsBefore) return;
  former.is_old = former.is_old || (freshness == Freshness::kOld && term.format_level() >= kLevel7);
  former.may_be_old = former.is_old || freshness != Freshness::kCurrent;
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
