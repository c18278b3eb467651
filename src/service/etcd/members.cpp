#include "service/etcd/members.h"

#include <algorithm>

namespace pagepool {
namespace {

using nlohmann::json;

constexpr uint32_t kKeysComparedAtOnce = 128;
constexpr uint32_t kKeysListedAtOnce = 16 * kKeysComparedAtOnce;

uint64_t revision_in(const json& reply) { return std::stoull(reply.at("header").value("revision", "0")); }

bool have_same_keys(const json& left, const json& right) {
  const auto same = [](const json& one, const json& other) {
    return one.value("key", "") == other.value("key", "") &&
           one.value("value", "") == other.value("value", "");
  };
  return left.value("more", false) == right.value("more", false) &&
         std::ranges::equal(left.value("kvs", json::array()), right.value("kvs", json::array()), same);
}

}  // namespace

KeyRange all_pool_keys() { return {"pagepool/", "pagepool0"}; }

json request_of(const StoreRead& read) {
  return {
      {"key", to_base64(read.keys.first)}, {"range_end", to_base64(read.keys.end)}, {"limit", read.limit}};
}

// Here and below: etcd leaves out every field that is empty or false.
StoreAnswer answer_from(const json& range, StoreOutcome outcome) {
  StoreAnswer answer{.outcome = outcome, .more = range.value("more", false)};
  for (const json& entry : range.value("kvs", json::array())) {
    answer.found.push_back({from_base64(entry.at("key")), from_base64(entry.value("value", ""))});
  }
  return answer;
}

EtcdMembers::EtcdMembers(const EtcdCluster& cluster, Duration timeout) {
  const EtcdCertificate certificate(cluster.secret);
  for (const DirectoryEntry& member : cluster.members) {
    asking_order_.push_back(names_.size());
    names_.push_back(member.name);
    gateways_.emplace_back(member.etcd_client, certificate, timeout);
  }
}

std::optional<size_t> EtcdMembers::leader_known_to(size_t member) {
  const auto status = gateways_[member].post("/v3/maintenance/status", json::object());
  const auto list = status ? gateways_[member].post("/v3/cluster/member/list", json::object()) : std::nullopt;
  if (!list) return std::nullopt;
  for (const json& listed : list->at("members")) {
    if (listed.at("ID") != status->value("leader", "")) continue;
    const auto leader = std::ranges::find(names_, listed.value("name", ""));
    if (leader != names_.end()) return leader - names_.begin();
  }
  return std::nullopt;
}

Opinion EtcdMembers::opinion_of(size_t member, const StoreRead& read, const json& reply) {
  // Machines that are gone would otherwise cost a timeout each, at every read.
  if (names_.size() == 1 || (had_one_voter_ && is_only_voter(member))) return {.seconded = true};
  Opinion opinion;
  for (const size_t other : std::vector(asking_order_)) {
    if (other == member) continue;
    const auto verdict = agrees(other, member, read, reply);
    opinion.seconded = verdict.value_or(false);
    if (opinion.seconded) return opinion;
    if (verdict) opinion.differing = names_[other];
    ask_last(other);
  }
  opinion.seconded = opinion.differing.empty() && is_only_voter(member);
  return opinion;
}

// etcd walks the whole of a read's range, whatever its limit. So all reads but the first have a near end.
Opinion EtcdMembers::opinion_of(size_t member, KeyRange keys) {
  StoreRead read{keys, kKeysComparedAtOnce};
  std::deque<std::string> ends;
  for (bool has_begun = false;; has_begun = true) {
    const auto reply = gateways_[member].post("/v3/kv/range", request_of(read));
    Opinion opinion = reply ? opinion_of(member, read, *reply) : Opinion{};
    opinion.is_cut_short = has_begun && !opinion.seconded;
    if (!opinion.seconded) return opinion;
    const StoreAnswer answer = answer_from(*reply, StoreOutcome::kDone);
    const bool has_more = answer.more && !answer.found.empty();
    if (!has_more && read.keys.end == keys.end) return opinion;
    keys.first = has_more ? answer.found.back().key + '\0' : read.keys.end;
    std::erase_if(ends, [&](const std::string& end) { return end <= keys.first; });
    if (ends.empty()) ends = ends_of_stretches(member, keys);
    if (ends.empty()) return {.is_cut_short = true};
    read.keys = {keys.first, ends.front()};
  }
}

std::deque<std::string> EtcdMembers::ends_of_stretches(size_t member, const KeyRange& keys) {
  json request = request_of({keys, kKeysListedAtOnce + 1});
  request["keys_only"] = true;
  const auto reply = gateways_[member].post("/v3/kv/range", request);
  if (!reply) return {};
  const StoreAnswer listed = answer_from(*reply, StoreOutcome::kDone);
  std::deque<std::string> ends;
  for (size_t place = kKeysComparedAtOnce; place < listed.found.size(); place += kKeysComparedAtOnce) {
    // A key that has flipped is out of its place.
    const std::string& key = listed.found[place].key;
    if ((ends.empty() ? keys.first : ends.back()) < key && key < keys.end) ends.push_back(key);
  }
  if (!listed.more || ends.empty()) ends.push_back(keys.end);
  return ends;
}

void EtcdMembers::ask_last(size_t member) {
  std::erase(asking_order_, member);
  asking_order_.push_back(member);
}

// Commits go on meanwhile, so the other reads at the reply's revision. A member that has stopped applying
// commits agrees about all that came before, and shows only by a revision that is lower than one seen
// earlier.
std::optional<bool> EtcdMembers::agrees(size_t other, size_t member, const StoreRead& read,
                                        const json& reply) {
  const uint64_t first = revision_in(reply);
  json request = request_of(read);
  request["revision"] = std::to_string(first);
  const auto theirs = gateways_[other].post("/v3/kv/range", request);
  if (theirs && !have_same_keys(reply, *theirs)) return false;
  if (!theirs && gateways_[other].problem().find("revision") == std::string::npos) return std::nullopt;
  const auto second = theirs ? revision_in(*theirs) : revision_at(other);
  if (!second) return std::nullopt;
  const auto third = second > first ? revision_at(member) : second;
  if (!third) return std::nullopt;
  if (second < first || third < second) return false;
  // Otherwise the revision was compacted while this process stalled.
  return theirs ? std::optional(true) : std::nullopt;
}

std::optional<uint64_t> EtcdMembers::revision_at(size_t member) {
  const auto reply = gateways_[member].post("/v3/kv/range", {{"key", to_base64("quorum")}});
  return reply ? std::optional(revision_in(*reply)) : std::nullopt;
}

bool EtcdMembers::is_only_voter(size_t member) {
  const auto list = gateways_[member].post("/v3/cluster/member/list", json::object());
  const auto votes = [](const json& listed) { return !listed.value("isLearner", false); };
  had_one_voter_ = list && std::ranges::count_if(list->at("members"), votes) == 1;
  return had_one_voter_;
}

}  // namespace pagepool
