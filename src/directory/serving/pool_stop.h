#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// From `pagepool stop` until every server is back, or an operator cancels it. The pool has no members then.
[[nodiscard]] bool is_stopped(const Table& table);
/// Whether a leader would leave this Join unanswered, and learn nothing from it.
[[nodiscard]] bool waits_for_others(const Table& table, const Join& join);

/// Stops the whole pool, and starts it again. docs/protocol/absences.md.
class PoolStop {
 public:
  explicit PoolStop(Term& term) : term_(term) {}

  void begin();
  void end(std::string_view reason);
  /// While the pool is stopped, a Join only tells how far its server is.
  void on_join(LinkId link, const Join& join);
  /// Ends the stop if every server is back or given up, unless that would lose pages.
  void end_if_all_are_back();

 private:
  void order_parking(const ServerEntry& server);
  [[nodiscard]] bool would_lose_pages() const;

  Term& term_;
};

}  // namespace pagepool::directory
