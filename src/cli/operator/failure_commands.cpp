// fence and declare-dead, which give up on a host or a server for good.
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/consent.h"
#include "cli/operator/text.h"
#include "cli/operator/waiting.h"
#include "runtime/require.h"

namespace pagepool {
namespace {

using nlohmann::json;

struct HostChoice {
  std::optional<std::string> either;
  std::optional<uint64_t> id;
  std::optional<std::string> name;
};

Exit fence(const Invocation& call, const HostChoice& host) {
  const std::array given{host.either.has_value(), host.id.has_value(), host.name.has_value()};
  require(std::ranges::count(given, true) == 1, "name the host once: as HOST, with --id or with --name");
  // Calls may be repeated, and a restarted task may take the same name, so only an id is ever fenced.
  json lookup = {{"command", "fence"}, {"dry_run", true}};
  if (host.either) lookup["host"] = *host.either;
  if (host.id) lookup["host"] = *host.id;
  if (host.name) lookup["name"] = *host.name;
  AdminClient admin(call.config());
  const auto is_done = [](const json& polled) { return polled.at("done").get<bool>(); };
  const json found = admin.call(lookup);
  const json& id = found.at("host");
  for (const json& other : found.value("namesakes", json::array())) {
    poll_until(admin, {{"command", "fence"}, {"host", other}}, is_done);
  }
  const json reply = poll_until(admin, {{"command", "fence"}, {"host", id}}, is_done);
  call.report(reply, fmt::format("Host {} is fenced: no write of it can land.", printable(id)));
  return Exit::kOk;
}

/// `regions` gives a number of pages for each name.
std::string list_pages(const json& regions) {
  TextRow parts;
  for (const auto& [region, pages] : regions.items()) {
    parts.push_back(
        fmt::format("{} pages ({}) of {}", printable(pages), format_pages(pages), printable(region)));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string describe_losses(const std::string& server, const json& losses) {
  std::string text = losses.at("lost").empty() ? fmt::format("Giving up on {} loses no page now.", server)
                                               : fmt::format("Giving up on {} loses {} for good.", server,
                                                             list_pages(losses.at("lost")));
  if (!losses.at("waiting").empty()) {
    text += fmt::format(" It leaves {} to depend on other servers that are down.",
                        list_pages(losses.at("waiting")));
  }
  return text;
}

Exit declare_dead(const Invocation& call, const std::string& server, const Consent& consent) {
  AdminClient admin(call.config());
  json request = {{"command", "declare_dead"}, {"server", server}, {"dry_run", true}};
  if (consent.must_ask()) Consent::ask(describe_losses(server, admin.call(request)), "Declare it dead?");
  request.erase("dry_run");
  const json reply = admin.call(request);
  call.report(reply, fmt::format("The pool no longer waits for {}. 'pagepool status' names any lost regions.",
                                 server));
  return Exit::kOk;
}

}  // namespace

void declare_failures(const Command& program) {
  auto host = std::make_shared<HostChoice>();
  program.subcommand("fence", "Shut a host out for good, and return once no write of it can land")
      .option("HOST", host->either, "An id or a name from 'pagepool hosts'. Refused if it could be either")
      .option("--id", host->id, "The host's id")
      .option("--name", host->name, "The host's name, even if that is a number")
      .run([host](const Invocation& call) { return fence(call, *host); });

  auto server = std::make_shared<std::string>();
  auto consent = std::make_shared<Consent>();
  program.subcommand("declare-dead", "Say that a server which is down will never come back with its pages")
      .required("SERVER", *server, "The server's name")
      .flag("--yes", consent->given, Consent::kHelp)
      .footer("Pages that only this server could restore go from unavailable to lost. That cannot be undone.")
      .run([server, consent](const Invocation& call) { return declare_dead(call, *server, *consent); });
}

}  // namespace pagepool
