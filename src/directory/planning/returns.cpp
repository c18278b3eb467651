#include "directory/planning/returns.h"

namespace pagepool::directory {
namespace {

constexpr size_t kRunsPerTurn = 1024;

}  // namespace

void Returns::run() {
  const Table& table = term_.table;
  if (returned_.empty() && table.damaged_pages() > 0 &&
      trigger_.fires(term_.now(), term_.settings.grace(), term_.watch.revision())) {
    for (const auto& [id, node] : table.nodes()) {
      if (node.evicted()) returned_.push_back(id);
    }
  }
  for (size_t count = 0; count < kRunsPerTurn && !returned_.empty(); ++count) {
    const auto former = table.nodes().find(returned_.back());
    const NodeEntry* heir = former != table.nodes().end() ? ready_heir(former->second) : nullptr;
    const auto* next = heir != nullptr ? former->second.runs.first_from(cursor_) : nullptr;
    if (next == nullptr) {
      returned_.pop_back();
      cursor_ = 0;
      continue;
    }
    const auto [range, run] = *table.runs().find(std::max(cursor_, next->range.first));
    cursor_ = range.end;
    if (run.lineage.elder != former->first) continue;
    auto after = transition::take_back(run, heir->id(), term_.fates(), table.next_epoch());
    if (!after || !suits(*heir, range, run)) continue;
    term_.outbox.note("run_taken_back");
    term_.put_run(range, std::move(*after));
  }
}

const NodeEntry* Returns::ready_heir(const NodeEntry& former) {
  const NodeEntry* heir = term_.table.member(former.record.member.heir);
  if (heir == nullptr) return nullptr;
  const std::vector<const ServerEntry*>& ready = chooser_.ready_servers();
  return std::ranges::find(ready, heir->server) != ready.end() ? heir : nullptr;
}

bool Returns::suits(const NodeEntry& heir, Range range, const Placement& run) const {
  const NodeEntry& primary = term_.table.node(run.primary);
  // Its memory is taken by the very pages that it is to hold, so it is no drawback that it looks crowded.
  const auto offer =
      chooser_.offer(*heir.server, {.pages = range.size(), .beside = &primary, .urgent = true});
  if (!offer || offer->drawbacks.draining) return false;
  if (!heir.server->record.profile.overcommit && unreserved_pages(heir) < range.size()) return false;
  const NodeEntry* other = term_.table.member(run.incoming);
  if (offer->drawbacks.unfit && other != nullptr) return false;
  return other == nullptr || !offer->drawbacks.same_zone || other->server->zone() == primary.server->zone();
}

}  // namespace pagepool::directory
