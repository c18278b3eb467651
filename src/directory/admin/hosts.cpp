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

HostId host_named(const Table& table, const std::string& name) {
  std::vector<HostId> named;
  for (const auto& [id, host] : table.hosts()) {
    if (host.name == name && !name.empty()) named.push_back(id);
  }
  if (named.empty()) throw Rejection("not_found", fmt::format("there is no host {}", name));
  if (named.size() > 1)
    throw Rejection("refused", fmt::format("{} hosts are named {}: give an id", named.size(), name));
  return named.front();
}

/// `word` is an id or a name.
HostId host_called(const Table& table, const std::string& word) {
  uint64_t id = 0;
  if (is_numeral(word)) std::from_chars(word.data(), word.data() + word.size(), id);
  if (!was_issued(table, id)) return host_named(table, word);
  // Any number among the names is enough for doubt: the host that had this one may have just left.
  const auto is_numbered = [](const auto& listed) { return is_numeral(listed.second.name); };
  if (std::ranges::none_of(table.hosts(), is_numbered)) return HostId{id};
  const auto listed = table.hosts().find(HostId{id});
  if (listed != table.hosts().end() && listed->second.name == word) return host_named(table, word);
  throw Rejection("refused",
                  fmt::format("{0} may be an id or a name, because some hosts have numbers for names: "
                              "say which with --id {0} or --name {0}",
                              word));
}

HostId find_host(const Table& table, const Fields& fields) {
  if (fields.has("name") && fields.has("host"))
    throw Rejection("invalid", R"(give "host" or "name", not both)");
  if (fields.has("name")) return host_named(table, fields.text("name"));
  if (!fields.has_number("host")) return host_called(table, fields.text("host"));
  const uint64_t id = fields.number("host");
  if (!was_issued(table, id)) throw Rejection("not_found", fmt::format("there is no host with id {}", id));
  return HostId{id};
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
        {{"id", raw(id)},
         {"name", host.name},
         {"state", attendance.link == kNoLink || silence > term_.settings.host_lease ? "silent" : state},
         {"silent_ms", silence / 1ms}});
    if (host.agent != HostId{}) hosts.back()["agent"] = raw(host.agent);
  }
  return {{"hosts", std::move(hosts)}};
}

Json Admin::fence(const Fields& fields) {
  fields.allow({"host", "name", "dry_run"});
  const HostId host = find_host(term_.table, fields);
  return {{"host", raw(host)}, {"done", !fields.flag_or("dry_run", false) && hosts_.fence(host)}};
}

}  // namespace pagepool::directory
