// The pool-wide settings, for operators.
#include <fmt/core.h>

#include "directory/admin/admin.h"
#include "protocol/setting_entries.h"

namespace pagepool::directory {
namespace {

void assign(Settings& settings, const std::string& name, uint64_t value) {
  const SettingEntry* entry = setting_named(name);
  if (entry == nullptr) throw Rejection("invalid", fmt::format("there is no setting {}", name));
  if (!entry->is_pool_wide()) {
    throw Rejection(
        "invalid",
        fmt::format("{} is not pool-wide: each process reads it from its own file, as it starts", name));
  }
  if (!entry->allows(value)) {
    throw Rejection("invalid", fmt::format("{} must be from {} to {}", name, entry->text(entry->least),
                                           entry->text(entry->most)));
  }
  entry->put(settings, value);
}

}  // namespace

Json Admin::settings(const Fields& fields) {
  fields.allow({"set"});
  Settings next = term_.settings;
  for (const auto& [name, value] : fields.numbers("set")) assign(next, name, value);
  if (const auto why_not = settings_.change(next)) throw Rejection("refused", *why_not);
  Json values = Json::object();
  for (const auto& [name, value] : pool_values(term_.settings)) values[name] = value;
  return {{"settings", std::move(values)}, {"known_to_all", settings_.is_known_to_all()}};
}

}  // namespace pagepool::directory
