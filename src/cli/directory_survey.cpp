#include "cli/directory_survey.h"

#include "cli/admin_client.h"
#include "runtime/units.h"
#include "service/etcd/gateway.h"

namespace pagepool {
namespace {

using nlohmann::json;

constexpr Duration kSurveyHoldsFor = 1s;

/// A standby answers no command, but it completes the handshake.
bool directory_runs(Config config, const DirectoryEntry& entry) try {
  config.directories = {entry};
  return AdminClient(config).agree_on_level().has_value();
} catch (const std::exception&) {
  return false;
}

bool member_serves(const Config& config, const DirectoryEntry& entry) try {
  const EtcdCertificate certificate(EtcdCluster(config, {}).secret);
  return EtcdGateway(entry.etcd_client, certificate, config.settings.link_timeout).has_quorum();
} catch (const std::exception&) {
  return false;
}

}  // namespace

std::optional<std::string> DirectorySurvey::poll() {
  const std::shared_future<Result> result = current();
  return result.wait_for(0s) == std::future_status::ready ? std::optional(result.get().reply) : std::nullopt;
}

std::shared_future<DirectorySurvey::Result> DirectorySurvey::current() {
  const std::lock_guard lock(mutex_);
  if (!latest_.valid() || (latest_.wait_for(0s) == std::future_status::ready &&
                           clock_now() - latest_.get().ended > kSurveyHoldsFor)) {
    latest_ = std::async(std::launch::async, [this] { return survey(); });
  }
  return latest_;
}

DirectorySurvey::Result DirectorySurvey::survey() const {
  const Config config = config_();
  std::vector<std::pair<std::future<bool>, std::future<bool>>> answers;
  answers.reserve(config.directories.size());
  for (const DirectoryEntry& entry : config.directories) {
    answers.emplace_back(std::async(std::launch::async,
                                    [&] { return entry.name == own_name_ || directory_runs(config, entry); }),
                         std::async(std::launch::async, [&] { return member_serves(config, entry); }));
  }
  json listed = json::array();
  size_t running = 0;
  size_t voting = 0;
  for (auto& [directory, member] : answers) {
    const DirectoryEntry& entry = config.directories.at(listed.size());
    const bool runs = directory.get();
    const bool votes = member.get();
    running += runs ? 1 : 0;
    voting += votes ? 1 : 0;
    listed.push_back({{"name", entry.name},
                      {"address", format_address(entry.address)},
                      {"runs", runs},
                      {"etcd_in_quorum", votes}});
  }
  // A pool of one or two was built with no etcd member to spare, so it is at its best with all of them.
  const size_t all = listed.size();
  const bool at_risk = running < std::min<size_t>(2, all) || voting < std::min(all / 2 + 2, all);
  const json reply{{"directories", listed}, {"directories_at_risk", at_risk}};
  return {reply.dump(-1, ' ', false, json::error_handler_t::replace), clock_now()};
}

}  // namespace pagepool
