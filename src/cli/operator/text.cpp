#include "cli/operator/text.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "protocol/names.h"
#include "runtime/units.h"

namespace pagepool {
namespace {

using nlohmann::json;

uint64_t count(const json& object, const char* field) { return object.at(field).get<uint64_t>(); }

std::string limit_of(const json& work) {
  return count(work, "rate") == 0 ? "" : ", limited to " + format_rate(work.at("rate"));
}

std::string pace_of(const json& drain) {
  if (drain.value("seconds_left", json()).is_null()) return "";
  const uint64_t seconds = count(drain, "seconds_left");
  return fmt::format("{}, {}:{:02} to go, ", format_rate(drain.at("bytes_per_s")), seconds / 60,
                     seconds % 60);
}

bool is_silent(const json& server) {
  return !server.at("in_touch").get<bool>() && server.at("state") != "down";
}

TextRow sickness_lines(const json& servers) {
  TextRow lines;
  for (const json& server : servers) {
    if (const json sickness = server.value("sickness", json()); !sickness.is_null()) {
      lines.push_back(
          fmt::format("SICK: {}, because {}. It is trusted again once it has been well for {} s more.",
                      printable(server.at("name")), printable(sickness.at("explanation")),
                      count(sickness, "probation_left_s")));
    } else if (server.value("throttled", false)) {
      lines.push_back(
          fmt::format("THROTTLED: {} has lately been short of CPU time, so it serves only as a backup.",
                      printable(server.at("name"))));
    }
  }
  return lines;
}

TextRow stop_lines(const json& stop) {
  TextRow lines{
      stop.contains("parking")
          ? "STOPPING: keep the power on. Run 'pagepool declare-dead' for a server that is gone for good."
          : "STOPPED: the pool goes on when all servers have been off together and have started again, or "
            "after "
            "'pagepool stop --cancel'."};
  for (const auto& [step, text] :
       {std::pair("parking", "Still parking"), std::pair("parked", "Parked"),
        std::pair("unparked", "Started again"), std::pair("emptied", "Started again WITHOUT their memory"),
        std::pair("damaged", "Their memory is DAMAGED"), std::pair("silent", "Not heard from since then")}) {
    if (stop.contains(step)) lines.push_back(fmt::format("{}: {}.", text, names_in(stop.at(step))));
  }
  return lines;
}

TextRow health_lines(const json& status) {
  TextRow lines = sickness_lines(status.at("servers"));
  const uint64_t in_one_zone = count(status, "pages_in_one_zone");
  if (status.at("every_page_has_two_copies") && in_one_zone == 0 && lines.empty())
    lines.emplace_back("OK: every page has two copies.");
  if (const json stopped = status.value("evictions_stopped", json()); !stopped.is_null())
    lines.push_back(fmt::format("EVICTIONS STOPPED: {}.", printable(stopped)));
  if (const json& unconfirmed = status.at("unconfirmed_servers"); !unconfirmed.empty()) {
    lines.push_back(
        fmt::format("UNCONFIRMED: the copies on {}, which cannot be heard.", names_in(unconfirmed)));
  }
  if (const json missing = status.value("missing_servers", json()); !missing.empty()) {
    lines.push_back(
        fmt::format("MISSING: {}. Start each, or run 'pagepool declare-dead' if it is gone for good.",
                    names_in(missing)));
  }
  if (const json bare = status.value("servers_with_deleted_memory", json()); !bare.empty()) {
    lines.push_back(
        fmt::format("MEMORY FILES DELETED: on {}, so pages would end with the process. Give each SIGTERM in "
                    "turn, and start it again.",
                    names_in(bare)));
  }
  if (const json keepers = status.value("servers_with_foreign_files", json()); !keepers.empty()) {
    lines.push_back(fmt::format(
        "PARKED PAGES OF ANOTHER HISTORY: on {}. If disks were mounted late, kill every process, "
        "remove the servers' memory, and start again. Otherwise remove the file that each log names.",
        names_in(keepers)));
  }
  if (const json guests = status.value("servers_without_zones", json()); !guests.empty()) {
    lines.push_back(fmt::format(
        "NO ZONE: {} may be virtual machines, and one host may have both copies of a page. Restart "
        "each in turn with --zone.",
        names_in(guests)));
  }
  if (const json small = status.value("servers_short_of_memory", json()); !small.empty()) {
    lines.push_back(
        fmt::format("SHORT OF MEMORY: regions have reserved more than there is on {}, so writes can fail. "
                    "Raise --memory, add a server or drop a region.",
                    names_in(small)));
  }
  if (const uint64_t lost = count(status, "pages_lost"); lost > 0) {
    lines.push_back(fmt::format("LOST: {} pages, in {}.", lost, names_in(status.at("lost_regions"))));
  }
  if (const uint64_t corrupt = status.value("pages_corrupt", uint64_t{0}); corrupt > 0) {
    lines.push_back(fmt::format("CORRUPT: at least {} pages have no sound copy, in {}.", corrupt,
                                names_in(status.at("corrupt_regions"))));
  }
  if (const uint64_t away = count(status, "pages_unavailable"); away > 0) {
    lines.push_back(
        fmt::format("UNAVAILABLE: {} pages, in {}.", away, names_in(status.at("unavailable_regions"))));
    if (const json awaited = status.value("awaited_servers", json()); !awaited.empty()) {
      lines.back() += fmt::format(
          " They wait for {}. Bring each back with its memory, or run 'pagepool declare-dead' if that is "
          "gone.",
          names_in(awaited));
    }
  }
  if (const json doubted = status.value("doubted_servers", json()); !doubted.empty()) {
    lines.push_back(
        fmt::format("DOUBTED: the memory of {} may be an old image, and some pages have no other copy to "
                    "compare it with. Run 'pagepool declare-current' for each whose machine has not gone "
                    "back to a snapshot.",
                    names_in(doubted)));
  }
  if (const uint64_t short_of = count(status, "pages_short_of_copies"); short_of > 0) {
    lines.push_back(
        fmt::format("AT RISK: {} pages ({}) lack a second copy.", short_of, format_pages(short_of)));
  }
  if (const json bound = status.value("zone_bound_servers", json()); !bound.empty()) {
    lines.push_back(
        fmt::format("WAITING FOR A SECOND ZONE: pages that had a copy on {} take no writes. Bring each back, "
                    "or add a server to its zone. To go on with both copies in one zone, run 'pagepool "
                    "declare-dead' for each, or 'pagepool settings --set allow_one_zone=true'.",
                    names_in(bound)));
  }
  if (in_one_zone > 0) {
    lines.push_back(
        fmt::format("WARNING: {} pages ({}) have both copies in one zone, and would be lost with it.",
                    in_one_zone, format_pages(in_one_zone)));
  }
  if (const uint64_t missing = count(status, "reserve_missing_bytes"); missing > 0) {
    lines.push_back(fmt::format(
        "WARNING: the reserve is in use. Repairing the loss of the largest server would take {} more.",
        format_size(missing)));
  }
  return lines;
}

std::string totals_of(const json& status) {
  const json free = status.value("stop", json()).is_null() ? status.value("free_bytes", json()) : json();
  return fmt::format("Leader {}. Regions: {} ({}). Clients: {}.{}", printable(status.at("leader")),
                     count(status, "regions"), format_pages(status.at("pages")), count(status, "hosts"),
                     free.is_null() ? "" : fmt::format(" Free: {}.", format_size(free)));
}

std::string server_table(const json& servers) {
  std::vector<TextRow> rows{
      {"SERVER", "STATE", "ZONE", "FULL", "RESERVED", "WRITTEN", "CAPACITY", "ACCESSES/S"}};
  for (const json& server : servers) {
    rows.push_back(
        {printable(server.at("name")), printable(server.at("state")) + (is_silent(server) ? " (silent)" : ""),
         printable(server.at("zone")), fmt::format("{:.1f}%", 100 * server.at("fullness").get<double>()),
         format_pages(server.at("copies")), format_pages(server.at("pages_held")),
         format_pages(server.at("capacity_pages")),
         fmt::format("{:.0f}", server.at("accesses_per_s").get<double>())});
  }
  return format_table(rows);
}

TextRow movement_lines(const json& status) {
  constexpr size_t kMovesShown = 8;
  TextRow lines;
  for (const json& server : status.at("servers")) {
    if (server.at("drain").is_null()) continue;
    lines.push_back(
        fmt::format("Drain of {}: {}.", printable(server.at("name")), describe_drain(server.at("drain"))));
  }
  if (const json restart = status.value("restart", json()); !restart.is_null())
    lines.push_back(describe_restart(restart));
  lines.push_back(describe_rebalance(status.at("rebalance")));
  const uint64_t in_flight = count(status, "moves_in_flight");
  lines.push_back(in_flight == 0 ? "Nothing is moving." : fmt::format("Moves in flight: {}", in_flight));
  const json& moves = status.at("moves");
  for (size_t i = 0; i < std::min(moves.size(), kMovesShown); ++i) {
    const json& move = moves[i];
    lines.push_back(fmt::format("  {} -> {}: {}, {} of {} from page {}", printable(move.at("from")),
                                printable(move.at("to")), printable(move.at("kind")),
                                format_pages(move.at("pages")), printable(move.at("region")),
                                count(move, "first_page")));
  }
  return lines;
}

}  // namespace

std::string format_table(const std::vector<TextRow>& rows) {
  std::vector<size_t> widths;
  for (const TextRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t i = 0; i + 1 < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size() + 2);
  }
  std::string text;
  for (const TextRow& row : rows) {
    if (!text.empty()) text += '\n';
    for (size_t i = 0; i < row.size(); ++i) text += fmt::format("{:<{}}", row[i], widths[i]);
  }
  return text;
}

std::string printable(const json& value) {
  if (value.is_null()) return "-";
  const std::string escaped = escape_c1_controls(value.dump());
  return value.is_string() ? escaped.substr(1, escaped.size() - 2) : escaped;
}

std::string names_in(const json& list) {
  TextRow names(list.size());
  std::ranges::transform(list, names.begin(), printable);
  return fmt::format("{}", fmt::join(names, ", "));
}

std::string format_pages(uint64_t pages) { return format_size(pages * kPageSize); }

std::string list_pages(const json& regions) {
  TextRow parts;
  for (const auto& [region, pages] : regions.items()) {
    parts.push_back(
        fmt::format("{} pages ({}) of {}", printable(pages), format_pages(pages), printable(region)));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string describe_losses(const std::string& servers, const json& losses) {
  std::string text = losses.at("lost").empty() ? fmt::format("Giving up on {} loses no page now.", servers)
                                               : fmt::format("Giving up on {} loses {} for good.", servers,
                                                             list_pages(losses.at("lost")));
  if (!losses.value("waiting", json::object()).empty()) {
    text += fmt::format(" It leaves {} to depend on other servers that are down, or whose memory is doubted.",
                        list_pages(losses.at("waiting")));
  }
  return text;
}

std::string format_time(std::chrono::system_clock::time_point time) {
  return fmt::format("{:%F %T}", fmt::localtime(std::chrono::system_clock::to_time_t(time)));
}

std::string format_rate(double rate) {
  if (rate >= 999.5e6) return fmt::format("{:.2f} GB/s", rate / 1e9);
  return rate >= 999.5e3 ? fmt::format("{:.3g} MB/s", rate / 1e6) : fmt::format("{:.3g} KB/s", rate / 1e3);
}

std::string describe_status(const json& status) {
  // No server reports then, so the table would show each as down and empty.
  if (const json stop = status.value("stop", json()); !stop.is_null())
    return fmt::format("{}\n{}", fmt::join(stop_lines(stop), "\n"), totals_of(status));
  const json& p99 = status.at("p99");
  const bool recent = !p99.empty() && p99.back().at("age_s") < 5;
  TextRow closing = movement_lines(status);
  if (status.contains("bare_metal")) closing.push_back(describe_bare_metal(status.at("bare_metal")));
  return fmt::format("{}\n{}{}\n\n{}\n\n{}", fmt::join(health_lines(status), "\n"), totals_of(status),
                     recent ? fmt::format(" p99: {} us.", count(p99.back(), "p99_us")) : "",
                     server_table(status.at("servers")), fmt::join(closing, "\n"));
}

std::string describe_bare_metal(bool declared) {
  if (declared) return "Bare metal is declared, so a read on bare metal takes one round trip.";
  return "Bare metal is not declared, so a read between machines takes an extra hop, through the backup.\n"
         "If no hypervisor runs them, 'pagepool settings --set bare_metal=true' saves that hop.";
}

std::string describe_drain(const json& drain) {
  if (drain.at("safe_to_switch_off")) return "done, safe to switch off";
  std::string text = fmt::format("{}{} of {} left", pace_of(drain), format_pages(drain.at("copies_left")),
                                 format_pages(drain.at("copies_total")));
  if (!drain.at("replacement").is_null()) text += ", to " + printable(drain.at("replacement"));
  text += limit_of(drain);
  if (const json limit = drain.value("limit", json()); !limit.is_null())
    text += fmt::format(", bound by {} at {}", printable(limit), printable(drain.at("limit_server")));
  if (drain.at("paused")) text += ", paused";
  if (!drain.at("blocked").is_null()) text += ", blocked: " + printable(drain.at("blocked"));
  return text;
}

std::string describe_restart(const json& restart) {
  const auto at = [&](const char* step) { return restart.value(step, json::array()); };
  size_t servers = at("queued").size() + at("restarted").size();
  std::string news;
  for (const auto& [step, text] :
       {std::pair("handing_over", "is handing over its primaries"), std::pair("away", "is starting again"),
        std::pair("returning", "is catching up and taking its primaries back"),
        std::pair("failed", "did not come back with its pages, so the restart FAILED")}) {
    servers += at(step).size();
    if (!at(step).empty()) news += fmt::format(" {} {}.", names_in(at(step)), text);
  }
  if (restart.contains("blocked")) news += fmt::format(" Blocked: {}.", printable(restart.at("blocked")));
  return fmt::format("Restarted {} of {} servers.{}", at("restarted").size(), servers, news);
}

std::string describe_rebalance(const json& rebalance) {
  const char* state = rebalance.at("active") ? "at work" : "on and idle";
  if (rebalance.at("paused")) state = "paused";
  if (!rebalance.at("enabled")) state = rebalance.at("active") ? "off, finishing one run" : "off";
  return fmt::format("Rebalancing is {}{}.", state, limit_of(rebalance));
}

}  // namespace pagepool
