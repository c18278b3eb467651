#include "directory/serving/latecomers.h"

#include "base/mix.h"
#include "protocol/name_scope.h"

namespace pagepool::directory {
namespace {

// Keys are stored, so their hash never changes.
enum class Subject : uint8_t { kJob = 1, kName, kAnyNameUnder };

uint64_t hash_on(uint64_t hash, std::string_view text) {
  for (const char each : text) hash = mix_bits(hash + static_cast<uint8_t>(each));
  return mix_bits(hash + text.size());
}

uint64_t bar_key(Subject subject, std::string_view job, std::string_view name = {}) {
  return hash_on(hash_on(mix_bits(raw(subject)), job), name);
}

/// The beginnings of `path` that end with a slash.
std::vector<std::string_view> folders_of(std::string_view path) {
  std::vector<std::string_view> folders;
  for (size_t end = path.find('/'); end != path.npos; end = path.find('/', end + 1))
    folders.push_back(path.substr(0, end + 1));
  return folders;
}

/// The names whose takeovers cover `name`, as takeover_covers() has it, but for a plain one itself.
std::vector<std::string_view> names_covering(std::string_view name) {
  return is_for_all_jobs(name) ? folders_of(name) : std::vector<std::string_view>();
}

bool has_attempt(const ClientRecord& client) { return client.attempt != 0 && !client.job.empty(); }

}  // namespace

void Latecomers::raise(const Bar& bar) {
  if (term_.format_level() >= kLevel7 && bar.height > term_.table.bars().height(bar.kind, bar.key))
    term_.record(bar);
}

void Latecomers::on_taken_over(const ClientRecord& taker) {
  if (!has_attempt(taker)) return;
  raise({Bar::Kind::kAttempt, bar_key(Subject::kName, taker.job, taker.name), taker.attempt});
  for (const std::string_view cover : names_covering(taker.name))
    raise({Bar::Kind::kAttempt, bar_key(Subject::kAnyNameUnder, taker.job, cover), taker.attempt});
}

bool Latecomers::is_superseded(const ClientRecord& taker) const {
  const auto is_later = [&](Subject subject, std::string_view name) {
    return term_.table.bars().height(Bar::Kind::kAttempt, bar_key(subject, taker.job, name)) > taker.attempt;
  };
  return has_attempt(taker) &&
         (is_later(Subject::kName, taker.name) || is_later(Subject::kAnyNameUnder, taker.name) ||
          std::ranges::any_of(names_covering(taker.name), std::bind_front(is_later, Subject::kName)));
}

void Latecomers::on_fenced(ClientId client) { raise({Bar::Kind::kClient, raw(client), 1}); }

void Latecomers::on_job_fenced(const std::string& job, ClientId newest) {
  raise({Bar::Kind::kJob, bar_key(Subject::kJob, job + '/'), raw(newest)});
}

bool Latecomers::has_fenced_origin(const Enrol& enrol) const {
  if (enrol.origin == ClientId{}) return false;
  const Bars& bars = term_.table.bars();
  const std::string path = enrol.job + '/';
  const auto has_caught_it = [&](std::string_view job) {
    return bars.height(Bar::Kind::kJob, bar_key(Subject::kJob, job)) >= raw(enrol.origin);
  };
  return bars.height(Bar::Kind::kClient, raw(enrol.origin)) != 0 ||
         std::ranges::any_of(folders_of(path), has_caught_it);
}

}  // namespace pagepool::directory
