#include "directory/serving/table_names.h"

#include <fmt/core.h>

namespace pagepool::directory {
namespace {

bool has_users(const RegionRecord& record) { return record.users.first != ClientId{}; }

bool bars(const DroppedRegion& dropped, const std::string& job) {
  if (job.empty()) return dropped.barred >= Barred::kThoseWithNoJob;
  return dropped.barred >=
         (std::ranges::count(dropped.jobs, job) > 0 ? Barred::kItsJobs : Barred::kEverybody);
}

TableNames::Refusal lost_table(const std::string& name, bool has_expired) {
  return {Status::no_region,
          fmt::format("{0} {1}, with all that tasks had stored in it. Restore it, or begin anew with "
                      "'pagepool region create {0} --size 4KiB', and run every task again. For other input, "
                      "give the table another name",
                      name, has_expired ? "has expired" : "was dropped")};
}

}  // namespace

std::string TableNames::job_of(ClientId client) const {
  const auto found = term_.table.clients().find(client);
  if (found == term_.table.clients().end()) return {};
  return found->second.job.substr(0, found->second.job.find('/'));  // Its steps share their regions.
}

std::optional<TableNames::Refusal> TableNames::refuses_to_make(const std::string& name,
                                                               ClientId caller) const {
  const std::string job = job_of(caller);
  const ExpiredRegion* expired = term_.table.expired_region(name);
  if (expired != nullptr && (expired->job.empty() || job.empty() || expired->job == job))
    return lost_table(name, true);
  for (const DroppedRegion& dropped : term_.table.dropped_regions().in_order()) {
    if (dropped.name == name && bars(dropped, job)) return lost_table(name, dropped.has_expired);
  }
  return refuses_another_table();
}

// A drop cannot be refused, so the records exceed kMostDrops by the tables that exist, at most.
std::optional<TableNames::Refusal> TableNames::refuses_another_table() const {
  if (term_.table.dropped_regions().in_order().size() < kMostDrops || next_to_forget() != nullptr) return {};
  return Refusal{Status::no_space,
                 fmt::format("{} tables were dropped in the last week, and the pool cannot remember more. It "
                             "takes a new table once the oldest of those drops is a week old",
                             kMostDrops)};
}

const DroppedRegion* TableNames::next_to_forget() const {
  const auto& records = term_.table.dropped_regions().in_order();
  if (records.size() < kMostDrops) return nullptr;
  const auto found = std::ranges::find_if(records, [now = date_s()](const DroppedRegion& dropped) {
    // A date far ahead came from a wrong clock, and must not keep the pool full until then.
    const auto [earlier, later] = std::minmax(now, dropped.unix_s);
    return dropped.barred == Barred::kNobody || std::chrono::seconds(later - earlier) >= kLeastMemory;
  });
  return found != records.end() ? &*found : nullptr;
}

void TableNames::stamp_new(RegionRecord& record, ClientId caller, bool is_table) const {
  record.job = job_of(caller);
  if (is_table) add_user(record, caller);
  if (record.checkpoint == 0 || !record.job.empty()) return;
  // An operator restores it for its job, which may go back again.
  const DroppedRegion* saved = term_.table.dropped_regions().last_named(record.region.name);
  if (saved != nullptr && !saved->jobs.empty()) record.job = saved->jobs.front();
}

void TableNames::add_user(RegionRecord& record, ClientId caller) const {
  const auto client = term_.table.clients().find(caller);
  if (client == term_.table.clients().end()) return;
  TableUsers& users = record.users;
  if (!has_users(record)) {
    users.first = client_id(client->second);
    // A table outgrows its first page as it is made. So this one was restored, or made at level 5.
    users.is_shared = record.region.pages > 1;
  }
  users.is_shared = users.is_shared || users.first != client_id(client->second);
  std::string job = job_of(caller);
  if (job.empty() || std::ranges::count(users.jobs, job) > 0) return;
  users.has_more_jobs = users.jobs.size() == kMostJobs;
  if (!users.has_more_jobs) users.jobs.push_back(std::move(job));
}

std::optional<TableNames::Refusal> TableNames::join(RegionRecord record, ClientId caller) {
  if (record.restoring) return {};
  if (auto refusal = has_users(record) ? std::nullopt : refuses_another_table()) return refusal;
  const TableUsers before = record.users;
  add_user(record, caller);
  if (record.users != before) term_.record(record);
  return {};
}

// One client's table holds only what a rerun would add again, unless it is taken from under its job, whose
// other tasks may be yet to come.
void TableNames::on_drop(const RegionRecord& record, ClientId caller) {
  const TableUsers& users = record.users;
  Barred barred = Barred::kNobody;
  if (users.is_shared) {
    barred = users.has_more_jobs ? Barred::kEverybody : Barred::kThoseWithNoJob;
  } else if (!users.jobs.empty() && users.jobs.front() != job_of(caller)) {
    barred = Barred::kItsJobs;
  }
  remember(record, barred, false);
}

// Work that is submitted again after an expiry has another job, which never joined.
void TableNames::on_expiry(const RegionRecord& record) {
  if (!has_users(record)) term_.record(ExpiredRegion{record.region.name});
  remember(record, has_users(record) ? Barred::kEverybody : Barred::kNobody, true);
}

// A region that bars nobody is remembered for the day that it is restored.
void TableNames::remember(const RegionRecord& record, Barred barred, bool has_expired) {
  if (record.restoring) return;
  std::vector<std::string> jobs = record.users.jobs;
  if (!record.job.empty() && std::ranges::count(jobs, record.job) == 0) jobs.push_back(record.job);
  if (barred == Barred::kNobody && (jobs.empty() || refuses_another_table())) return;
  const DroppedRegion* replaced = next_to_forget();
  term_.record(DroppedRegion{.id = record.region.id,
                             .name = record.region.name,
                             .jobs = std::move(jobs),
                             .barred = barred,
                             .has_expired = has_expired,
                             .unix_s = date_s(),
                             .newest_region = term_.table.totals().newest_region,
                             .replaces = replaced != nullptr ? replaced->id : 0});
}

}  // namespace pagepool::directory
