#pragma once

#include <algorithm>

#include "base/time.h"

namespace pagepool {

/// Decides how much traffic a server's port may carry while it copies, accesses and copies together.
///
/// It searches for the port's capacity by raising the pace until a queue forms, and then keeps to a share of
/// that capacity at which none does. A search disturbs accesses for some milliseconds. So a capacity on which
/// three searches agree is trusted: later copies rise only to their share of it, and search seldom. Rates are
/// in pages a second, for one direction.
class Steering {
 public:
  /// What a few milliseconds of copying were like.
  struct Round {
    Instant end{};
    Duration length = 1ms;
    double throughput = 0;  ///< Of the busier direction.
    double foreground = 0;  ///< The part of it that was not copies.
    bool paced = false;     ///< Copies would have gone faster if they had been allowed.
    bool starved = false;   ///< They could not keep to the pace, because their credit came back too slowly.
    bool queued = false;    ///< Round trips to most other servers took longer than they do without copies.
    bool serving = false;   ///< There are accesses to protect.
    bool trial = false;     ///< The copies are only for searching, so one search follows another.
    bool blind = false;     ///< Saturated threads would hide a queue at the port.
  };

  /// A trial begins at a pace that fits 50 Mbit/s. In a queue it would take that for the route's length.
  void prepare_for_trial() { allowed_ = kFirstPace / 4; }
  void on_round(const Round& round);

  [[nodiscard]] double allowed() const { return allowed_; }
  /// For what comes in, which may take a larger share.
  [[nodiscard]] double allowed_in() const;
  /// The most that recent searches found, since noise can only make one find less. Zero before the first.
  [[nodiscard]] double capacity() const { return std::max(found_, found_earlier_); }
  /// Whether three searches have agreed.
  [[nodiscard]] bool trusts_a_capacity() const { return trusted_; }
  /// What the trial or earlier searches showed the link to carry, or zero.
  [[nodiscard]] double known_capacity() const { return known_; }
  /// The pace is not changing, and there is no sign that it should.
  [[nodiscard]] bool is_steady() const {
    return !backing_off_ && !last_.queued && !(searching_ && last_.end - pushed_ < kPushing);
  }
  /// Whether a queue holds the pace below the usual share of the capacity.
  [[nodiscard]] bool is_backing_off() const { return backing_off_; }

 private:
  static constexpr double kFirstPace = 4096;
  static constexpr Duration kPushing = 50ms;

  /// Whether this search is only to show that the link still carries its share of the known capacity.
  /// Without accesses, a real search costs nothing.
  [[nodiscard]] bool is_rechecking(const Round& round) const;
  void start_afresh(Instant now);
  void change_pace(const Round& round, bool queued);
  void end_search(const Round& round);
  void keep_result(double found, Duration rest, Instant now);

  Round last_;
  double allowed_ = kFirstPace;
  bool backing_off_ = false;
  int queued_rounds_ = 0;  ///< In a row.
  int starved_rounds_ = 0;
  Instant late_since_{};  ///< The end of the first of those rounds.

  bool searching_ = true;
  double reached_ = 0;   ///< The highest throughput that this search has kept up for two rounds.
  Instant pushed_{};     ///< When this server's own pace was last what held copies back.
  int calm_rounds_ = 0;  ///< In a row, at the full share of the known capacity.
  Instant next_search_{};
  double found_ = 0;
  double found_earlier_ = 0;
  Instant turnover_{};
  int agreements_ = 0;  ///< Searches that have found the present capacity again.
  double known_ = 0;    ///< What they agreed on, or else the most that the trial found.
  double carried_ = 0;  ///< What the trial's unfinished search reached.
  bool trusted_ = false;
};

}  // namespace pagepool
