#include "runtime/settings_table.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <vector>

#include "pagepool/pagepool.hpp"
#include "runtime/units.h"

namespace pagepool {
namespace {

constexpr uint64_t kMillisecond = Duration(1ms).count();
constexpr uint64_t kDay = Duration(24h).count();

constexpr auto kEntries = std::to_array<SettingEntry>({
    {"host_lease", &Settings::host_lease, kMillisecond, kDay},
    {"host_retirement", &Settings::host_retirement, kMillisecond, 365 * kDay},
    {"link_timeout", &Settings::link_timeout, kMillisecond, kDay},
    {"read_lease", &Settings::read_lease, 0, kDay},
    {"revoke_deadline", &Settings::revoke_deadline, 1, kDay},
    {"heartbeat", &Settings::heartbeat, kMillisecond, kDay},
    {"silence", &Settings::silence, kMillisecond, kDay},
    {"return_wait", &Settings::return_wait, 0, kDay},
    {"takeover", &Settings::takeover, kMillisecond, kDay},
    {"copy_timeout", &Settings::copy_timeout, kMillisecond, kDay},
    {"handshake_timeout", &Settings::handshake_timeout, kMillisecond, kDay},
    {"busy_poll", &Settings::busy_poll, 0, 100 * kMillisecond},
    {"rebalance_delay", &Settings::rebalance_delay, 0, kDay},
    {"pin_time", &Settings::pin_time, 0, 365 * kDay},
    {"snapshot_log_bytes", &Settings::snapshot_log_bytes},
    {"clock_drift_percent", &Settings::clock_drift_percent, 0, 40},
    {"resident_percent", &Settings::resident_percent, 0, 100},
    {"move_range_pages", &Settings::move_range_pages},
    {"move_slice_pages", &Settings::move_slice_pages},
});

void parse_into(Duration& value, std::string_view text, const SettingEntry& entry) {
  value = parse_duration(text);
  const auto count = static_cast<uint64_t>(value.count());
  if (count >= entry.least && count <= entry.most) return;
  throw Error(Status::invalid,
              fmt::format("'{}' is not from {} to {}", text, format_duration(Duration(entry.least)),
                          format_duration(Duration(std::min(entry.most, 365 * kDay)))));
}

void parse_into(uint32_t& value, std::string_view text, const SettingEntry& entry) {
  value = parse_count(text, std::min<uint64_t>(entry.most, UINT32_MAX));
  if (value < entry.least)
    throw Error(Status::invalid, fmt::format("'{}' is less than {}", text, entry.least));
}

std::string text_of(Duration value) { return format_duration(value); }
std::string text_of(uint32_t value) { return fmt::format("{}", value); }

size_t edit_distance(std::string_view from, std::string_view to) {
  std::vector<size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : from) {
    size_t diagonal = row[0]++;
    for (size_t i = 1; i < row.size(); ++i) {
      const size_t replaced = diagonal + (letter == to[i - 1] ? 0 : 1);
      diagonal = row[i];
      row[i] = std::min({replaced, row[i] + 1, row[i - 1] + 1});
    }
  }
  return row.back();
}

}  // namespace

void SettingEntry::assign(Settings& settings, std::string_view text) const {
  std::visit([&](auto field) { parse_into(settings.*field, text, *this); }, member);
}

std::string SettingEntry::text(const Settings& settings) const {
  return std::visit([&](auto field) { return text_of(settings.*field); }, member);
}

std::span<const SettingEntry> setting_entries() { return kEntries; }

const SettingEntry& find_setting(std::string_view name) {
  std::vector<std::string_view> names;
  for (const SettingEntry& entry : kEntries) {
    if (entry.name == name) return entry;
    names.push_back(entry.name);
  }
  throw Error(Status::invalid, fmt::format("there is no setting '{}'.{}", name, suggestion(name, names)));
}

void check_settings(const Settings& settings) {
  if (settings.silence <= settings.heartbeat) {
    throw Error(Status::invalid, "silence must be longer than heartbeat, or every server would be suspected");
  }
  if (settings.host_retirement < settings.host_lease) {
    throw Error(Status::invalid, "host_retirement must be at least as long as host_lease");
  }
}

std::string suggestion(std::string_view typed, std::span<const std::string_view> names) {
  const auto distance = [&](std::string_view name) { return edit_distance(typed, name); };
  const auto nearest = std::ranges::min_element(names, {}, distance);
  if (nearest == names.end() || distance(*nearest) > 3) return "";
  return fmt::format(" Did you mean '{}'?", *nearest);
}

}  // namespace pagepool
