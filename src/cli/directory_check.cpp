#include "cli/directory_check.h"

#include <thread>

namespace pagepool {

using nlohmann::json;

DirectoryProbe probe_directory(Config config, const DirectoryEntry& entry) try {
  config.directories = {entry};
  DirectoryProbe found;
  for (const Role role : {Role::kOperator, Role::kClient, Role::kServer}) {
    if (!config.credentials.key(role)) continue;
    AdminClient caller(config, {}, role);
    const bool answers = caller.agree_on_level().has_value();
    if (!answers && !found.runs) break;
    found.runs = true;
    found.has_other_keys = found.has_other_keys || !caller.has_met_same_keys();
  }
  return found;
} catch (const std::exception&) {
  return {};
}

json fresh_survey(AdminClient& admin, Instant since, const std::function<bool(const json&)>& is_well) {
  const Instant deadline = clock_now() + AdminClient::kPatience;
  for (;; std::this_thread::sleep_for(100ms)) {
    const Duration elapsed = clock_now() - since;
    json survey = admin.call({{"command", "directories"}}, 2 * AdminClient::kPatience);
    // A leader of release 0.6.0 gives no age.
    if (1us * survey.value("survey_age_us", int64_t{0}) > elapsed) continue;
    if (is_well(survey) || clock_now() >= deadline) return survey;
  }
}

json directories_with_other_keys(const json& survey) {
  json names = json::array();
  for (const json& directory : survey.value("directories", json::array())) {
    if (directory.value("has_other_keys", false)) names.push_back(directory.at("name"));
  }
  return names;
}

}  // namespace pagepool
