#include "directory/serving/pool_settings.h"

#include <fmt/core.h>

#include "base/time_units.h"
#include "protocol/setting_entries.h"

namespace pagepool::directory {
namespace {

constexpr size_t kMostFormer = 256;
constexpr const char* kBareMetal = "bare_metal";

std::optional<std::string> find_hazard(const Settings& now, const Settings& next) {
  if (auto contradiction = find_contradiction(next)) return contradiction;
  // Shards hear of a change one by one, so either heartbeat can meet either silence.
  const Duration heartbeat = std::max(now.heartbeat, next.heartbeat);
  const Duration silence = std::min(now.silence, next.silence);
  if ((next.heartbeat > now.heartbeat || next.silence < now.silence) && silence < 2 * heartbeat) {
    return fmt::format(
        "a heartbeat of {} would meet a silence of {}, which must be at least twice as long, or healthy "
        "servers could be evicted. Lengthen silence, or shorten heartbeat, in a step of its own first",
        format_duration(heartbeat), format_duration(silence));
  }
  if (next.host_lease < std::min(now.host_lease, next.grace())) {
    return fmt::format(
        "a host_lease of {} is shorter than the grace of {}, so running programs would lose it",
        format_duration(next.host_lease), format_duration(next.grace()));
  }
  return std::nullopt;
}

}  // namespace

// Such a pool began without it, and every release notes each value that it replaces.
bool has_forgotten_bare_metal(const SettingsRecord& record) {
  const auto was = [&](uint64_t value) {
    return std::ranges::count(record.former, SettingValue{kBareMetal, value}) > 0;
  };
  return std::ranges::count(record.values, kBareMetal, &SettingValue::name) == 0 && was(0) && !was(1) &&
         record.former.size() < kMostFormer;
}

std::optional<std::string> PoolSettings::change(const Settings& next) {
  if (auto hazard = find_hazard(term_.settings, next)) return hazard;
  SettingsRecord record{pool_values(next), term_.longest(), term_.table.settings().former};
  std::string changes;
  for (const SettingEntry& entry : setting_entries()) {
    if (entry.get(next) == entry.get(term_.settings)) continue;
    changes += fmt::format("{}{} goes from {} to {}", changes.empty() ? "" : "; ", entry.name,
                           entry.text(term_.settings), entry.text(next));
    const SettingValue old{std::string(entry.name), entry.get(term_.settings)};
    if (record.former.size() < kMostFormer && std::ranges::count(record.former, old) == 0)
      record.former.push_back(old);
  }
  if (changes.empty()) return std::nullopt;
  if (next.bare_metal) std::erase(record.former, SettingValue{kBareMetal, 1});
  term_.put_settings(record);
  term_.add_event("settings_changed", changes);
  term_.outbox.note("settings_changed");
  changed_at_ = term_.table.totals().index;
  earlier_grants_end_ = kNever;
  return std::nullopt;
}

void PoolSettings::run() {
  if (!std::exchange(has_run_, true) && has_forgotten_bare_metal(term_.table.settings())) {
    Settings meant = term_.settings;
    meant.bare_metal = true;
    std::ignore = change(meant);
  }
  const LeaseLengths earlier = term_.table.settings().earlier;
  if (earlier == LeaseLengths{} || !trigger_.fires(term_.now(), term_.watch.tick())) return;
  if (earlier_grants_end_ == kNever && is_known_to_all()) {
    const Duration lease = std::max(earlier.host_lease, earlier.read_lease);
    earlier_grants_end_ = term_.now() + lease + term_.settings.drift_over(lease);
  }
  if (term_.now() < earlier_grants_end_) return;
  term_.outbox.note("earlier_leases_ran_out");
  term_.put_settings({.values = term_.table.settings().values, .former = term_.table.settings().former});
}

}  // namespace pagepool::directory
