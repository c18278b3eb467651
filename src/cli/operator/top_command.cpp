// top: who uses the pool, and where they wait.
#include <fmt/core.h>

#include <thread>

#include "cli/commands.h"
#include "cli/operator/text.h"
#include "cli/operator/waiting.h"
#include "client/job_name.h"
#include "runtime/units.h"

namespace pagepool {
namespace {

using nlohmann::json;

constexpr size_t kMostServersShown = 12;

std::string format_wait(double microseconds) {
  if (microseconds >= 999'500) return fmt::format("{:.3g} s", microseconds / 1e6);
  return microseconds >= 999.5 ? fmt::format("{:.3g} ms", microseconds / 1e3)
                               : fmt::format("{:.0f} us", microseconds);
}

double share_of(const json& row) {
  return row.at("waits").is_null() ? 0 : row.at("waits").at("share").get<double>();
}

std::string format_share(double share) {
  return share > 0 && share < 0.005 ? "<1%" : fmt::format("{:.0f}%", 100 * share);
}

/// A job's share of all waiting goes by the depth of its batches, so it is left out.
void add_rows(std::vector<TextRow>& table, const char* heading, const std::vector<json>& rows,
              bool has_share) {
  if (!table.empty()) table.emplace_back();
  table.push_back({heading, "ACCESSES/S", "P50", "P99", "WORST"});
  if (has_share) table.back().emplace_back("OF ALL WAITING");
  for (const json& row : rows) {
    TextRow& cells =
        table.emplace_back(TextRow{printable(row.at("name")), printable(row.at("accesses_per_s"))});
    const json& waits = row.at("waits");
    if (waits.is_null()) continue;
    for (const char* field : {"p50_us", "p99_us", "worst_us"}) cells.push_back(format_wait(waits.at(field)));
    if (has_share) cells.push_back(format_share(share_of(row)));
  }
}

std::string usage_table(const json& jobs) {
  std::vector<TextRow> table{
      {"JOB", "READS/S", "WRITES/S", "READ", "WRITTEN", "OF ALL LOAD", "OWN TIME WAITING", "SLOWDOWN"}};
  for (const json& job : jobs) {
    const auto cell = [&](const char* field, const auto& format) {
      return job.at(field).is_null() ? "-" : format(job.at(field).get<double>());
    };
    table.push_back({printable(job.at("name")), printable(job.at("reads_per_s")),
                     printable(job.at("writes_per_s")), cell("read_bytes_per_s", format_rate),
                     cell("written_bytes_per_s", format_rate), cell("load_share", format_share),
                     cell("own_waiting_share", format_share),
                     cell("slowdown", [](double times) { return fmt::format("{:.1f}x", times); })});
  }
  return format_table(table);
}

std::string describe_heaviest(const json& job) {
  return fmt::format("Most load: {}, with {} of it.\n", printable(job.at("name")),
                     format_share(job.at("load_share")));
}

std::string describe_held_up(const json& job) {
  const json& slowdown = job.at("slowdown");
  return fmt::format(
      "Held up: {}, which waits for {} of its time{}.\n", printable(job.at("name")),
      format_share(job.at("own_waiting_share")),
      slowdown.is_null() || slowdown < 2
          ? ", and has not been much faster"
          : fmt::format(". Its accesses take {:.1f} times as long as at its best", slowdown.get<double>()));
}

/// The leader of an earlier release tells only of the waits.
std::string describe_jobs(const json& top) {
  std::string text = fmt::format("As clients measured it in the last {} s.", printable(top.at("seconds")));
  if (const json free = top.value("free_bytes", json()); !free.is_null())
    text += fmt::format(" Free: {}.", format_size(free));
  text += "\n";
  if (!top.contains("heaviest_job") || top.at("jobs").empty()) return text + "\n";
  for (const json& job : top.at("jobs")) {
    if (job.at("name") == top.at("heaviest_job")) text += describe_heaviest(job);
    if (job.at("name") == top.at("held_up_job")) text += describe_held_up(job);
  }
  return fmt::format("{}\n{}\n\n", text, usage_table(top.at("jobs")));
}

std::string describe_own_job(const json& top, const std::string& name) {
  const json& jobs = top.at("jobs");
  const bool is_listed = std::ranges::any_of(jobs, [&](const json& job) { return job.at("name") == name; });
  std::vector<TextRow> table;
  add_rows(table, "JOB", jobs, false);
  return (is_listed ? "" : fmt::format("No job named {} has used the pool lately.\n", printable(name))) +
         describe_jobs(top) + format_table(table);
}

std::string describe_top(const json& top) {
  std::vector<json> servers = top.at("servers");
  std::ranges::stable_sort(servers, std::greater{}, share_of);
  const size_t hidden = servers.size() - std::min(servers.size(), kMostServersShown);
  servers.resize(servers.size() - hidden);
  std::vector<TextRow> table;
  add_rows(table, "JOB", top.at("jobs"), false);
  add_rows(table, "SERVER", servers, true);
  if (hidden > 0) table.push_back({fmt::format("({} more)", hidden)});
  add_rows(table, "REGION", top.at("regions"), true);
  std::string text = describe_jobs(top) + format_table(table);
  std::vector<TextRow> pages{{"HOT PAGE", "ACCESSES/S", "REGION", "SERVER"}};
  for (const json& page : top.at("hot_pages")) {
    pages.push_back({printable(page.at("page")), printable(page.at("accesses_per_s")),
                     printable(page.at("region")), printable(page.at("server"))});
  }
  return pages.size() > 1 ? text + "\n\n" + format_table(pages) : text;
}

struct TopOptions {
  bool once = false;
  std::string job;
};

Exit top(const Invocation& call, const TopOptions& options) {
  const Config config = call.config();
  const bool is_operator = config.credentials.key(Role::kOperator).has_value();
  const std::string job = is_operator && options.job.empty() ? "" : job_name({.job = options.job});
  require(is_operator || !job.empty(),
          "the whole of top needs the operator's key. To see one job, give --job or set PAGEPOOL_JOB");
  AdminClient admin(config, {}, is_operator ? Role::kOperator : Role::kClient);
  json request{{"command", "top"}};
  if (!job.empty()) request["job"] = job;
  const bool redraws = !options.once && !call.json && isatty(STDOUT_FILENO) == 1;
  for (Duration patience = AdminClient::kPatience;; patience = kLongestOutage) {
    const json reply = admin.call(request, patience);
    const std::string text = job.empty() ? describe_top(reply) : describe_own_job(reply, job);
    call.report(reply, (redraws ? "\x1b[H\x1b[2J" : "") + text);
    if (!redraws) return Exit::kOk;
    std::this_thread::sleep_for(2s);
  }
}

}  // namespace

void declare_top(const Command& program) {
  auto options = std::make_shared<TopOptions>();
  program
      .subcommand("top",
                  "Show which job makes the load and which is held up, waits by server and region, and the "
                  "hottest pages")
      .option("--job", options->job,
              "Show only this job and the heaviest. The host key will do, and with only that the default is "
              "$PAGEPOOL_JOB")
      .flag("--once", options->once, "Print once even on a terminal, where it otherwise redraws until Ctrl-C")
      .run([options](const Invocation& call) { return top(call, *options); });
}

}  // namespace pagepool
