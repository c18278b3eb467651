#include "directory/planning/solo_ender.h"

namespace pagepool::directory {
namespace {

constexpr size_t kRunsPerTurn = 1024;

}  // namespace

void SoloEnder::run() {
  const Table& table = term_.table;
  if (table.damaged_pages() == 0) return marks_.clear();
  if (term_.views.is_behind() || !trigger_.fires(term_.now(), term_.settings.heartbeat)) return;
  for (size_t count = 0; count < kRunsPerTurn; ++count) {
    const auto* next = table.damaged().first_from(cursor_);
    if (next == nullptr) {
      cursor_ = 0;
      return;
    }
    const auto [range, run] = *table.runs().find(std::max(cursor_, next->range.first));
    cursor_ = range.end;
    auto after = transition::end_solo(run, term_.fates(), table.next_epoch());
    if (!after || !is_known_to_survivor(run)) continue;
    term_.outbox.note("solo_ended");
    term_.put_run(range, std::move(*after));
  }
}

// The mark holds still until it is reached, since a shard that is busy with repairs is always a little
// behind.
bool SoloEnder::is_known_to_survivor(const Placement& run) {
  const Mark latest{term_.table.totals().horizon, term_.table.shard(run.primary).changed_at};
  Mark& mark = marks_.try_emplace(run.primary, latest).first->second;
  if (term_.watch.contact(run.primary).settled < mark.index) return false;
  if (run.epoch <= mark.horizon) return true;
  mark = latest;
  return false;
}

}  // namespace pagepool::directory
