#pragma once

#include <map>

#include "directory/serving/heartbeat_log.h"
#include "directory/serving/machine_zones.h"
#include "directory/term/term.h"

namespace pagepool::directory {

/// For a Join whose position the table lacks. If not, it shows that etcd has lost history.
[[nodiscard]] bool is_of_another_pool(const Table& table, const Join& join);
/// Whether no leader would have this server, so that its search for one says nothing of the present one.
[[nodiscard]] bool is_shut_out(const Table& table, const Join& join);

/// Answers Joins: takes members back, admits new ones, and settles who has a server's name.
class ShardService {
 public:
  explicit ShardService(Term& term) : term_(term) {}

  /// The table's history must contain the Join's position.
  void on_join(LinkId link, const Join& join);
  /// Stores counts of heartbeats, and looks again at the Joins that have had to wait.
  void run();

 private:
  /// A process that lacks copies which its server had.
  struct Newcomer {
    uint64_t process = 0;
    uint64_t roll_call = 0;  ///< Begun at its first Join.
    bool is_explained = false;
  };

  void note_offer(const Join& join);
  /// Admits a shard that has no id, turns it away, or holds its Join.
  void consider(LinkId link, const Join& join);
  void resume(LinkId link, const Join& join);
  /// Null if the process may not have the name, or not yet.
  [[nodiscard]] const ServerEntry* claim_name(LinkId link, const Join& join);
  [[nodiscard]] bool may_displace(LinkId link, const ServerEntry& server, const Join& join);
  void explain_wait(const ServerEntry& server, const Join& join);
  /// False, with nothing changed, until servers that have answered since are known to have all their pages.
  [[nodiscard]] bool bury_predecessors(const ServerEntry& server, const Join& join);
  void admit(LinkId link, const ServerEntry& server, const Join& join);
  void welcome(LinkId link, const Join& join, ShardId shard, bool proven);
  void refuse(LinkId link, std::string reason);

  Term& term_;
  MachineZones zones_{term_};
  /// How many links had been accepted when a server's process took its name.
  absl::btree_map<ServerId, Arrival> named_at_;
  /// The process that was last said to wait for each name.
  absl::btree_map<ServerId, uint64_t> waiting_;
  absl::btree_map<ServerId, Newcomer> newcomers_;
  HeartbeatLog heartbeats_{term_};
  std::map<LinkId, Join> held_;
  Instant next_review_ = Instant::min();
};

}  // namespace pagepool::directory
