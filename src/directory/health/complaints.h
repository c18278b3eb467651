#pragma once

#include "directory/health/exams.h"

namespace pagepool::directory {

/// Collects the Troubles of one checkup, and finds the servers that they single out.
///
/// Whoever reports a trouble may be its cause. So it counts only if most of the machines that are placed to
/// meet it do, and only if the usual server gives far less.
class Complaints {
 public:
  explicit Complaints(Term& term) : term_(term) {}

  void on_report(NodeId node, const Report& report);
  void on_presence(HostId host, const Presence& presence);
  /// Lists only servers that have an ailment, and starts the next checkup.
  [[nodiscard]] absl::btree_map<ServerId, Ailment> conclude(const Exams& exams);

 private:
  /// What one machine has said of one server.
  struct Complaint {
    Duration stalled{};
    uint32_t unreachable = 0;  ///< How many of its reports say so.
  };

  struct Case {
    absl::btree_map<ServerId, Complaint> from_servers;
    absl::btree_map<MachineId, Complaint> from_hosts;
  };

  /// A machine that runs hosts. Its processes have one voice between them.
  struct Witness {
    uint32_t reports = 0;
    absl::btree_set<HostId> busy;  ///< Those that have made accesses.
  };

  /// How many machines run hosts, and how many of those are busy.
  struct Turnout {
    size_t present = 0;
    size_t busy = 0;
  };

  template <typename Id>
  void file(absl::btree_map<Id, Complaint> Case::*side, Id from, const std::vector<Trouble>& troubles);
  [[nodiscard]] Turnout count_turnout() const;
  [[nodiscard]] bool is_cut_from_hosts(const Case& filed, Turnout turnout) const;
  [[nodiscard]] Duration stalls_of(const ServerEntry& server, const Case& filed, Turnout turnout,
                                   const Exams::Exam* exam) const;

  Term& term_;
  absl::btree_map<ServerId, Case> cases_;
  size_t filed_ = 0;
  absl::btree_map<MachineId, Witness> witnesses_;
  absl::btree_map<MachineId, Witness> last_witnesses_;
};

}  // namespace pagepool::directory
