#pragma once

#include "directory/planning/mover.h"
#include "directory/planning/stall_history.h"

namespace pagepool::directory {

/// Decides whom to evict. A mistake here costs a repair, never a page.
class Detector {
 public:
  Detector(Term& term, Mover& mover) : term_(term), mover_(mover) {}

  /// Returns when it must run again.
  Instant run();
  /// No member of `server` has been heard from for far longer than any pause that the pool rides out.
  [[nodiscard]] bool is_long_gone(const ServerEntry& server) const;
  /// A partner that is in touch does not suspect it.
  [[nodiscard]] bool is_heard_by_partners(const ServerEntry& server) const;

 private:
  /// Two partners of which one cannot reach the other, although both are alive.
  struct Dispute {
    const NodeEntry* accused = nullptr;
    const NodeEntry* accuser = nullptr;
    Duration age{};
  };

  void count_quorum();
  [[nodiscard]] bool has_had_quorum_for(Duration span) const;
  void evict_convicted();
  [[nodiscard]] bool is_convicted(const NodeEntry& node, const Accusers& accusers) const;
  void evict_unwitnessed();
  [[nodiscard]] bool has_witness(const NodeEntry& node) const;

  void settle_disputes();
  [[nodiscard]] std::vector<Dispute> find_disputes() const;
  [[nodiscard]] bool call_off_moves(const std::vector<Dispute>& disputes);
  [[nodiscard]] const ServerEntry* choose_loser(const std::vector<Dispute>& disputes) const;

  Term& term_;
  Mover& mover_;
  StallHistory stalls_{term_};
  Trigger suspicion_;
  Trigger patrol_;
  std::optional<Instant> quorum_since_;  ///< At least half of the servers have been in touch.
  size_t servers_ = 0;
};

}  // namespace pagepool::directory
