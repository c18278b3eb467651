#include "protocol/setting_entries.h"

#include <algorithm>

#include "base/overloaded.h"
#include "base/time_units.h"

namespace pagepool {
namespace {

constexpr uint64_t kMillisecond = Duration(1ms).count();
constexpr uint64_t kDay = Duration(24h).count();
constexpr auto kPool = SettingEntry::Scope::kPool;
constexpr auto kProcess = SettingEntry::Scope::kProcess;

// What a process needs in order to reach the directory, or a directory to lead, is not pool-wide: a bad value
// could then never be put right.
constexpr auto kEntries = std::to_array<SettingEntry>({
    {"host_lease", &Settings::host_lease, kPool, kMillisecond, kDay},
    {"host_retirement", &Settings::host_retirement, kPool, kMillisecond, 365 * kDay},
    {"read_lease", &Settings::read_lease, kPool, 0, kDay},
    {"bare_metal", &Settings::bare_metal, kPool, 0, 1},
    {"require_zones", &Settings::require_zones, kPool, 0, 1},
    {"clock_drift_percent", &Settings::clock_drift_percent, kPool, 0, 40},
    {"heartbeat", &Settings::heartbeat, kPool, kMillisecond, kDay},
    {"silence", &Settings::silence, kPool, kMillisecond, kDay},
    {"return_wait", &Settings::return_wait, kPool, 0, kDay},
    {"allow_one_zone", &Settings::allow_one_zone, kPool, 0, 1},
    {"revoke_deadline", &Settings::revoke_deadline, kPool, 1, kDay},
    {"copy_timeout", &Settings::copy_timeout, kPool, kMillisecond, kDay},
    {"move_range_pages", &Settings::move_range_pages, kPool},
    {"move_slice_pages", &Settings::move_slice_pages, kPool},
    {"rebalance_delay", &Settings::rebalance_delay, kPool, 0, kDay},
    {"pin_time", &Settings::pin_time, kPool, 0, 365 * kDay},
    {"link_timeout", &Settings::link_timeout, kProcess, kMillisecond, kDay},
    {"handshake_timeout", &Settings::handshake_timeout, kProcess, kMillisecond, kDay},
    // A commit must end within half of it, and a pool has no leader until it has passed.
    {"takeover", &Settings::takeover, kProcess, 100 * kMillisecond, 10'000 * kMillisecond},
    {"snapshot_log_bytes", &Settings::snapshot_log_bytes, kProcess},
    {"busy_poll", &Settings::busy_poll, kProcess, 0, 100 * kMillisecond},
    {"resident_percent", &Settings::resident_percent, kProcess, 0, 100},
});

}  // namespace

uint64_t SettingEntry::get(const Settings& settings) const {
  const Overloaded read{[&](Duration Settings::*field) -> uint64_t { return (settings.*field).count(); },
                        [&](uint32_t Settings::*field) -> uint64_t { return settings.*field; },
                        [&](bool Settings::*field) -> uint64_t { return settings.*field ? 1 : 0; }};
  return std::visit(read, member);
}

void SettingEntry::put(Settings& settings, uint64_t value) const {
  const Overloaded write{[&](Duration Settings::*field) { settings.*field = Duration(value); },
                         [&](uint32_t Settings::*field) { settings.*field = static_cast<uint32_t>(value); },
                         [&](bool Settings::*field) { settings.*field = value != 0; }};
  std::visit(write, member);
}

std::string SettingEntry::text(uint64_t value) const {
  if (is_flag()) return value != 0 ? "true" : "false";
  return is_duration() ? format_duration(Duration(value)) : std::to_string(value);
}

std::span<const SettingEntry> setting_entries() { return kEntries; }

const SettingEntry* setting_named(std::string_view name) {
  const auto* found = std::ranges::find(kEntries, name, &SettingEntry::name);
  return found != kEntries.end() ? found : nullptr;
}

std::optional<std::string> find_contradiction(const Settings& settings) {
  if (settings.silence <= settings.heartbeat)
    return "silence must be longer than heartbeat, or every server would be suspected";
  if (settings.host_retirement < settings.host_lease)
    return "host_retirement must be at least as long as host_lease";
  return std::nullopt;
}

std::vector<SettingValue> pool_values(const Settings& settings) {
  std::vector<SettingValue> values;
  for (const SettingEntry& entry : kEntries) {
    if (entry.is_pool_wide()) values.push_back({std::string(entry.name), entry.get(settings)});
  }
  return values;
}

void adopt(Settings& settings, std::span<const SettingValue> values) {
  // A pool that is older than one of these has stored no value for it, and a file must not stand in.
  if (!values.empty()) settings.bare_metal = settings.require_zones = settings.allow_one_zone = false;
  for (const auto& [name, value] : values) {
    const SettingEntry* entry = setting_named(name);
    if (entry != nullptr && entry->is_pool_wide() && entry->allows(value)) entry->put(settings, value);
  }
}

}  // namespace pagepool
