// upgrade, which raises the pool's format level.
#include <fmt/core.h>

#include "cli/admin_client.h"
#include "cli/commands.h"
#include "cli/directory_check.h"

namespace pagepool {
namespace {

Exit upgrade(const Invocation& call, bool abandons) {
  const Config config = call.config();
  AdminClient admin(config);
  const uint32_t level = admin.status().at("format").at("level");
  if (level < kLevels.oldest) throw std::runtime_error(why_not_at(level, kLevels));
  if (level < kLevels.newest) {
    const std::string purpose = fmt::format("format level {}", kLevels.newest);
    require_directories_at(kLevels.newest, purpose, config);
    // One that is too old refuses the leader's database, and so never catches up from far behind.
    std::ignore = require_etcd_members_at(kLevels.newest, purpose, admin);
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
