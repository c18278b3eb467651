#include "directory/serving/format_gate.h"

#include <fmt/format.h>

#include <ranges>

namespace pagepool::directory {
namespace {

constexpr size_t kMostNamed = 8;

/// Most clients that have timed out are dead, but one may belong to a job that is only suspended.
std::optional<std::string> why_timed_out_object(const Table& table, uint32_t level) {
  size_t count = 0;
  std::vector<std::string> names;
  for (const auto& [id, client] : table.timed_out() | std::views::reverse) {
    if (!client.levels.include(level) && ++count <= kMostNamed) names.push_back(client.name);
  }
  if (count == 0) return std::nullopt;
  return fmt::format(
      "{} clients that have timed out are too old for format level {}, and could never come back. The newest "
      "are {}. If none of those in 'pagepool hosts --all' is only suspended, give --abandon-timed-out",
      count, level, fmt::join(names, ", "));
}

}  // namespace

bool FormatGate::admits(LinkId link) {
  const Levels levels = term_.outbox.peer(link)->levels;
  const uint32_t level = term_.format_level();
  if (levels.include(level)) return true;
  term_.outbox.note("format_level_refused");
  term_.outbox.send(link, Refused{why_not_at(level, levels)});
  term_.outbox.close(link);
  return false;
}

std::optional<std::string> FormatGate::raise(uint64_t level, bool abandons_timed_out) {
  if (level <= term_.format_level()) return std::nullopt;
  if (level > term_.own_levels().newest) {
    return fmt::format("the leading directory has only {}", format_levels(term_.own_levels()));
  }
  if (const auto names = lacking(level); !names.empty()) {
    return fmt::format("too old for format level {}: {}", level, fmt::join(names, ", "));
  }
  if (auto why_not = why_timed_out_object(term_.table, level); why_not && !abandons_timed_out) return why_not;
  term_.raise_format_level(level);
  term_.add_event("upgraded", fmt::format("the pool is now at format level {}", level));
  return std::nullopt;
}

std::vector<std::string> FormatGate::lacking(uint32_t level) const {
  std::vector<std::string> names;
  const auto add = [&](std::string name) {
    if (names.size() < kMostNamed && std::ranges::find(names, name) == names.end())
      names.push_back(std::move(name));
  };
  // An evicted shard counts while it may return: a repair may need its copies, and a refused server exits.
  for (const auto& [id, shard] : term_.table.shards()) {
    if (!shard.record.dead && !shard.record.levels.include(level)) add("server " + shard.server->name());
  }
  term_.table.client_lookup().visit_older_than(level, [&](ClientId id) {
    add(fmt::format("host {} ({})", raw(id), term_.table.clients().at(id).name));
    return names.size() < kMostNamed;
  });
  return names;
}

}  // namespace pagepool::directory
