#include "directory/serving/file_check.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/setting_entries.h"

namespace pagepool::directory {
namespace {

std::string contrast(std::string_view name, const Settings& file, const Settings& pool) {
  const SettingEntry& entry = *setting_named(name);
  return fmt::format("its file has {} {} where the pool's is {}", name, entry.text(file), entry.text(pool));
}

/// A file that has the default may simply not name the setting.
bool asks_for_another(const SettingEntry& entry, const Settings& file, const Term& term) {
  return entry.get(file) != entry.get(term.settings) && entry.get(file) != entry.get(Settings{});
}

/// The server will go by the pool's settings. Whoever wrote another lease or drift for it relies on that,
/// unless the file is only out of date.
std::optional<std::string> find_overruled(const Settings& file, const Term& term) {
  for (const char* name : {"host_lease", "read_lease", "clock_drift_percent"}) {
    const SettingEntry& entry = *setting_named(name);
    const bool is_former =
        std::ranges::count(term.table.settings().former, SettingValue{name, entry.get(file)}) > 0;
    if (asks_for_another(entry, file, term) && !is_former) {
      return contrast(name, file, term.settings) +
             ". Take it out of the file, or change the pool's with 'pagepool settings --set'";
    }
  }
  return std::nullopt;
}

}  // namespace

Settings settings_in(const FileTerms& terms, const Term& term) {
  Settings file = term.settings;
  adopt(file, terms.settings);
  return file;
}

std::optional<std::string> find_conflict(const Join& join, const Term& term) {
  if (term.settings.require_zones && join.machine.may_be_virtual && join.zone_is_default) {
    return "it may be in a virtual machine, whose host could also run the server with a page's other copy. "
           "Give it --zone with the name of its host, rack or availability zone, the same for all servers "
           "that can fail together";
  }
  const FileTerms& own = join.terms;
  if (own.settings.empty()) return std::nullopt;
  const auto& prints = own.host_key_prints;
  if (!prints.empty() &&
      std::ranges::find_first_of(prints, term.outbox.key_prints(Role::kClient)) == prints.end())
    return "its host key is not the directory's, so no client could read its pages";
  return find_overruled(settings_in(own, term), term);
}

std::string describe_differences(const Settings& file, const Term& term) {
  std::string text;
  for (const SettingEntry& entry : setting_entries()) {
    if (entry.is_pool_wide() && asks_for_another(entry, file, term))
      text += "; " + contrast(entry.name, file, term.settings);
  }
  return text;
}

}  // namespace pagepool::directory
