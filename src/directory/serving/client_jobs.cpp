#include "directory/serving/client_jobs.h"

namespace pagepool::directory {
namespace {

constexpr size_t kMostStoredAtOnce = 256;

}  // namespace

bool ClientJobs::on_enrol(ClientRecord& record, const std::string& job) {
  if (record.has_told_job || record.levels.newest < kLevel4) return false;
  if (term_.format_level() < kLevel4) {
    unstored_[record.id] = job;
    return false;
  }
  unstored_.erase(record.id);
  record.job = job;
  record.has_told_job = true;
  return true;
}

void ClientJobs::run() {
  if (term_.format_level() < kLevel4) return;
  for (size_t count = 0; count < kMostStoredAtOnce && !unstored_.empty(); ++count) {
    auto told = unstored_.extract(unstored_.begin());
    ClientRecord record = index_.record(told.key());
    record.job = std::move(told.mapped());
    record.has_told_job = true;
    term_.record(record);
  }
}

const std::string* ClientJobs::job_of(const ClientRecord& client) const {
  if (client.has_told_job) return &client.job;
  // It may have told its job after a timeout, under a later id.
  for (const ClientId id : index_.ids_of_client(client.id)) {
    if (const ClientRecord& record = index_.record(id); record.has_told_job) return &record.job;
    if (const auto told = unstored_.find(id); told != unstored_.end()) return &told->second;
  }
  return nullptr;
}

bool ClientJobs::is_in(const ClientRecord& client, const std::string& job) const {
  const auto is_within = [&](const std::string& path) {
    return path.size() > job.size() && path.starts_with(job) && path[job.size()] == '/';
  };
  const std::string* own = job_of(client);
  return own == nullptr || own->empty() ? is_within(client.name) : *own == job || is_within(*own);
}

bool ClientJobs::are_apart(const ClientRecord& one, const ClientRecord& other) const {
  const std::string* ones = job_of(one);
  const std::string* others = job_of(other);
  return ones != nullptr && others != nullptr && !ones->empty() && !others->empty() && *ones != *others;
}

}  // namespace pagepool::directory
