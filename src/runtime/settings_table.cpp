#include "runtime/settings_table.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <vector>

#include "pagepool/pagepool.hpp"
#include "runtime/require.h"
#include "runtime/units.h"

namespace pagepool {
namespace {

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

const SettingEntry& find_setting(std::string_view name) {
  if (const SettingEntry* entry = setting_named(name)) return *entry;
  std::vector<std::string_view> names;
  for (const SettingEntry& entry : setting_entries()) names.push_back(entry.name);
  throw Error(Status::invalid, fmt::format("there is no setting '{}'.{}", name, suggestion(name, names)));
}

uint64_t parse_setting(const SettingEntry& entry, std::string_view text) {
  if (entry.is_flag()) {
    require(text == "true" || text == "false", fmt::format("'{}' is not true or false", text));
    return text == "true" ? 1 : 0;
  }
  const uint64_t value = entry.is_duration() ? parse_duration(text).count() : parse_count(text, entry.most);
  require(entry.allows(value),
          fmt::format("'{}' is not from {} to {}", text, entry.text(entry.least), entry.text(entry.most)));
  return value;
}

SettingValue parse_assignment(std::string_view text) {
  const auto part = [&](size_t first, size_t size) {
    return std::string(absl::StripAsciiWhitespace(std::string(text.substr(first, size))));
  };
  try {
    const size_t equals = text.find('=');
    require(equals != std::string_view::npos, "expected NAME=VALUE");
    const std::string name = part(0, equals);
    return {name, parse_setting(find_setting(name), part(equals + 1, text.size()))};
  } catch (const Error& error) {
    throw Error(Status::invalid, fmt::format("--set {}: {}", text, error.what()));
  }
}

void check_settings(const Settings& settings) {
  if (const auto contradiction = find_contradiction(settings)) throw Error(Status::invalid, *contradiction);
}

std::string suggestion(std::string_view typed, std::span<const std::string_view> names) {
  const auto distance = [&](std::string_view name) { return edit_distance(typed, name); };
  const auto nearest = std::ranges::min_element(names, {}, distance);
  if (nearest == names.end() || distance(*nearest) > 3) return "";
  return fmt::format(" Did you mean '{}'?", *nearest);
}

}  // namespace pagepool
