#pragma once

#include <utility>
#include <vector>

#include "protocol/machine.h"

namespace pagepool {

/// Decides which machines of a loop get a turn. Each has a numbered seat.
class Schedule {
 public:
  [[nodiscard]] size_t add_seat();
  void remove_seat(size_t seat);
  void attach(size_t seat, Machine& machine);

  void touch(size_t seat) {
    if (!std::exchange(seats_[seat].touched, true)) touched_.push_back(seat);
  }

  /// Gives one turn to each machine that was touched or is due.
  void run_turns();
  /// The same with leeway, and also to each whose background work is ready.
  void run_turns(Leeway leeway);
  [[nodiscard]] Leeway leeway() const { return leeway_; }
  /// The largest reservation of any machine, and whether any is ready.
  [[nodiscard]] Background background() const;
  /// No machine wants a turn before this.
  [[nodiscard]] Instant next_turn() const { return touched_.empty() ? earliest_ : Instant{}; }

 private:
  struct Seat {
    Machine* machine = nullptr;
    Instant due = kNever;
    bool touched = false;
    Background background;
  };

  void touch_due(Instant now);
  void set_background(size_t seat, const Background& background);

  std::vector<Seat> seats_;
  std::vector<size_t> vacant_;
  std::vector<size_t> touched_;
  std::vector<size_t> running_;
  std::vector<size_t> reserving_;  ///< The seats that have background work.
  Leeway leeway_ = Leeway::kNone;
  /// At or before every seat's `due`. Machines move their deadlines at almost every turn and seldom meet one,
  /// so a bound that is corrected by a scan when it passes is cheaper than a heap.
  Instant earliest_ = kNever;
};

}  // namespace pagepool
