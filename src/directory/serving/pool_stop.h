#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// From `pagepool stop` until it resumes, or an operator cancels it. The pool has no members then.
[[nodiscard]] bool is_stopped(const Table& table);
/// An operator has taken the all-clear back, so the stop ends once every server is there.
[[nodiscard]] bool is_to_resume(const Table& table);
/// Whether a leader would leave this Join unanswered, and store nothing for it.
[[nodiscard]] bool waits_for_others(const Table& table, const Join& join);
/// Every server has parked, and the pool is not to resume.
[[nodiscard]] bool may_switch_off(const Term& term);
/// Once the pool is to resume: the servers that have not shown that they run.
[[nodiscard]] std::vector<const ServerEntry*> yet_to_answer(const Term& term);
/// The ids of a stopped pool whose shards have started without their memory, or distrust it.
[[nodiscard]] std::vector<const ShardEntry*> emptied_shards(const Term& term);

/// Stops the whole pool, and starts it again. docs/internals/protocol/absences.md.
class PoolStop {
 public:
  explicit PoolStop(Term& term) : term_(term) {}

  void begin();
  /// For a new leader, since the last may have committed only a part of the beginning.
  void take_over();
  void set_resuming(bool resumes);
  void end(std::string_view reason);
  /// While the pool is stopped, a Join only tells how far its server is.
  void on_join(LinkId link, const Join& join);
  /// Ends a stop that is to resume if all that are not given up show anew that they run, unless that would
  /// lose pages.
  void end_if_all_are_back();

 private:
  void send_all_away();
  void end_if_all_answer();
  [[nodiscard]] bool would_lose_pages() const;

  Term& term_;
};

}  // namespace pagepool::directory
