#include "service/etcd/member_guard.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <atomic>
#include <future>
#include <mutex>

#include "directory/table/table.h"
#include "pagepool/pagepool.hpp"
#include "runtime/links/sockets.h"
#include "runtime/system.h"
#include "service/etcd/disk_check.h"
#include "service/etcd/member_process.h"
#include "service/etcd/members.h"
#include "service/etcd/peer_port.h"
#include "service/etcd/rejoin.h"
#include "service/etcd/spent_disk.h"
#include "service/etcd/start_rule.h"
#include "service/etcd/table_check.h"
#include "service/etcd/version.h"
#include "service/etcd/voters.h"
#include "service/http/http_server.h"

namespace pagepool {
namespace {

using State = MemberSighting::State;
using Action = StartStep::Action;

/// The same, unless something has been mounted at or above `folder`.
std::pair<dev_t, ino_t> identity_of(const std::filesystem::path& folder) {
  struct stat entry {};
  std::ignore = stat(folder.c_str(), &entry);
  return {entry.st_dev, entry.st_ino};
}

/// Holds the member's client port until etcd may have it, and tells other guards there what its disk holds.
class Guard {
 public:
  Guard(const EtcdCluster& cluster, const DirectoryEntry& own)
      : cluster_(cluster),
        own_(own),
        version_(supported_etcd_version()),
        folders_(own.etcd_data),
        certificate_(certificate_of(own, cluster.secret)),
        server_(own.etcd_client, {{kGuardPath, [this] { return describe(); }}},
                [this](SSL_CTX& context) { certificate_.require_on(context); }) {
    // Found out later, a port in use would already have cost the member its identity.
    std::ignore = listen_on(own.etcd_peer);
  }

  /// Returns the token to start etcd with, or nothing if another disk has taken the place of the one it saw.
  std::optional<std::string> wait_until_safe() {
    certificate_.write_to(folders_.tls);
    const auto disk = identity_of(own_.etcd_data);
    // Whether these reach their own Unix socket depends on the gRPC that they were built with.
    if (version_.series == 4 && version_.patch >= 28) try_etcd();
    for (;; std::this_thread::sleep_for(cluster_.patience / 10)) {
      std::vector<MemberSighting> seen = survey();
      if (identity_of(own_.etcd_data) != disk) return std::nullopt;
      check_stuck_members(seen);
      const StartStep step = next_start_step(seen, cluster_.place_of(own_));
      if (step.action != Action::kRejoin) say(step.reason + stray_vote(seen));
      if (step.action == Action::kCheckDisk) check_disk();
      if (step.action == Action::kOfferToFound) state_ = State::kFounding;
      if (step.action == Action::kFound && exists(folders_.voter / "member")) {
        give_up_disk(cluster_, folders_);
        if (cluster_.place_of(own_) == 0) draw_nonce();
      }
      if (step.action == Action::kFound || step.action == Action::kResume) break;
      if (step.action == Action::kResumeWithAll) {
        let_others_compare();
        break;
      }
      if (step.action == Action::kRejoin && join_quorum(seen, step.reason)) break;
    }
    if (identity_of(own_.etcd_data) != disk) return std::nullopt;
    const std::scoped_lock lock(mutex_);
    return cluster_.token + nonce_;
  }

  /// A refusal leaves no file, which might be root's.
  void prepare_to_start_alone() {
    if (own_log().end.empty())
      throw Error(Status::invalid, "there is no etcd log in " + folders_.voter.string());
    for (const MemberSighting& member : survey()) {
      if (member.state == State::kRunning || member.state == State::kServing) {
        throw Error(Status::invalid,
                    fmt::format("{} is running: stop it first, or leave out --alone", member.name));
      }
      // An earlier --alone on a stale disk leaves a newer log with an older table.
      const bool has_older_table = member.table != 0 && own_table().loads() && member.table < table_index_;
      if (member.log > own_log().end && !has_older_table &&
          (member.cluster == 0 || member.cluster == own_log().cluster)) {
        throw Error(Status::invalid, fmt::format("{} has a newer log: use --alone there", member.name));
      }
    }
    certificate_.write_to(folders_.tls);
  }

 private:
  /// Not read until the port has shown that etcd is not running here.
  StoredLog own_log() {
    const std::scoped_lock lock(mutex_);
    if (!log_) log_ = read_stored_log(folders_.voter);
    return *log_;
  }

  const TableCheck& own_table() {
    if (!table_) table_ = check_table_on_disk(folders_.voter, cluster_.pool);
    table_index_ = table_->loads() ? table_->table->position().index : 0;
    return *table_;
  }

  void say(const std::string& line) {
    if (std::exchange(said_, line) != line) cluster_.log(line);
  }

  void discard_disk(const TableCheck& successor, uint64_t cluster) {
    {
      const std::scoped_lock lock(mutex_);
      log_ = StoredLog{};
      state_ = State::kWaiting;
    }
    table_.reset();
    table_index_ = 0;
    give_up_disk(cluster_, folders_, successor, cluster);
  }

  /// The first member draws it, and the other founders take it from there. It gives each new cluster an id of
  /// its own. It is kept on the disk, so that they all use one even if this guard is restarted meanwhile.
  void draw_nonce() {
    const auto file = folders_.voter / "nonce";
    create_directories(folders_.voter);
    permissions(folders_.voter, std::filesystem::perms::owner_all);
    const std::scoped_lock lock(mutex_);
    if (!exists(file))
      write_text(file, nonce_.empty() ? fmt::format("-{:x}", random_value<uint64_t>()) : nonce_);
    nonce_ = read_text(file);
  }

  /// Once etcd runs, nobody can see its log. A guard of release 0.4.0 may go on waiting.
  void let_others_compare() {
    state_ = State::kStarting;
    const auto end = std::chrono::steady_clock::now() + 4 * cluster_.patience;
    while (std::ranges::count(survey(), State::kWaiting, &MemberSighting::state) > 0 &&
           std::chrono::steady_clock::now() < end)
      std::this_thread::sleep_for(cluster_.patience / 10);
  }

  void check_disk() {
    if (own_log().end.empty() && cluster_.place_of(own_) == 0) draw_nonce();
    state_ = !own_log().end.empty() && is_damaged() ? State::kDamaged : State::kWaiting;
  }

  bool is_damaged() {
    if (is_disk_damaged(cluster_, own_)) {
      cluster_.log("etcd cannot start from " + folders_.voter.string());
      return true;
    }
    const TableCheck& table = own_table();
    if (table.is_damaged()) {
      cluster_.log(
          fmt::format("the pool's table does not load from {}: {}", folders_.voter.string(), table.problem));
    }
    return table.is_damaged();
  }

  /// Those that run, if they are enough for a quorum and have none.
  void check_stuck_members(std::vector<MemberSighting>& seen) {
    const auto running =
        static_cast<size_t>(std::ranges::count(seen, State::kRunning, &MemberSighting::state));
    if (state_ != State::kWaiting || running <= seen.size() / 2) return;
    EtcdMembers members(cluster_, cluster_.patience * 4);
    for (size_t member = 0; member < seen.size(); ++member) {
      seen[member].has_damaged_table =
          seen[member].state == State::kRunning &&
          check_table(members[member], cluster_.pool, Reading::kAlone).is_damaged();
    }
  }

  MemberSighting own_sighting() {
    const State state = state_;
    // etcd would start from a removed member's disk, be turned away, and leave the rest waiting for its vote.
    if (is_removed_) return {own_.name, state == State::kDamaged ? State::kWaiting : state};
    const StoredLog log = own_log();
    // etcd may have died before it logged anything, which leaves the disk as good as empty.
    const uint64_t cluster = log.end.empty() ? 0 : log.cluster;
    if (state == State::kDamaged) return {own_.name, state, {}, log.committed, cluster};
    return {own_.name, state, log.end, 0, cluster};
  }

  HttpReply describe() {
    const MemberSighting own = own_sighting();
    const std::scoped_lock lock(mutex_);
    return {.body = nlohmann::json{{"name", own.name},
                                   {"term", own.log.term},
                                   {"index", own.log.index},
                                   {"committed", own.committed},
                                   {"cluster", own.cluster},
                                   {"table", table_index_.load()},
                                   {"nonce", nonce_},
                                   {"checking", own.state == State::kChecking},
                                   {"damaged", own.state == State::kDamaged},
                                   {"starting", own.state == State::kStarting},
                                   {"founding", own.state == State::kFounding}}
                        .dump()};
  }

  static MemberSighting sighting_in(const nlohmann::json& described) {
    State state = State::kWaiting;
    if (described.value("checking", false)) state = State::kChecking;
    if (described.value("damaged", false)) state = State::kDamaged;
    if (described.value("starting", false)) state = State::kStarting;
    if (described.value("founding", false)) state = State::kFounding;
    return {described.at("name"),
            state,
            {described.at("term"), described.at("index")},
            described.value("committed", uint64_t{0}),
            described.value("cluster", uint64_t{0}),
            described.value("table", uint64_t{0})};
  }

  std::vector<MemberSighting> survey() {
    is_turned_away_ = false;
    std::vector<std::future<MemberSighting>> looks;
    for (const DirectoryEntry& member : cluster_.members) {
      looks.push_back(std::async(std::launch::async, [this, &member] { return look_at(member); }));
    }
    std::vector<MemberSighting> seen(looks.size());
    std::ranges::transform(looks, seen.begin(), [](auto& look) { return look.get(); });
    if (is_turned_away_ && !is_removed_) say("the others have removed this member, so its disk cannot vote");
    is_removed_ = is_turned_away_.load();
    seen[cluster_.place_of(own_)] = own_sighting();
    return seen;
  }

  MemberSighting look_at(const DirectoryEntry& member) {
    if (member.name == own_.name) return own_sighting();
    // An etcd that has not had a quorum since it started answers only on its peer port.
    const StoredLog own = own_log();
    const auto peer = ask_peer(member.etcd_peer, certificate_, cluster_.patience, own.cluster, own.member);
    if (peer && state_ == State::kFounding) return {member.name, State::kRunning};
    EtcdGateway client(member.etcd_client, certificate_, cluster_.patience);
    if (const auto guard = client.get(kGuardPath)) {
      // Under a second name, our own empty disk would pass for the others' and found a new cluster.
      if (guard->value("name", "") != member.name) {
        throw Error(Status::invalid, fmt::format("{}'s etcd_client leads to another member", member.name));
      }
      if (cluster_.place_of(member) == 0) {
        const std::scoped_lock lock(mutex_);
        nonce_ = guard->value("nonce", "");
      }
      return sighting_in(*guard);
    }
    if (!peer) return {member.name, State::kAbsent};
    if (peer->has_removed_caller) is_turned_away_ = true;
    return {.name = member.name,
            .state = client.has_quorum() ? State::kServing : State::kRunning,
            .cluster = peer->cluster};
  }

  /// With such a vote, a majority of the file's members may be no quorum.
  std::string stray_vote(const std::vector<MemberSighting>& seen) {
    const auto running = std::ranges::find(seen, State::kRunning, &MemberSighting::state);
    if (running == seen.end() || state_ == State::kFounding) return {};
    EtcdGateway peer(cluster_.members[running - seen.begin()].etcd_peer, certificate_, cluster_.patience);
    const std::string stray =
        vote_outside_file(cluster_, peer.get("/members").value_or(nlohmann::json::array()));
    return stray.empty() ? stray : ". " + stray;
  }

  /// The lowest among the other members, if any answers.
  std::optional<unsigned> series_of_others() {
    std::optional<unsigned> lowest;
    for (const DirectoryEntry& member : cluster_.members) {
      if (member.name == own_.name) continue;
      const auto reply = EtcdGateway(member.etcd_peer, certificate_, cluster_.patience).get("/version");
      if (const auto version = EtcdVersion::parse(reply ? reply->value("etcdserver", "") : ""))
        lowest = std::min(version->series, lowest.value_or(version->series));
    }
    return lowest;
  }

  /// A member that gave up its identity and disk, and then could not start, would be left with neither.
  void check_etcd_will_join(unsigned others) {
    // Once this member is removed, the cluster moves on to the lowest series of the rest, and takes no older.
    if (others > version_.series) {
      throw Error(Status::invalid, fmt::format("the other members run etcd 3.{0}, so install 3.{0} here too. "
                                               "This member keeps its identity and disk",
                                               others));
    }
    try_etcd();
  }

  void try_etcd() {
    if (!std::exchange(tried_etcd_, true) && !does_etcd_start(cluster_, own_)) {
      throw Error(Status::invalid,
                  "etcd does not start even on an empty folder, or serves no read there: try etcd 3.5. This "
                  "member keeps its identity and disk");
    }
  }

  /// False if `quorum` does not say. Throws if this directory has been removed or replaced.
  bool is_welcome(EtcdGateway& quorum) {
    const std::optional<bool> is_barred = is_removed(quorum, own_.name);
    if (!is_barred) return false;
    if (*is_barred) throw Error(Status::invalid, fmt::format("{} has been removed from the pool", own_.name));
    const std::optional<NameHolder> holder = holder_of(quorum, own_.name);
    if (!holder) return false;
    if (holder->peer_url.empty() || holder->peer_url == url_of(own_.etcd_peer)) return true;
    // A name passes only to a new disk, or with its holder's. So it cannot pass to and fro.
    const StoredLog log = own_log();
    if (log.end.empty() ? !exists(folders_.used) : log.member == holder->member) return true;
    throw Error(Status::invalid,
                fmt::format("{} has been replaced by the member at {}. To replace that one instead, turn it "
                            "off and empty {}",
                            own_.name, holder->peer_url, own_.etcd_data.string()));
  }

  /// A learner is given the leader's database, so this disk is given up only for one that loads, that
  /// a second member bears out, and that is no older than its own.
  bool join_quorum(const std::vector<MemberSighting>& seen, const std::string& reason) {
    const auto serving = std::ranges::find(seen, State::kServing, &MemberSighting::state);
    EtcdMembers members(cluster_, cluster_.patience * 4);
    EtcdGateway& quorum = members[serving - seen.begin()];
    if (!is_welcome(quorum)) return false;
    members.ask_last(cluster_.place_of(own_));
    const auto leader = members.leader_known_to(serving - seen.begin());
    if (!leader) return false;
    const std::string& source = seen[*leader].name;
    const TableCheck table = check_table(members[*leader], cluster_.pool, Reading::kThroughQuorum);
    std::string fault = fmt::format("the pool's table does not load from {} ({})", source, table.problem);
    const bool is_of_cluster = !own_log().end.empty() && own_log().cluster == serving->cluster;
    if (table.loads()) {
      const Opinion opinion = members.opinion_of(*leader, all_pool_keys());
      if (opinion.seconded) {
        const std::string objection = why_keep_disk(table, is_of_cluster);
        say(objection.empty() ? reason : objection);
        return objection.empty() && rejoin(quorum, table, serving->cluster);
      }
      if (!opinion.is_against()) return false;
      fault = fmt::format("the data of {} and {} differ", source, opinion.differing);
    } else if (!table.is_damaged()) {
      say(fault + ": waiting");
      return false;
    }
    // The one bad disk is another's, so this one is sound, and can tell what is right.
    const bool can_tell = state_ != State::kDamaged && is_of_cluster && !is_removed_;
    say(fmt::format(
        "{}: {}", fault,
        can_tell ? "starting from this disk" : "waiting, as this disk cannot tell which is right"));
    return can_tell;
  }

  /// Empty if the member may go on with the `others`' table.
  std::string why_keep_disk(const TableCheck& others, bool is_of_cluster) {
    if (is_of_cluster && own_table().loads() && !others.has_all_of(own_table())) {
      return fmt::format(
          "this disk has a later table than the others, which have lost commits: waiting. Stop every "
          "member and use --alone here, or to give those commits up, empty {}",
          own_.etcd_data.string());
    }
    if (!is_of_cluster && own_table().has_had_regions() && !others.has_had_regions()) {
      return fmt::format(
          "this disk has a pool's table, and the others have begun an empty one: waiting. If their disks "
          "were not mounted, mount them and restart those members. If this pool was discarded, empty {}",
          own_.etcd_data.string());
    }
    return {};
  }

  bool rejoin(EtcdGateway& quorum, const TableCheck& table, uint64_t cluster) {
    const auto series = series_of_others();
    if (!series) return false;
    check_etcd_will_join(*series);
    hold_name(quorum, own_);
    std::vector<EtcdGateway> others;
    for (const DirectoryEntry& member : cluster_.members) {
      if (member.name != own_.name)
        others.emplace_back(member.etcd_client, certificate_, cluster_.patience * 4);
    }
    return rejoin_as_learner(cluster_, own_, std::move(others), [&] { discard_disk(table, cluster); });
  }

  const EtcdCluster& cluster_;
  const DirectoryEntry& own_;
  EtcdVersion version_;
  MemberFolders folders_;
  EtcdCertificate certificate_;
  bool tried_etcd_ = false;
  std::string said_;
  std::optional<TableCheck> table_;
  std::atomic<uint64_t> table_index_ = 0;
  std::atomic<bool> is_turned_away_ = false;  ///< In the survey that is under way.
  std::atomic<bool> is_removed_ = false;      ///< By the last whole one.
  std::mutex mutex_;
  std::string nonce_;
  std::optional<StoredLog> log_;
  std::atomic<State> state_ = State::kChecking;
  HttpServer server_;
};

}  // namespace

void run_etcd_member(const EtcdCluster& cluster, const DirectoryEntry& own, bool alone) {
  if (own.etcd_data.empty())
    throw Error(Status::invalid, fmt::format("directory {} needs etcd_data", own.name));
  if (alone) {
    Guard(cluster, own).prepare_to_start_alone();
    commit_whole_log(MemberFolders(own.etcd_data).voter);
    become_voter(cluster, own, {"--force-new-cluster=true"});
  }
  EtcdCluster joined = cluster;
  std::optional<std::string> token;
  while (!(token = Guard(cluster, own).wait_until_safe()))
    cluster.log(fmt::format("another disk is now at {}: beginning again", own.etcd_data.string()));
  joined.token = *token;
  cluster.log("starting etcd");
  become_voter(joined, own);
}

}  // namespace pagepool
