#include "service/monitoring/directory_pages.h"

#include <nlohmann/json.hpp>

#include "directory/log/format.h"
#include "service/dashboard/dashboard.h"
#include "service/monitoring/metrics.h"

namespace pagepool {
namespace {

using nlohmann::json;

double bytes_in(const json& pages) { return pages.get<double>() * kPageSize; }

void add_server(Metrics& metrics, const json& server) {
  const Metrics::Labels name{{"server", server.at("name")}};
  metrics.add("server_state", "1 for the state that the server is in.", 1,
              {name[0], {"state", server.at("state")}});
  metrics.add("server_reserved_bytes", "Copies assigned to the server.", bytes_in(server.at("copies")), name);
  metrics.add("server_written_bytes", "The memory that its written pages take.",
              bytes_in(server.at("pages_held")), name);
  if (const json& membership = server.at("membership"); !membership.is_null())
    metrics.add("server_membership", "Changes whenever the server joins the pool again.", membership, name);
  metrics.add("server_capacity_bytes", "The server's memory for pages.",
              bytes_in(server.at("capacity_pages")), name);
  const json& sickness = server.at("sickness");
  metrics.add("server_sick", "1 if the server is sick, with the reason.", !sickness.is_null(),
              {name[0], {"reason", sickness.is_null() ? json("none") : sickness.at("reason")}});
  metrics.add("server_throttled", "1 if the server has lately been short of CPU time.",
              server.at("throttled").get<bool>(), name);
  const json& drain = server.at("drain");
  if (drain.is_null()) return;
  metrics.add("drain_left_bytes", "Copies that the drain has yet to move.", bytes_in(drain.at("copies_left")),
              name);
  metrics.add("drain_paused", "1 if an operator has paused the drain.", drain.at("paused").get<bool>(), name);
  if (const json& seconds = drain.at("seconds_left"); !seconds.is_null())
    metrics.add("drain_left_seconds", "When the drain will end, at its recent speed.", seconds, name);
  if (const json& limit = drain.at("limit"); !limit.is_null()) {
    metrics.add("drain_limit", "1 for what keeps the drain from going faster.", 1,
                {name[0], {"limit", limit}});
  }
}

/// `label` is not "job", which Prometheus keeps for itself.
void add_traffic(Metrics& metrics, const json& rows, const std::string& kind, const char* label) {
  for (const json& row : rows) {
    const Metrics::Labels name{{label, row.at("name")}};
    metrics.add(kind + "_accesses_per_second", "Accesses lately.", row.at("accesses_per_s"), name);
    const json& waits = row.at("waits");
    if (waits.is_null()) continue;
    metrics.add(kind + "_p99_seconds", "The p99 that clients measured lately.",
                waits.at("p99_us").get<double>() / 1e6, name);
    metrics.add(kind + "_waiting_ratio", "Its share of all the time that clients waited lately.",
                waits.at("share"), name);
  }
}

void add_usage(Metrics& metrics, const json& job) {
  const Metrics::Labels name{{"name", job.at("name")}};
  metrics.add("job_load_ratio", "The job's share of the pool's load lately.", job.at("load_share"), name);
  if (job.at("reads_per_s").is_null()) return;
  metrics.add("job_reads_per_second", "The job's reads lately.", job.at("reads_per_s"), name);
  metrics.add("job_writes_per_second", "The job's writes lately.", job.at("writes_per_s"), name);
  metrics.add("job_read_bytes_per_second", "What the job has read lately.", job.at("read_bytes_per_s"), name);
  metrics.add("job_written_bytes_per_second", "What the job has written lately.",
              job.at("written_bytes_per_s"), name);
  metrics.add("job_own_waiting_ratio", "The share of its own time in which the job has waited lately.",
              job.at("own_waiting_share"), name);
  if (const json& slowdown = job.at("slowdown"); !slowdown.is_null())
    metrics.add("job_slowdown_ratio", "How many times as long as at its best the job's accesses take.",
                slowdown, name);
}

void add_top(Metrics& metrics, const json& top) {
  for (const json& job : top.at("jobs")) add_usage(metrics, job);
  add_traffic(metrics, top.at("jobs"), "job", "name");
  add_traffic(metrics, top.at("servers"), "server", "server");
  add_traffic(metrics, top.at("regions"), "region", "region");
  const json& pages = top.at("hot_pages");
  metrics.add("hottest_page_accesses_per_second", "Accesses lately to the page that has the most.",
              pages.empty() ? json(0) : pages.front().at("accesses_per_s"));
}

void add_pool(Metrics& metrics, const json& status) {
  const auto add = [&](const char* field, const char* help) { metrics.add(field, help, status.at(field)); };
  add("pages", "Pages in all regions.");
  if (!status.at("free_bytes").is_null())
    add("free_bytes", "The room for new regions, and for regions to grow.");
  add("pages_short_of_copies", "Pages without two whole copies.");
  add("pages_unavailable", "Pages that wait for a server to come back.");
  add("pages_lost", "Pages of which no copy is left.");
  add("pages_corrupt", "Pages of which no copy is sound, as far as servers have named them.");
  add("pages_in_one_zone", "Pages whose two copies are in the same zone.");
  add("reserve_missing_bytes", "Room that is lacking to repair the loss of the largest server.");
  metrics.add("servers_unconfirmed", "Servers that hold copies and cannot be heard.",
              status.at("unconfirmed_servers").size());
  metrics.add("servers_missing", "Servers that are out of service, and neither drained nor declared dead.",
              status.at("missing_servers").size());
  metrics.add("servers_sick", "Servers that run, but are not trusted with pages.",
              status.at("sick_servers").size());
  metrics.add("evictions_stopped", "1 while the directory leaves a fault to the operator.",
              !status.at("evictions_stopped").is_null());
  add("regions", "Regions.");
  add("hosts", "Clients that are not retired.");
  add("hosts_limit", "The most clients that the pool takes.");
  add("moves_in_flight", "Moves and repairs under way.");
  add("table_runs", "Entries in the page location table.");
  metrics.add("evictions_total", "Servers evicted.", status.at("evictions"));
  const json& p99 = status.at("p99");
  if (!p99.empty() && p99.back().at("age_s") < 5) {
    metrics.add("access_p99_seconds", "The p99 that clients measured in the last whole second.",
                p99.back().at("p99_us").get<double>() / 1e6);
  }
  add_top(metrics, status.at("top"));
  for (const json& server : status.at("servers")) add_server(metrics, server);
}

Metrics directory_metrics(const Endpoint& endpoint, const Directory& directory) {
  Metrics metrics;
  const DirectoryCounters counters = directory.counters();
  metrics.add("directory_leads", "1 if this directory is the leader.", directory.leads());
  metrics.add("directory_current", "1 if it leads, or keeps up with the log.",
              directory.is_current(clock_now()));
  metrics.add("directory_terms_total", "Times that it has become the leader.", counters.terms);
  metrics.add("directory_commits_total", "Commits to etcd.", counters.commits);
  metrics.add("directory_committed_bytes_total", "Bytes committed to etcd.", counters.committed_bytes);
  metrics.add("directory_snapshots_total", "Snapshots of the table written.", counters.snapshots);
  metrics.add("directory_messages_total", "Messages received while leading.", counters.messages);
  metrics.add_endpoint(endpoint);
  if (directory.leads()) add_pool(metrics, json::parse(directory.status()));
  return metrics;
}

void add_etcd(Metrics& metrics, const MemberHealth& etcd) {
  metrics.add("etcd_member_up",
              "1 if the etcd member beside this directory is in a quorum, and agrees with it.",
              etcd.is_seconded);
  if (!etcd.in_quorum) return;
  metrics.add("etcd_alarms", "Alarms that keep etcd from committing.", etcd.alarms.size());
  metrics.add("etcd_database_bytes", "The size of that member's database.", etcd.database_bytes);
}

HttpReply health_of(const MemberHealth& etcd) {
  if (!etcd.in_quorum) return {.status = 503, .body = "not in a quorum\n"};
  if (!etcd.differs_from.empty())
    return {.status = 503, .body = "its data differs from that of " + etcd.differs_from + "\n"};
  if (!etcd.alarms.empty()) return {.status = 503, .body = "alarm " + etcd.alarms.front() + "\n"};
  if (!etcd.wrong_voters.empty()) return {.status = 503, .body = etcd.wrong_voters + "\n"};
  if (!etcd.is_seconded)
    return {.status = 503, .body = "its comparison with another member did not finish\n"};
  return {.body = "in a quorum\n"};
}

HttpReply health_of(const Directory& directory) {
  if (!directory.is_current(clock_now()))
    return {.status = 503, .body = "out of touch with etcd, or nothing is being committed\n"};
  return {.body = directory.leads() ? "leader\n" : "standby\n"};
}

}  // namespace

HttpPages directory_pages(Loop& loop, const Endpoint& endpoint, const Directory& directory, PoolId pool,
                          const std::function<MemberHealth(KeyRange)>& etcd_health) {
  HttpPages pages = dashboard_pages([&] { return sample(loop, [&] { return directory.status(); }); });
  pages["/metrics"] = [&, etcd_health, head = StoreKeys(pool).head()] {
    Metrics metrics = sample(loop, [&] { return directory_metrics(endpoint, directory); });
    add_etcd(metrics, etcd_health({head, head + '\0'}));
    return metrics.page();
  };
  pages["/health/etcd"] = [etcd_health] { return health_of(etcd_health(all_pool_keys())); };
  pages["/health"] = [&] { return sample(loop, [&] { return health_of(directory); }); };
  return pages;
}

}  // namespace pagepool
