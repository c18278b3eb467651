// Settings by name, for the pool's file and for `--set`.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <variant>

#include "protocol/settings.h"

namespace pagepool {

struct SettingEntry {
  std::string_view name;
  std::variant<Duration Settings::*, uint32_t Settings::*> member;
  /// The bounds of a number, or of a duration in nanoseconds.
  uint64_t least = 1;
  uint64_t most = UINT64_MAX;

  [[nodiscard]] bool is_duration() const { return member.index() == 0; }
  /// Throws Error(invalid) if `text` is not a value for this setting.
  void assign(Settings& settings, std::string_view text) const;
  [[nodiscard]] std::string text(const Settings& settings) const;
};

/// One entry for each field of Settings.
[[nodiscard]] std::span<const SettingEntry> setting_entries();
/// Throws Error(invalid) that suggests the nearest name.
[[nodiscard]] const SettingEntry& find_setting(std::string_view name);
/// Throws Error(invalid) if two settings contradict each other.
void check_settings(const Settings& settings);

/// " Did you mean 'x'?" if one of `names` is close to `typed`, and otherwise nothing.
[[nodiscard]] std::string suggestion(std::string_view typed, std::span<const std::string_view> names);

}  // namespace pagepool
