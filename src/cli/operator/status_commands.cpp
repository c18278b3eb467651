// status, locate and hosts, which change nothing.
#include <fmt/core.h>

#include "cli/admin_client.h"
#include "cli/commands.h"
#include "cli/directory_check.h"
#include "cli/operator/text.h"
#include "cli/operator/waiting.h"
#include "pagepool/pagepool.hpp"

namespace pagepool {
namespace {

using nlohmann::json;

constexpr const char* kNoSpareDirectory =
    "NO SPARE DIRECTORY: one more loss would stop failovers. Start the directories and etcd members that "
    "are down.\n";

std::string describe_format(const json& format) {
  std::string text = fmt::format("Format level {}.", printable(format.at("level")));
  if (format.at("level") < kLevels.oldest)
    return fmt::format("{} Before any process gets this release, {}.", text,
                       upgrade_in_between(format.at("level")));
  if (format.at("level") == format.at("newest")) return text;
  return fmt::format("{} 'pagepool upgrade' raises it to {}, once every process has that level.", text,
                     printable(format.at("newest")));
}

/// A check trusts only what was found after it began.
json survey_directories(AdminClient& admin, const Config& config, bool check) {
  const Instant began = clock_now();
  std::ignore = admin.call({{"command", "keys"}});  // It finds the leader.
  const bool is_file_other = probe_directory(config, admin.leader()).has_other_keys;
  const auto is_well = [](const json& found) { return !found.at("directories_at_risk"); };
  json survey = check ? fresh_survey(admin, began, is_well)
                      : admin.call({{"command", "directories"}}, 2 * AdminClient::kPatience);
  survey["directories_with_old_keys"] = directories_with_other_keys(survey);
  survey["file_has_other_keys"] = is_file_other;
  return survey;
}

/// Empty if all accept the same keys.
std::string describe_keys(const json& status) {
  json names = json::array();
  for (const char* kind : {"servers_with_old_keys", "directories_with_old_keys", "agents_with_old_keys"}) {
    for (const json& name : status.value(kind, json::array())) names.push_back(name);
  }
  if (status.value("file_has_other_keys", false)) names.push_back("this command's file");
  if (names.empty()) return {};
  return fmt::format(
      "KEYS DIFFER: between the leader, {}, and {}. Copy the current files out, reload the servers, and "
      "restart "
      "the directories and agents.\n",
      printable(status.at("leader")), names_in(names));
}

std::string describe_directories(const json& status) {
  if (!status.contains("directories")) return {};
  std::vector<TextRow> rows{{"DIRECTORY", "ADDRESS", "STATE", "ETCD MEMBER"}};
  for (const json& directory : status.at("directories")) {
    const char* role = directory.at("name") == status.at("leader") ? "leader" : "standby";
    const char* absence = directory.at("address").is_null() ? "not in the leader's file" : "down";
    rows.push_back({printable(directory.at("name")), printable(directory.at("address")),
                    directory.at("runs") ? role : absence,
                    directory.at("etcd_in_quorum") ? "in quorum" : "down"});
  }
  return "\n\n" + format_table(rows);
}

Exit status(const Invocation& call, bool check) {
  const Config config = call.config();
  AdminClient admin(config);
  // A survey waits for machines that are down, which a script that polls should not have to.
  const json survey = check || !call.json ? survey_directories(admin, config, check) : json::object();
  json reply = check ? confirmed_status(admin) : admin.status();
  reply.update(survey);
  const bool at_risk = reply.value("directories_at_risk", false);
  const std::string keys = describe_keys(reply);
  call.report(reply,
              fmt::format("{}{}{}\n{}{}", at_risk ? kNoSpareDirectory : "", keys, describe_status(reply),
                          describe_format(reply.at("format")), describe_directories(reply)));
  const bool is_well = !at_risk && reply.at("every_page_has_two_copies") &&
                       reply.value("sick_servers", json()).empty() &&
                       reply.value("missing_servers", json()).empty() &&
                       reply.value("pages_in_one_zone_unasked", uint64_t{0}) == 0 &&
                       reply.value("servers_with_deleted_memory", json()).empty() &&
                       reply.value("servers_with_foreign_files", json()).empty() &&
                       reply.value("servers_without_zones", json()).empty() &&
                       reply.value("servers_short_of_memory", json()).empty() && keys.empty();
  return check && !is_well ? Exit::kFailed : Exit::kOk;
}

struct PageName {
  std::string region;
  uint64_t page = 0;
};

Exit locate(const Invocation& call, const PageName& name) {
  const json reply =
      AdminClient(call.config()).call({{"command", "locate"}, {"region", name.region}, {"page", name.page}});
  std::vector<TextRow> rows;
  for (const char* field : {"primary", "backup", "epoch", "condition"})
    rows.push_back({field, printable(reply.at(field))});
  if (!reply.at("target").is_null()) rows.push_back({"moving to", printable(reply.at("target"))});
  if (!reply.at("incoming").is_null()) rows.push_back({"new backup", printable(reply.at("incoming"))});
  call.report(reply, format_table(rows));
  return Exit::kOk;
}

/// The directory gives a part at a time. A client that comes back meanwhile is in two, and the later one
/// counts.
json list_clients(AdminClient& admin) {
  std::map<uint64_t, std::pair<const char*, json>> by_id;
  json part = admin.call({{"command", "hosts"}});
  for (;; part = admin.call({{"command", "hosts"}, {"from", part.at("next")}})) {
    for (const char* list : {"hosts", "timed_out"}) {
      for (const json& client : std::exchange(part.at(list), json::array()))
        by_id[client.at("id")] = {list, client};
    }
    if (!part.contains("next")) break;
  }
  for (auto& [id, listed] : by_id) part.at(listed.first).push_back(std::move(listed.second));
  return part;
}

Exit clients(const Invocation& call, bool all) {
  AdminClient admin(call.config());
  const json reply = list_clients(admin);
  const auto job_of = [](const json& client) {
    const json job = client.value("job", json());
    return job.is_null() ? "?" : printable(job);
  };
  std::vector<TextRow> rows{{"ID", "NAME", "LEASE", "LAST HEARD", "AGENT", "JOB"}};
  for (const json& client : reply.at("hosts")) {
    rows.push_back({printable(client.at("id")), printable(client.at("name")), printable(client.at("state")),
                    fmt::format("{:.1f} s ago", client.at("silent_ms").get<double>() / 1000),
                    client.contains("agent") ? printable(client.at("agent")) : "", job_of(client)});
  }
  for (const json& client : all ? reply.value("timed_out", json::array()) : json::array())
    rows.push_back(
        {printable(client.at("id")), printable(client.at("name")), "timed out", "", "", job_of(client)});
  call.report(reply, format_table(rows));
  return Exit::kOk;
}

}  // namespace

void declare_status(const Command& program) {
  auto check = std::make_shared<bool>(false);
  program.subcommand("status", "Show whether every page has two copies, the servers, and what is moving")
      .flag("--check", *check,
            "Ask every server afresh, and exit with 1 unless every page has two copies, no server is "
            "sick, missing or without its memory's files, all have the same keys, and the directories can "
            "bear a loss")
      .run([check](const Invocation& call) { return status(call, *check); });

  auto page = std::make_shared<PageName>();
  program.subcommand("locate", "Show where a page's copies are")
      .required("NAME", page->region, "The region")
      .required("PAGE", page->page, "The page's number")
      .run([page](const Invocation& call) { return locate(call, *page); });

  auto all = std::make_shared<bool>(false);
  program.subcommand("hosts", "List the clients and the state of their leases")
      .flag("--all", *all, "Also list those that have timed out and may come back")
      .run([all](const Invocation& call) { return clients(call, *all); });
}

}  // namespace pagepool
