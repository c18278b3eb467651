// Who uses the pool, and where they wait.
#include "directory/admin/admin.h"

namespace pagepool::directory {
namespace {

constexpr size_t kMostRows = 20;
constexpr size_t kMostHotPages = 10;
/// A job that waits for less of its time is not held up by the pool.
constexpr double kLeastWaiting = 0.25;
/// A smaller one may be chance.
constexpr double kLeastSlowdown = 2;

struct Row {
  std::string name;
  double rate = 0;
  const WaitCounts* waits = nullptr;
  double load = rate;
  bool is_held_up = false;
  Json fields = Json::object();  ///< Those that only its kind has.
};

double seconds_between(Instant start, Instant end) { return std::max(seconds(end - start), 1.0); }

template <typename Rows, typename Key>
const WaitCounts* waits_in(const Rows& rows, Key key) {
  const auto found = rows.find(key);
  return found != rows.end() ? &found->second : nullptr;
}

uint64_t p99_of(const Row& row) { return row.waits != nullptr ? row.waits->percentile_us(100) : 0; }

double total_us_of(const std::vector<Row>& rows) {
  double all_us = 0;
  for (const Row& row : rows) all_us += row.waits != nullptr ? row.waits->total_us() : 0;
  return all_us;
}

/// Of too many, it keeps the busiest half and the slowest half: those that hurt, and those that are hurt.
Json list_of(std::vector<Row> rows, size_t most, double all_us) {
  std::ranges::stable_sort(rows, std::greater{}, &Row::load);
  if (rows.size() > most) {
    std::ranges::partial_sort(std::span(rows).subspan(most / 2), std::span(rows).subspan(most).begin(),
                              std::greater{},
                              [](const Row& row) { return std::pair(row.is_held_up, p99_of(row)); });
    rows.resize(most);
    std::ranges::stable_sort(rows, std::greater{}, &Row::load);
  }
  Json list = Json::array();
  for (const Row& row : rows) {
    Json waits;
    if (row.waits != nullptr && row.waits->accesses() > 0) {
      waits = {{"p50_us", row.waits->percentile_us(2)},
               {"p99_us", p99_of(row)},
               {"worst_us", row.waits->percentile_us(UINT64_MAX)},
               {"share", row.waits->total_us() / all_us}};
    }
    list.push_back(
        {{"name", row.name}, {"accesses_per_s", std::llround(row.rate)}, {"waits", std::move(waits)}});
    list.back().update(row.fields);
  }
  return list;
}

Json describe_usage(const JobTraffic& job, double span, double load_share) {
  const bool is_told = job.usage != ClientUsage{};
  const auto rate = [&](uint64_t count) {
    return is_told ? Json(std::llround(static_cast<double>(count) / span)) : Json();
  };
  const std::optional<double> slowdown = job.slowdown();
  return {{"reads_per_s", rate(job.usage.reads)},
          {"writes_per_s", rate(job.usage.writes)},
          {"read_bytes_per_s", rate(job.usage.read_bytes)},
          {"written_bytes_per_s", rate(job.usage.written_bytes)},
          {"load_share", load_share},
          {"own_waiting_share", is_told ? Json(job.waiting()) : Json()},
          {"slowdown", slowdown ? Json(*slowdown) : Json()}};
}

/// First the share of its time that it has lost since it was faster. A job that began on a busy pool has none
/// to show, and goes by how much it waits for how little it asks.
std::pair<double, double> harm_to(const JobTraffic& job, double load_share) {
  if (job.waiting() < kLeastWaiting) return {};
  const double slowdown = job.slowdown().value_or(1);
  return {slowdown >= kLeastSlowdown ? job.waiting() * (1 - 1 / slowdown) : 0,
          job.waiting() * (1 - load_share)};
}

/// With `asker`, it lists only that job and the heaviest.
Json describe_jobs(const Traffic::Window& window, Instant now, const std::optional<std::string>& asker) {
  std::vector<Row> rows;
  double all_load = 0;
  for (const auto& [name, job] : window.jobs) {
    const double span = seconds_between(job.since, now);
    rows.push_back({name, static_cast<double>(job.waits.accesses()) / span, &job.waits, job.load() / span});
    all_load += rows.back().load;
  }
  const double all_us = total_us_of(rows);
  const auto share_of = [&](const Row& row) { return all_load > 0 ? row.load / all_load : 0; };
  const Json heaviest = all_load > 0 ? Json(std::ranges::max_element(rows, {}, &Row::load)->name) : Json();
  if (asker) std::erase_if(rows, [&](const Row& row) { return row.name != *asker && heaviest != row.name; });

  Row* held_up = nullptr;
  std::pair<double, double> most_harm;
  for (Row& row : rows) {
    const JobTraffic& job = window.jobs.at(row.name);
    const auto harm = harm_to(job, share_of(row));
    if (heaviest != row.name && harm > most_harm) std::tie(held_up, most_harm) = std::pair(&row, harm);
    row.fields = describe_usage(job, seconds_between(job.since, now), share_of(row));
  }
  if (held_up != nullptr) held_up->is_held_up = true;
  Json reply{{"seconds", std::llround(seconds_between(window.start, now))},
             {"heaviest_job", heaviest},
             {"held_up_job", held_up != nullptr ? Json(held_up->name) : Json()}};
  reply["jobs"] = list_of(std::move(rows), kMostRows, all_us);
  return reply;
}

}  // namespace

bool Admin::is_open_to_clients(const std::string& text) try {
  const Fields fields(text);
  return fields.text("command") == "top" && fields.has("job");
} catch (const Rejection&) {
  return false;
}

Json Admin::top(const Fields& fields) const {
  fields.allow({"job"});
  Json reply = fields.has("job") ? describe_jobs(traffic_.recent(), term_.now(), fields.text("job")) : top();
  reply["free_bytes"] = free_bytes();
  return reply;
}

Json Admin::top() const {
  const Table& table = term_.table;
  const Traffic::Window window = traffic_.recent();
  std::vector<Row> servers;
  absl::btree_map<uint32_t, double> region_rates;
  for (const auto& [region, waits] : window.regions) region_rates[region] = 0;
  for (const auto& [id, server] : table.servers()) {
    servers.push_back({server.name(), planner_.loads.rate(server), waits_in(window.servers, id)});
    for (const ShardEntry* shard : server.members) {
      for (const auto& [key, rate] : planner_.loads.of(shard->id()).extents)
        region_rates[region_of(key)] += rate;
    }
  }
  std::vector<Row> regions;
  for (const auto& [id, rate] : region_rates) {
    if (table.regions().contains(id))
      regions.push_back({table.regions().at(id).region.name, rate, waits_in(window.regions, id)});
  }
  Json reply = describe_jobs(window, term_.now(), std::nullopt);
  reply["servers"] = list_of(servers, SIZE_MAX, total_us_of(servers));
  reply["regions"] = list_of(regions, kMostRows, total_us_of(regions));
  reply["hot_pages"] = hot_pages();
  return reply;
}

Json Admin::hot_pages() const {
  const Table& table = term_.table;
  absl::btree_map<PageKey, double> rates;
  for (const auto& [id, shard] : table.shards()) {
    for (const auto& [key, rate] : planner_.loads.of(id).hot_pages) {
      if (table.runs().find(key) != nullptr) rates[key] += rate;
    }
  }
  std::vector<std::pair<PageKey, double>> hottest(std::min(rates.size(), kMostHotPages));
  std::partial_sort_copy(rates.begin(), rates.end(), hottest.begin(), hottest.end(),
                         [](const auto& one, const auto& other) { return one.second > other.second; });
  Json list = Json::array();
  for (const auto& [key, rate] : hottest) {
    list.push_back({{"region", table.regions().at(region_of(key)).region.name},
                    {"page", page_of(key)},
                    {"server", name_of(table.runs().find(key)->value.primary)},
                    {"accesses_per_s", std::llround(rate)}});
  }
  return list;
}

}  // namespace pagepool::directory
