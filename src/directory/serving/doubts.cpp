#include "directory/serving/doubts.h"

#include <absl/container/btree_set.h>
#include <fmt/core.h>

#include "directory/serving/freshness.h"

namespace pagepool::directory {

using transition::Fate;

namespace {

bool awaits_word(const Term& term, ShardId shard) {
  const Fate fate = term.fates()(shard);
  return fate == Fate::kDoubted || (fate == Fate::kOld && !term.table.shard(shard).record.is_old);
}

}  // namespace

void note_freshness(ShardRecord& former, const Join& join, const Term& term) {
  const Freshness freshness = judge_memory(former, join, term.settings.bare_metal);
  if (freshness == Freshness::kAsBefore) return;
  if (term.format_level() >= kLevel7) {
    former.is_old = former.is_old || freshness == Freshness::kOld;
    former.was_resumed = former.was_resumed || freshness == Freshness::kResumed;
  }
  former.may_be_old = former.is_old || former.was_resumed || freshness != Freshness::kCurrent;
}

uint64_t heartbeats_of(const Term& term, const ShardEntry& member) {
  return std::max(member.record.heartbeats, term.watch.contact(member.id()).heartbeats);
}

bool is_behind(const Term& term, const ShardEntry& member, const Join& join) {
  const uint64_t remembered = join.shard == member.id() ? join.heartbeats : 0;
  return remembered < heartbeats_of(term, member);
}

// It asks the repair rule itself, so that nobody is advised to give a word that would change nothing.
std::vector<std::string> doubted_servers(const Term& term) {
  const transition::Fates fate = term.fates();
  const auto believed = [&](ShardId id) { return awaits_word(term, id) ? Fate::kInherited : fate(id); };
  const auto nobody = [](ShardId /*beside*/) { return kNoShard; };
  absl::btree_set<std::string> names;
  const auto add_if_doubted = [&](ShardId id) {
    if (awaits_word(term, id)) names.insert(term.table.shard(id).server->name());
  };
  term.table.for_each_damaged([&](Range /*range*/, const Placement& run) {
    if (!run.awaits_sources()) return;
    const auto after = transition::repair(run, believed, nobody, term.table.next_epoch());
    if (after) std::ranges::for_each(after->sources, add_if_doubted);
  });
  return {names.begin(), names.end()};
}

void declare_current(Term& term, const ServerEntry& server) {
  const auto unchecked = term.unchecked_servers.find(server.record.id);
  bool is_news = unchecked != term.unchecked_servers.end() && !std::exchange(unchecked->second, true);
  for (const ShardEntry* shard : std::vector(server.evicted)) {
    if (!awaits_word(term, shard->id())) continue;
    ShardRecord record = shard->record;
    record.may_be_old = record.was_resumed = false;
    term.put_shard(record);
    is_news = true;
  }
  if (is_news)
    term.add_event("server_current", fmt::format("the memory of {} is declared current", server.name()));
}

}  // namespace pagepool::directory
