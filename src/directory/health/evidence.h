// What the judge goes by: the present reports, and what the leader remembers of earlier ones.
#pragma once

#include <absl/container/btree_set.h>

#include <bitset>

#include "directory/health/slowness.h"
#include "directory/health/wariness.h"
#include "directory/term/watch.h"

namespace pagepool::directory {

/// The lower id first.
using ServerPair = std::pair<ServerId, ServerId>;
[[nodiscard]] inline ServerPair pair_of(const ServerEntry& one, const ServerEntry& other) {
  return std::minmax(one.record.id, other.record.id);
}

/// Partners of which one suspects the other, although both are alive.
struct Cut {
  const ServerEntry* accused = nullptr;
  const ServerEntry* accuser = nullptr;
  Duration age{};

  [[nodiscard]] bool involves(const ServerEntry* server) const {
    return server == accused || server == accuser;
  }
};
using Cuts = absl::btree_map<ServerPair, Cut>;

/// What the leader knows at one moment, and what follows from that alone.
struct Reports {
  const Table& table;
  const Watch& watch;
  const Settings& settings;

  [[nodiscard]] bool hears_half() const;
  /// It has copies, and the leader hears none of its shards. An empty one may well have been switched off.
  [[nodiscard]] bool is_missed(const ServerEntry& server) const;
  /// The servers that the leader misses can serve no page, and their eviction would take none out of service:
  /// all their partners are in touch, and suspect them. Copies that they were making for each other do not
  /// count.
  [[nodiscard]] bool are_missed_of_no_use() const;
  [[nodiscard]] bool has_partner_in_touch(const ShardEntry& shard) const;
  /// By most of its partners that are in touch. A full port silences many links, so if its server is busy, by
  /// all of them, until the directory's own silence has been long.
  [[nodiscard]] bool is_suspected(const ShardEntry& shard) const;
  /// A partner that is in touch does not suspect it.
  [[nodiscard]] bool is_heard_by_partners(const ServerEntry& server) const;
  /// The leader has lost touch with one of its shards, and with none of its partners'.
  [[nodiscard]] bool is_missed_alone(const ServerEntry& server) const;
  /// Those in which both ends have been heard for `least` since the suspicion began.
  [[nodiscard]] Cuts cuts(Duration least) const;
};

/// What this leader has seen of one process.
struct ServerHistory {
  /// The health rounds by which a server is judged.
  static constexpr size_t kRounds = 6;
  /// Of those. One pause, however long, spoils at most three before it ends in an eviction.
  static constexpr size_t kFailuresToBeSick = 4;

  void begin_round(Duration stalled) {
    ++age;
    std::shift_right(stalls.begin(), stalls.end(), 1);
    stalls[0] = stalled;
  }

  uint64_t process = 0;
  Instant heard{};
  Instant spared_until = Instant::min();  ///< It fell silent together with another server.
  Instant missed_alone_since = kNever;
  Instant blamed_until = Instant::min();  ///< It has been evicted for a cut.
  Instant found_at_fault = kNever;        ///< It was evicted or found sick then, and has yet to be well.
  Instant hung_up_since = kNever;         ///< With all its shards.
  Instant failing_since = kNever;         ///< In enough health rounds to be sick.

  uint64_t age = 0;  ///< In health rounds, as are the next two.
  uint64_t well_for = 0;
  std::vector<uint64_t> returns;  ///< Its age at each recent return from an eviction.
  ShardId newest_shard{};
  std::array<Duration, kRounds> stalls{};  ///< The latest first, as is the next.
  std::bitset<kRounds> failed;
  SickReason reason{};  ///< Of the latest.
  /// Like `failed`: it could not keep up with a load that is usual in the pool.
  std::bitset<kRounds> starved;
  /// It had copies when it fell sick, and has not been evicted since. Even if they have been moved, clients
  /// go on sending it accesses until it answers one in time or is evicted.
  bool known_to_clients = false;
};

/// A time in which the leader hears fewer than half of the servers. Its clients tell whose fault that is.
class Minority {
 public:
  explicit Minority(const Reports& reports);

  void observe(const Reports& reports);
  /// A client that still reaches the servers which the leader misses shows that the fault is the leader's,
  /// unless those servers are of no use to it.
  void on_presence(const Reports& reports, const ClientRecord& client, const Presence& presence);
  [[nodiscard]] bool hears_most_clients() const { return 2 * heard_.size() > counted_.size(); }

 private:
  Instant proof_from_;  ///< By then a client that does not hear the leader has given up its link.
  /// Those that ran when the servers fell silent. Without guests, for whom their agents speak.
  std::vector<ClientId> counted_;
  absl::btree_set<ClientId> heard_;
  bool are_missed_of_no_use_ = false;
};

/// The servers that have yet to come back from a time in which the leader missed most, as every new one does.
/// One that comes back late shows that the network is still settling, so the others get more time.
class Stragglers {
 public:
  /// The leader has missed most servers since `since`.
  void on_cut_off(const Reports& reports, Instant since);
  void observe(const Reports& reports);
  [[nodiscard]] const std::vector<ServerId>& servers() const { return servers_; }
  [[nodiscard]] Instant awaited_until() const { return awaited_until_; }

 private:
  std::vector<ServerId> servers_;
  Instant missed_since_{};
  Instant awaited_until_ = Instant::min();
};

/// None of it is committed, so a new leader starts afresh.
struct History {
  /// Of bad links, silences and mistakes.
  static constexpr Duration kMemory = 60s;

  /// Takes in the present moment. Afterwards every server of the table has an entry.
  void observe(const Reports& reports);
  /// How long servers usually stall in a health round, which also goes into the slowness. It is the longest
  /// that a third of those in use, and at least three, have lately stalled. In a small pool most of them will
  /// do.
  Duration measure_pool(const Table& table, Instant now);
  [[nodiscard]] const ServerHistory& of(const ServerEntry& server) const {
    return servers.at(server.record.id);
  }

  absl::btree_map<ServerId, ServerHistory> servers;
  absl::btree_map<ServerPair, Instant> bad_links;  ///< When one last suspected the other.
  Slowness slowness{kMemory};                      ///< Of the whole pool.
  Wariness wariness{kMemory};

  std::optional<Minority> minority;
  std::optional<Instant>
      cut_off_since;  ///< The leader is in a minority, and does not hear most clients either.
  Instant reconnected_by = Instant::min();    ///< After that, the rest have until then to find it.
  Instant links_settled_by = Instant::min();  ///< Likewise each other, after trouble among many.
  Instant last_cut_settled = Instant::min();

  ServerId last_staller{};  ///< The last server with pages to be found sick for its stalls.
  Instant last_staller_found{};
  Instant doubted_until = Instant::min();  ///< A diagnosis has turned out wrong.

 private:
  void observe_servers(const Reports& reports);
  void observe_recovery(const Watch& watch, const ServerEntry& server);
  void observe_links(const Reports& reports);
  void spare_stragglers(const Reports& reports);

  Stragglers stragglers_;
};

}  // namespace pagepool::directory
