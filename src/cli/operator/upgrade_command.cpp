// upgrade, which raises the pool's format level.
#include <fmt/core.h>

#include "cli/admin_client.h"
#include "cli/commands.h"
#include "cli/directory_check.h"

namespace pagepool {
namespace {

/// The leader knows the servers and the clients. It cannot know the standbys, which only read etcd.
void require_directories_at(uint32_t level, const Config& config) {
  for (const DirectoryEntry& directory : config.directories) {
    Config alone = config;
    alone.directories = {directory};
    const auto agreed = AdminClient(alone).agree_on_level();
    if (!agreed) {
      throw std::runtime_error(
          fmt::format("cannot tell whether directory {} has format level {}: it is down or refuses us",
                      directory.name, level));
    }
    if (*agreed < level) {
      throw std::runtime_error(
          fmt::format("too old for format level {}: directory {}", level, directory.name));
    }
  }
}

/// One that is too old refuses the leader's database, and so never catches up from far behind.
void require_etcd_members_at(uint32_t level, AdminClient& admin) {
  const auto obstacle_in = [&](const nlohmann::json& survey) -> std::string {
    const auto levels = survey.at("etcd_levels").get<std::map<std::string, uint32_t>>();
    for (const auto& [name, own] : levels) {
      if (own < level)
        return fmt::format("too old for format level {}: the etcd member of {}. Restart it", level, name);
    }
    return levels.empty() ? "no etcd member says which format level it has" : "";
  };
  const std::string obstacle = obstacle_in(
      fresh_survey(admin, clock_now(), [&](const auto& survey) { return obstacle_in(survey).empty(); }));
  if (!obstacle.empty()) throw std::runtime_error(obstacle);
}

Exit upgrade(const Invocation& call, bool abandons) {
  const Config config = call.config();
  AdminClient admin(config);
  const uint32_t level = admin.status().at("format").at("level");
  if (level < kLevels.oldest) throw std::runtime_error(why_not_at(level, kLevels));
  if (level < kLevels.newest) {
    require_directories_at(kLevels.newest, config);
    require_etcd_members_at(kLevels.newest, admin);
  }
  nlohmann::json request{{"command", "upgrade"}, {"level", kLevels.newest}};
  if (abandons) request["abandon_timed_out"] = true;
  const nlohmann::json reply = admin.call(request);
  call.report(reply,
              fmt::format("The pool is at format level {}.", reply.at("format").at("level").get<int>()));
  return Exit::kOk;
}

}  // namespace

void declare_upgrade(const Command& program) {
  auto abandons = std::make_shared<bool>();
  program.subcommand("upgrade", "Raise the pool's format level, once every process runs this release")
      .flag("--abandon-timed-out", *abandons,
            "Go ahead though old clients that have timed out can then never come back")
      .footer("From then on the pool refuses programs that lack that level. It cannot be lowered again.")
      .run([abandons](const Invocation& call) { return upgrade(call, *abandons); });
}

}  // namespace pagepool
