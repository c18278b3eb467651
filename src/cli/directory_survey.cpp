#include "cli/directory_survey.h"

#include <charconv>
#include <set>

#include "cli/directory_check.h"
#include "runtime/units.h"
#include "service/etcd/gateway.h"
#include "service/etcd/member_process.h"

namespace pagepool {
namespace {

using nlohmann::json;

constexpr Duration kSurveyHoldsFor = 1s;

/// etcd's members, as that at `address` lists them. Empty unless it is in a quorum.
json members_by(const Config& config, const Address& address) try {
  const EtcdCertificate certificate(EtcdCluster(config, {}).secret);
  EtcdGateway member(address, certificate, config.settings.link_timeout);
  if (!member.has_quorum()) return json::array();
  return member.post("/v3/cluster/member/list", json::object()).value().at("members");
} catch (const std::exception&) {
  return json::array();
}

json describe(const std::string& name, json address, DirectoryProbe directory, bool votes) {
  return {{"name", name},
          {"address", std::move(address)},
          {"runs", directory.runs},
          {"has_other_keys", directory.has_other_keys},
          {"etcd_in_quorum", votes}};
}

/// A member that has been added since the file was written still counts towards etcd's majority.
json describe_stranger(const Config& config, const json& member) {
  const std::string url = member.value("clientURLs", json::array({""})).at(0);
  const bool votes =
      !url.empty() && !members_by(config, parse_address(url.substr(url.rfind('/') + 1))).empty();
  return describe(member.at("name"), nullptr, {}, votes);
}

/// What etcd's members say of themselves among their addresses.
struct MemberFacts {
  void take(const std::string& name, const json& member) {
    uint32_t& level = levels[name];
    for (const std::string& url : member.value("clientURLs", std::vector<std::string>())) {
      if (url == kInMemoryUrl) in_memory.insert(name);
      if (url.starts_with(kLevelUrl)) std::from_chars(&url[kLevelUrl.size()], url.data() + url.size(), level);
    }
  }

  std::set<std::string> in_memory;
  std::map<std::string, uint32_t> levels;  ///< Zero for release 0.6.0, and while it rejoins.
};

json list_directories(const Config& config, const std::string& own_name, MemberFacts& facts) {
  std::vector<std::pair<std::future<DirectoryProbe>, std::future<json>>> answers;
  answers.reserve(config.directories.size());
  for (const DirectoryEntry& entry : config.directories) {
    const auto probe = [&] {
      return entry.name == own_name ? DirectoryProbe{.runs = true} : probe_directory(config, entry);
    };
    answers.emplace_back(std::async(std::launch::async, probe),
                         std::async(std::launch::async, members_by, config, entry.etcd_client));
  }
  json listed = json::array();
  std::map<std::string, json> strangers;
  for (auto& [directory, members] : answers) {
    const DirectoryEntry& entry = config.directories.at(listed.size());
    const json known = members.get();
    listed.push_back(describe(entry.name, format_address(entry.address), directory.get(), !known.empty()));
    for (const json& member : known) {
      // A founder has no name until it has started.
      const std::string name = member.value("name", "");
      if (!name.empty()) facts.take(name, member);
      if (!name.empty() && !member.value("isLearner", false) &&
          std::ranges::count(config.directories, name, &DirectoryEntry::name) == 0)
        strangers[name] = member;
    }
  }
  for (const auto& [name, member] : strangers) listed.push_back(describe_stranger(config, member));
  return listed;
}

}  // namespace

std::optional<std::string> DirectorySurvey::poll() {
  const std::shared_future<Result> result = current();
  return result.wait_for(0s) == std::future_status::ready ? std::optional(result.get().text()) : std::nullopt;
}

std::shared_future<DirectorySurvey::Result> DirectorySurvey::current() {
  const std::lock_guard lock(mutex_);
  if (!latest_.valid() || (latest_.wait_for(0s) == std::future_status::ready &&
                           clock_now() - latest_.get().ended > kSurveyHoldsFor)) {
    latest_ = std::async(std::launch::async, [this] { return survey(); });
  }
  return latest_;
}

DirectorySurvey::Result DirectorySurvey::survey() const {
  const Instant began = clock_now();
  MemberFacts facts;
  const json listed = list_directories(config_(), own_name_, facts);
  const auto count = [&](const char* field) -> size_t {
    return std::count_if(listed.begin(), listed.end(),
                         [&](const json& row) -> bool { return row.at(field); });
  };
  // A pool of one or two was built with no etcd member to spare, so it is at its best with all of them.
  const size_t all = listed.size();
  const bool at_risk =
      count("runs") < std::min<size_t>(2, all) || count("etcd_in_quorum") < std::min(all / 2 + 2, all);
  return {{{"directories", listed},
           {"directories_at_risk", at_risk},
           {"etcd_in_memory", facts.in_memory},
           {"etcd_levels", facts.levels}},
          began,
          clock_now()};
}

std::string DirectorySurvey::Result::text() const {
  json aged = reply;
  aged["survey_age_us"] = (clock_now() - began) / 1us;
  return aged.dump(-1, ' ', false, json::error_handler_t::replace);
}

}  // namespace pagepool
