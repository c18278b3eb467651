// Settings by name, as files, operators and messages give them.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "protocol/directory_messages.h"
#include "protocol/settings.h"

namespace pagepool {

struct SettingEntry {
  enum class Scope : uint8_t {
    kPool,     ///< Everyone takes it from the directory. A file only says what a new pool begins with.
    kProcess,  ///< Each process reads it from its own file, as it starts.
  };

  std::string_view name;
  std::variant<Duration Settings::*, uint32_t Settings::*, bool Settings::*> member;
  Scope scope{};
  /// Here and below, a duration is a number of nanoseconds, and a flag is 0 or 1.
  uint64_t least = 1;
  uint64_t most = UINT32_MAX;

  [[nodiscard]] bool is_duration() const { return member.index() == 0; }
  [[nodiscard]] bool is_flag() const { return member.index() == 2; }
  [[nodiscard]] bool is_pool_wide() const { return scope == Scope::kPool; }
  [[nodiscard]] bool allows(uint64_t value) const { return least <= value && value <= most; }
  [[nodiscard]] uint64_t get(const Settings& settings) const;
  void put(Settings& settings, uint64_t value) const;
  [[nodiscard]] std::string text(uint64_t value) const;
  [[nodiscard]] std::string text(const Settings& settings) const { return text(get(settings)); }
};

/// One entry for each field of Settings.
[[nodiscard]] std::span<const SettingEntry> setting_entries();
/// Null if there is none.
[[nodiscard]] const SettingEntry* setting_named(std::string_view name);
/// Why two of the settings cannot stand together, if any cannot.
[[nodiscard]] std::optional<std::string> find_contradiction(const Settings& settings);

[[nodiscard]] std::vector<SettingValue> pool_values(const Settings& settings);
/// Skips any value that is not an allowed one for a pool-wide setting of this release.
void adopt(Settings& settings, std::span<const SettingValue> values);

}  // namespace pagepool
