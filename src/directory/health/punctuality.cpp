#include "directory/health/punctuality.h"

#include "directory/health/evidence.h"

namespace pagepool::directory {
namespace {

constexpr Duration kOnTimeFor = 20s;
/// After a stall that could have passed for a stop.
constexpr Duration kOnTimeAfterFalseAlarm = 10min;
/// A Report is on time if it is late by no more than this fraction of the brief silence.
constexpr int kLatenessFraction = 4;
/// If more than this fraction of the servers are not punctual, the cause may be one that they all share.
constexpr size_t kUnpunctualFraction = 8;
/// For each, the judge looks at the whole pool.
constexpr Duration kBetweenRevisions = 2ms;

}  // namespace

void Punctuality::on_report(const Reports& reports, const ShardEntry& shard, const Report& report) {
  const Instant now = reports.watch.now();
  Record& record = records_.try_emplace(shard.record.server, Record{now, now + kOnTimeFor}).first->second;
  const Duration lateness = now - std::exchange(record.reported, now) - reports.settings.heartbeat;
  const Duration trial = std::exchange(record.is_missed, false) ? kOnTimeAfterFalseAlarm : kOnTimeFor;
  if (lateness > reports.settings.brief_silence() / kLatenessFraction)
    record.punctual_from = std::max(record.punctual_from, now + trial);
  // A longer silence was an absence.
  if (lateness < reports.settings.silence) record.lateness.add(now, lateness);
  for (const ShardId id : report.missed) {
    const ShardEntry* partner = reports.table.member(id);
    const auto other = partner != nullptr ? records_.find(partner->record.server) : records_.end();
    if (other != records_.end()) other->second.is_missed = true;
  }
  std::vector<ShardId>& missed = record.missed[shard.record.shard_index];
  if (report.missed.size() > missed.size()) {
    ++misses_;
    alert_until_ = now + reports.settings.heartbeat;
  }
  missed = report.missed;
  if (now < alert_until_ && revising_.fires(now, kBetweenRevisions, misses_)) ++revision_;
}

bool Punctuality::is_missed_by_all(const Reports& reports, const ShardEntry& shard) const {
  return std::ranges::all_of(shard.partners | std::views::keys, [&](ShardId id) {
    const ShardRecord& partner = reports.table.shard(id).record;
    const auto record = records_.find(partner.server);
    if (record == records_.end() || !reports.watch.is_in_touch(id)) return false;
    const auto missed = record->second.missed.find(partner.shard_index);
    return missed != record->second.missed.end() && std::ranges::count(missed->second, shard.id()) > 0;
  });
}

bool Punctuality::is_punctual(const Reports& reports, const ServerEntry& server, Duration late) const {
  const auto record = records_.find(server.record.id);
  return record != records_.end() && !reports.watch.is_busy(server) &&
         record->second.reported >= record->second.punctual_from && late > 2 * record->second.lateness.get();
}

bool Punctuality::has_stopped_alone(const Reports& reports, const ServerEntry& server) const {
  const Watch& watch = reports.watch;
  const Duration silence = watch.silence_of(server);
  const Duration late = silence - reports.settings.heartbeat;
  const auto is_missed = [&](const ShardEntry* shard) { return is_missed_by_all(reports, *shard); };
  if (silence <= reports.settings.brief_silence() || server.partners.empty() ||
      !is_punctual(reports, server, late) || !std::ranges::all_of(server.members, is_missed))
    return false;
  // It had stopped by the time that its next Report was due, so whoever has been heard since then has not.
  const Duration overdue = silence - reports.settings.heartbeat * 9 / 8;
  size_t running = 0;
  size_t unpunctual = 0;
  for (const auto& [id, other] : reports.table.servers()) {
    if (&other == &server || other.members.empty()) continue;
    if (watch.silence_of(other) >= overdue) return false;
    ++running;
    unpunctual += is_punctual(reports, other, late) ? 0 : 1;
  }
  return unpunctual <= running / kUnpunctualFraction;
}

}  // namespace pagepool::directory
