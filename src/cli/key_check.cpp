#include "cli/key_check.h"

#include <fmt/format.h>

#include "cli/directory_check.h"
#include "cli/operator/text.h"
#include "cli/operator/waiting.h"
#include "runtime/links/handshake.h"

namespace pagepool {
namespace {

using nlohmann::json;

json question_for(const Credentials& credentials) {
  json request{{"command", "keys"}};
  for (const Role role : kRoles) {
    if (const auto& key = credentials.key(role)) request["prints"][name_of(role)] = fingerprint(*key);
  }
  return request;
}

void check_leader(const json& reply) {
  if (!reply.at("leader_has_them")) throw std::runtime_error("the leading directory lacks the new keys");
}

void require_none(const json& lacking, const json& unknown) {
  if (!lacking.empty())
    throw std::runtime_error(fmt::format("the new keys have not been loaded on {}", names_in(lacking)));
  if (!unknown.empty())
    throw std::runtime_error(fmt::format("there is no word from {}, which may be down", names_in(unknown)));
}

json directories_down(const json& survey) {
  json names = json::array();
  for (const json& directory : survey.at("directories")) {
    if (!directory.at("runs")) names.push_back(directory.at("name"));
  }
  return names;
}

}  // namespace

void require_keys_everywhere(const Config& config) {
  const Instant began = clock_now();
  AdminClient admin(config);
  const json request = question_for(config.credentials);
  check_leader(admin.call(request));
  // A server that has just been reloaded, or has a new leader, says so at its next heartbeat.
  const Instant deadline = clock_now() + AdminClient::kPatience;
  const json reply = poll_until(admin, request, [&](const json& state) {
    return (state.at("lacking").empty() && state.at("unknown").empty()) || clock_now() > deadline;
  });
  require_none(reply.at("lacking"), reply.at("unknown"));
  const json survey =
      fresh_survey(admin, began, [](const json& found) { return directories_down(found).empty(); });
  require_none(directories_with_other_keys(survey), directories_down(survey));
}

void require_keys_at_leader(const Config& config) {
  check_leader(AdminClient(config).call(question_for(config.credentials)));
}

}  // namespace pagepool
