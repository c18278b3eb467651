// The commands that list hosts and shut them out.
#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <charconv>

#include "directory/admin/admin.h"

namespace pagepool::directory {
namespace {

bool is_numeral(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, absl::ascii_isdigit);
}

bool was_issued(const Table& table, uint64_t id) { return id > 0 && id <= raw(table.totals().newest_host); }

/// The clients that have timed out and not come back, by their ids.
std::map<HostId, const HostRecord*> absent_clients(const Table& table) {
  std::map<HostId, const HostRecord*> absent;
  for (const auto& [id, host] : table.timed_out()) absent[client_id(host)] = &host;
  for (const auto& [id, host] : table.hosts()) absent.erase(client_id(host));
  return absent;
}

/// The live host with this name, if any, and then every other that could come back with it.
std::vector<HostId> hosts_named(const Table& table, const std::string& name) {
  std::vector<HostId> named;
  for (const auto& [id, host] : table.hosts()) {
    if (host.name == name && !name.empty()) named.push_back(client_id(host));
  }
  if (named.size() > 1)
    throw Rejection("refused", fmt::format("{} hosts are named {}: give an id", named.size(), name));
  for (const auto& [id, host] : absent_clients(table)) {
    if (host->name == name && !name.empty()) named.push_back(id);
  }
  if (named.empty()) throw Rejection("not_found", fmt::format("there is no host {}", name));
  return named;
}

/// `word` is an id or a name.
std::vector<HostId> hosts_called(const Table& table, const std::string& word) {
  uint64_t id = 0;
  if (is_numeral(word)) std::from_chars(word.data(), word.data() + word.size(), id);
  if (!was_issued(table, id)) return hosts_named(table, word);
  // Any number among the names is enough for doubt: the host that had this one may have just left.
  const auto is_numbered = [](const auto& listed) { return is_numeral(listed.second.name); };
  const auto has_this_name = [&](const auto& listed) { return listed.second.name == word; };
  if (std::ranges::none_of(table.hosts(), is_numbered) &&
      std::ranges::none_of(table.timed_out(), has_this_name))
    return {HostId{id}};
  const auto listed = table.hosts().find(HostId{id});
  if (listed != table.hosts().end() && listed->second.name == word) return hosts_named(table, word);
  throw Rejection("refused",
                  fmt::format("{0} may be an id or a name, because some hosts have numbers for names: "
                              "say which with --id {0} or --name {0}",
                              word));
}

std::vector<HostId> find_hosts(const Table& table, const Fields& fields) {
  if (fields.has("name") && fields.has("host"))
    throw Rejection("invalid", R"(give "host" or "name", not both)");
  if (fields.has("name")) return hosts_named(table, fields.text("name"));
  if (!fields.has_number("host")) return hosts_called(table, fields.text("host"));
  const uint64_t id = fields.number("host");
  if (!was_issued(table, id)) throw Rejection("not_found", fmt::format("there is no host with id {}", id));
  return {HostId{id}};
}

}  // namespace

Json Admin::hosts(const Fields& fields) const {
  fields.allow({});
  Json hosts = Json::array();
  for (const auto& [id, host] : term_.table.hosts()) {
    const HostDesk::Attendance& attendance = hosts_.attendance(id);
    const Duration silence = term_.now() - attendance.heard;
    const char* const state = attendance.expired ? "expired" : "live";
    hosts.push_back(
        {{"id", raw(client_id(host))},
         {"name", host.name},
         {"state", attendance.link == kNoLink || silence > term_.settings.host_lease ? "silent" : state},
         {"silent_ms", silence / 1ms}});
    if (host.agent == HostId{}) continue;
    const auto agent = term_.table.hosts().find(host.agent);
    hosts.back()["agent"] = raw(agent != term_.table.hosts().end() ? client_id(agent->second) : host.agent);
  }
  Json timed_out = Json::array();
  for (const auto& [id, host] : absent_clients(term_.table))
    timed_out.push_back({{"id", raw(id)}, {"name", host->name}});
  return {{"hosts", std::move(hosts)}, {"timed_out", std::move(timed_out)}};
}

Json Admin::fence(const Fields& fields) {
  fields.allow({"host", "name", "dry_run"});
  const std::vector<HostId> found = find_hosts(term_.table, fields);
  Json namesakes = Json::array();
  for (const HostId other : std::span(found).subspan(1)) namesakes.push_back(raw(other));
  const bool acts = !fields.flag_or("dry_run", false);
  if (acts) std::for_each(found.begin() + 1, found.end(), [&](HostId other) { hosts_.retire(other); });
  return {{"host", raw(found.front())},
          {"namesakes", std::move(namesakes)},
          {"done", acts && hosts_.fence(found.front())}};
}

}  // namespace pagepool::directory
