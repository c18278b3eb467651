// fence and declare-dead, which give up on a host or a server for good.
#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/operator/text.h"
#include "cli/operator/waiting.h"

namespace pagepool {
namespace {

using nlohmann::json;

Exit fence(const Invocation& call, const std::string& host) {
  AdminClient admin(call.config());
  // A restarted task may take the same name, so only the first call uses it.
  const json id = admin.call({{"command", "fence"}, {"host", host}}).at("host");
  const json reply = poll_until(admin, {{"command", "fence"}, {"host", id}},
                                [](const json& polled) { return polled.at("done").get<bool>(); });
  call.report(reply, fmt::format("Host {} is fenced: no write of it can land.", printable(id)));
  return Exit::kOk;
}

Exit declare_dead(const Invocation& call, const std::string& server) {
  const json reply = AdminClient(call.config()).call({{"command", "declare_dead"}, {"server", server}});
  call.report(reply, fmt::format("The pool no longer waits for {}. 'pagepool status' names any lost regions.",
                                 server));
  return Exit::kOk;
}

}  // namespace

void declare_failures(const Command& program) {
  auto host = std::make_shared<std::string>();
  program.subcommand("fence", "Shut a host out for good, and return once no write of it can land")
      .required("HOST", *host, "An id or a name from 'pagepool hosts'")
      .run([host](const Invocation& call) { return fence(call, *host); });

  auto server = std::make_shared<std::string>();
  program.subcommand("declare-dead", "Say that a server which is down will never come back with its pages")
      .required("SERVER", *server, "The server's name")
      .footer("Pages that only this server could restore go from unavailable to lost. That cannot be undone.")
      .run([server](const Invocation& call) { return declare_dead(call, *server); });
}

}  // namespace pagepool
