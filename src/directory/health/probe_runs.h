#pragma once

#include "directory/planning/chooser.h"
#include "protocol/health_timing.h"

namespace pagepool::directory {

/// Has a few servers and clients send pages to every shard of a server, and keeps the results until the next
/// health round.
class ProbeRuns {
 public:
  struct ProbeRun {
    std::vector<ShardId> shards;
    std::vector<ServerId> servers;
    absl::btree_map<MachineId, LinkId> clients;
    std::vector<LinkId> links;  ///< To probers of both kinds.
    size_t trains = 0;          ///< How many have been asked for by turns.
    Instant next_train = kNever;
    uint32_t probes = 0;
    size_t lapsed_wanted = 0;  ///< How many more clients that have lost their leases are to be asked.
    absl::btree_set<ShardId> reached_by_servers;
    absl::btree_set<ShardId> reached_by_clients;
  };

  /// Whether one of the probers has reached each shard. Empty if nobody of that kind could be asked.
  struct Result {
    std::optional<bool> by_servers;
    std::optional<bool> by_clients;

    [[nodiscard]] bool passed() const { return by_servers == true && by_clients != false; }
  };

  ProbeRuns(Term& term, Chooser& chooser) : term_(term), chooser_(chooser) {}

  void on_presence(LinkId link, const Presence& presence);
  void on_echoed(ShardId shard, bool by_client);

  /// Does nothing if its present shards have a probe run already, or there is no other server to ask.
  void begin(const ServerEntry& server, uint32_t probes);
  /// Asks the same probers again, since one train of probes is over in a moment, and may fall between two
  /// stalls. They take turns: together they could overflow the queue at the server's port, and the losses
  /// would pass for its stalls. Returns when to call it next.
  [[nodiscard]] Instant repeat();
  /// Null unless its present shards have one.
  [[nodiscard]] const ProbeRun* find(const ServerEntry& server) const;
  [[nodiscard]] Result result(const ServerEntry& server) const;
  /// Ends every probe run. The next ones have other probers, if there are others.
  void clear();
  [[nodiscard]] uint64_t echoes() const { return echoes_; }

 private:
  struct Volunteer {
    LinkId link{};
    Instant heard{};
  };

  [[nodiscard]] std::vector<const ServerEntry*> choose_servers(const ServerEntry& probed);
  void ask_lapsed(LinkId link);
  void send_train(ProbeRun& probe_run);
  void ask(LinkId link, const ProbeRun& probe_run);
  [[nodiscard]] bool is_linked(LinkId link) const { return term_.outbox.peer(link) != nullptr; }

  Term& term_;
  Chooser& chooser_;
  absl::btree_map<ServerId, ProbeRun> probe_runs_;
  absl::btree_map<MachineId, Volunteer> volunteers_;  ///< One client of each machine.
  MachineId last_machine_{};
  size_t turn_ = 0;
  Instant next_train_ = kNever;
  uint64_t echoes_ = 0;
};

}  // namespace pagepool::directory
