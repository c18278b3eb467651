#pragma once

#include "faults/faults.h"

namespace pagepool::sim {

/// Stalls one of a page's servers until it is evicted, lets it come back, and causes a second fault at some
/// step of its return. That may be another stall of the same server, so that it flaps.
class Returns final : public Observer {
 public:
  Returns(Pool& pool, Referee& referee, Faults& faults, std::deque<Program>& programs);

  void start();

 private:
  void on_sent(Socket& from, const Frame& frame) override;
  void stall();
  void strike_again();
  void keep_using();

  Pool& pool_;
  const CommittedTable& table_;
  Faults& faults_;
  std::deque<Program>& programs_;
  World& world_;
  Random& random_;
  PageKey key_ = 0;
  Computer* absentee_ = nullptr;
  uint32_t stalls_left_ = 0;
  Time back_at_{};
  Time ends_{};
  std::optional<MessageType> step_;  ///< The message that brings the second fault.
  /// The page's writes reach no new backup, so the server comes back with one that is still unfinished.
  bool holds_writes_ = false;
};

}  // namespace pagepool::sim
