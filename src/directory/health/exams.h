#pragma once

#include "directory/planning/chooser.h"
#include "protocol/health_timing.h"

namespace pagepool::directory {

/// Has a few servers and hosts send pages to every shard of a server, and keeps the results until the next
/// checkup.
class Exams {
 public:
  struct Exam {
    std::vector<NodeId> nodes;
    std::vector<ServerId> servers;
    absl::btree_map<MachineId, LinkId> hosts;
    std::vector<LinkId> links;  ///< To examiners of both kinds.
    uint32_t probes = 0;
    absl::btree_set<NodeId> reached_by_servers;
    absl::btree_set<NodeId> reached_by_hosts;
  };

  /// Whether one of the examiners has reached each shard. Empty if nobody of that kind could be asked.
  struct Result {
    std::optional<bool> by_servers;
    std::optional<bool> by_hosts;

    [[nodiscard]] bool passed() const { return by_servers == true && by_hosts != false; }
  };

  Exams(Term& term, Chooser& chooser) : term_(term), chooser_(chooser) {}

  void on_presence(LinkId link, const Presence& presence);
  void on_echoed(NodeId node, bool by_host);

  /// Does nothing if its present shards have an exam already, or there is no other server to ask.
  void begin(const ServerEntry& server, uint32_t probes);
  /// Asks the same examiners again. One train of probes is over in a moment, and may fall between two stalls.
  void repeat();
  /// Null unless its present shards have one.
  [[nodiscard]] const Exam* find(const ServerEntry& server) const;
  [[nodiscard]] Result result(const ServerEntry& server) const;
  /// Ends every exam. The next ones have other examiners, if there are others.
  void clear();
  [[nodiscard]] uint64_t echoes() const { return echoes_; }

 private:
  struct Volunteer {
    LinkId link{};
    Instant heard{};
  };

  [[nodiscard]] std::vector<const ServerEntry*> choose_servers(const ServerEntry& examinee);
  void send(const Exam& exam);
  [[nodiscard]] bool is_linked(LinkId link) const { return term_.outbox.peer(link) != nullptr; }

  Term& term_;
  Chooser& chooser_;
  absl::btree_map<ServerId, Exam> exams_;
  absl::btree_map<MachineId, Volunteer> volunteers_;  ///< One host of each machine.
  MachineId last_machine_{};
  size_t turn_ = 0;
  uint64_t echoes_ = 0;
};

}  // namespace pagepool::directory
