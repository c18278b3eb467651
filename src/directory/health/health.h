#pragma once

#include <bitset>

#include "directory/health/complaints.h"
#include "directory/planning/mover.h"

namespace pagepool::directory {

/// Decides which living servers may have pages: it passes new ones, declares sick ones, and trusts those
/// again in time. docs/health.md has the rules. As with the Detector, a mistake costs a repair, never a page.
class Health {
 public:
  Health(Term& term, Chooser& chooser, Mover& mover) : term_(term), chooser_(chooser), mover_(mover) {}

  void on_report(NodeId node, const Report& report) { complaints_.on_report(node, report); }
  void on_presence(LinkId link, HostId host, const Presence& presence);
  void on_echoed(NodeId node, bool by_host) { exams_.on_echoed(node, by_host); }
  void run();

  /// How much longer a sick server must stay well to be trusted.
  [[nodiscard]] Duration probation_left(const ServerEntry& server) const;

 private:
  /// The checkups by which a server is judged.
  static constexpr size_t kRemembered = 6;

  /// What this leader has seen of one process.
  struct Chart {
    uint64_t process = 0;
    uint64_t age = 0;  ///< In checkups, as are the next two.
    uint64_t well_for = 0;
    std::vector<uint64_t> returns;  ///< Its age at each recent return from an eviction.
    NodeId newest_node{};
    std::bitset<kRemembered> failed;
    /// It had copies when it fell sick, and has not been evicted since. Even if they have been moved, hosts
    /// go on sending it accesses until it answers one in time or is evicted.
    bool known_to_hosts = false;
  };

  void pass_newcomers();
  void check_up();
  void begin_exams();
  void check(const ServerEntry& server, Chart& chart, Ailment complaint);
  [[nodiscard]] Ailment diagnose(const ServerEntry& server, Ailment complaint) const;
  [[nodiscard]] bool has_shown_recovery(const ServerEntry& server) const;
  void declare(const ServerEntry& server, Ailment ailment);
  void put(const ServerEntry& server, HealthRecord health);
  [[nodiscard]] bool should_evict(const ServerEntry& server, const Chart& chart) const;

  Term& term_;
  Chooser& chooser_;
  Mover& mover_;
  Exams exams_{term_, chooser_};
  Complaints complaints_{term_};
  absl::btree_map<ServerId, Chart> charts_;
  Trigger checkup_;
  Trigger trains_;
  Trigger news_;
};

/// As `status` and the metrics call it.
[[nodiscard]] std::string_view name_of(Ailment ailment);
/// The same for people: what follows "is sick: ".
[[nodiscard]] std::string explain(const ServerEntry& server);

}  // namespace pagepool::directory
