#include "directory/serving/region_times.h"

#include "directory/health/evidence.h"

namespace pagepool::directory {
namespace {

// How far behind the stored values may be, which is what a change of leader loses.
constexpr uint64_t kUseLagSeconds = 600;
constexpr uint64_t kClockLagSeconds = 60;
/// After a longer gap between two counts, the leader itself was stopped.
constexpr Duration kLongestStep = 2s;

}  // namespace

void RegionTimes::stamp_new(RegionRecord& record, std::string maker) const {
  record.maker = std::move(maker);
  record.made_unix_s = record.used_unix_s = date_s();
}

void RegionTimes::stamp_expiry(RegionRecord& record, uint64_t seconds) {
  count_time();
  term_.record(TimeLed{seconds_led()});
  record.expires_s = seconds == 0 ? 0 : seconds_led() + seconds;
}

void RegionTimes::set_expiry(RegionRecord record, uint64_t seconds) {
  stamp_expiry(record, seconds);
  term_.record(record);
}

bool RegionTimes::has_expired(const RegionRecord& record) const {
  return record.expires_s != 0 && seconds_led() > record.expires_s;
}

uint64_t RegionTimes::last_use(const RegionRecord& record) const {
  const auto used = used_.find(record.region.id);
  return used == used_.end() ? record.used_unix_s : date_s() - (term_.now() - used->second) / 1s;
}

RegionFacts RegionTimes::facts(const RegionRecord& record) const {
  const uint64_t left = std::max(record.expires_s, seconds_led() + 1) - seconds_led();
  return {record.maker,
          record.made_unix_s,
          last_use(record),
          record.expires_s == 0 ? 0 : left,
          record.sealed,
          record.restoring,
          term_.table.is_begun_again(record)};
}

void RegionTimes::count_time() {
  const Duration step = term_.now() - std::exchange(counted_to_, term_.now());
  // Nobody is missed once all are evicted, as in a pool that is stopped.
  const auto has_members = [](const auto& listed) { return !listed.second.members.empty(); };
  if (std::ranges::none_of(term_.table.servers(), has_members)) return;
  if (step <= kLongestStep && Reports{term_.table, term_.watch, term_.settings}.hears_half()) led_ += step;
}

std::vector<std::string> RegionTimes::run() {
  if (!trigger_.fires(term_.now(), 1s)) return {};
  count_time();
  const auto& regions = term_.table.regions();
  absl::erase_if(used_, [&](const auto& used) { return !regions.contains(used.first); });
  std::vector<std::string> expired;
  bool any_expires = false;
  for (const auto& [id, record] : regions) {
    if (!record.ready) continue;
    any_expires = any_expires || record.expires_s != 0;
    if (has_expired(record)) expired.push_back(record.region.name);
    if (last_use(record) < record.used_unix_s + kUseLagSeconds) continue;
    RegionRecord used = record;
    used.used_unix_s = last_use(record);
    term_.record(used);
  }
  if (any_expires && seconds_led() >= term_.table.time_led().seconds + kClockLagSeconds)
    term_.record(TimeLed{seconds_led()});
  return expired;
}

}  // namespace pagepool::directory
