#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// From `pagepool stop` until every server is back, or an operator cancels it. The pool has no members then.
[[nodiscard]] bool is_stopped(const Table& table);
/// Whether a leader would leave this Join unanswered, and store nothing for it.
[[nodiscard]] bool waits_for_others(const Table& table, const Join& join);
/// Every server has parked, and one that is still parked keeps the pool from going on.
[[nodiscard]] bool may_switch_off(const Term& term);
/// Once every server has been back: those that have not shown that they still run.
[[nodiscard]] std::vector<const ServerEntry*> yet_to_answer(const Term& term);
/// The ids of a stopped pool whose shards have started without their memory, or distrust it.
[[nodiscard]] std::vector<const ShardEntry*> emptied_shards(const Term& term);

/// Stops the whole pool, and starts it again. docs/internals/protocol/absences.md.
class PoolStop {
 public:
  explicit PoolStop(Term& term) : term_(term) {}

  void begin();
  void end(std::string_view reason);
  /// While the pool is stopped, a Join only tells how far its server is.
  void on_join(LinkId link, const Join& join);
  /// Ends the stop if all that are not given up show anew that they are back, unless that would lose pages.
  void end_if_all_are_back();

 private:
  void order_parking(const ServerEntry& server, uint64_t stop);
  void count_others_as_parked(uint64_t stop);
  void end_if_all_answer();
  [[nodiscard]] bool would_lose_pages() const;

  Term& term_;
};

}  // namespace pagepool::directory
