#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace pagepool {

enum class Direction : uint8_t { kIn, kOut };

/// Decides how fast a server copies, from the queues that its copies cause.
///
/// The pace *climbs* for as long as no queue appears. What the port carried when one did is its *edge*, and
/// copies then keep to a share of that, less what accesses take. Noise looks like a queue too, but it does
/// not come back at the same rate. So an edge is only a guess, which each further climb puts to the test, and
/// climbs become rare only as they keep ending there. Rates are in pages a second, for one direction.
class Steering {
 public:
  /// What a few milliseconds of copying were like.
  struct Round {
    Instant end{};
    Duration length = 1ms;
    Duration shortest = 1ms;  ///< The length of a round while the pace changes.
    double throughput = 0;    ///< Of the busier direction.
    double foreground = 0;    ///< The part of it that was not copies.
    bool held_back = false;   ///< Copies had a use for nearly all of the pace.
    bool queued = false;      ///< Round trips to most other servers took longer than they do without copies.
    bool busy = false;        ///< Threads were so far behind that a queue says nothing of the port.
    bool serving = false;     ///< There are accesses to protect.
    bool trial = false;       ///< The copies are only filler, so one climb follows another.
  };

  /// A trial begins at a pace that fits 50 Mbit/s. In a queue it would take that for the route's length.
  void prepare_for_trial() { level_ = kFirstLevel / 4; }
  void on_round(const Round& round);

  /// What the port is taken to carry, for now.
  [[nodiscard]] double level() const { return level_; }
  /// For copies in a direction in which accesses take `foreground`. It may be negative.
  [[nodiscard]] double pace(Direction direction, double foreground) const;
  /// What the port has shown that it carries, since these copies began.
  [[nodiscard]] double shown() const { return std::min(shown_, std::max(edge_, peak_)); }
  /// Whether three climbs have ended at the same edge.
  [[nodiscard]] bool is_sure() const { return agreements_ >= 2; }
  /// The pace is not changing, and there is no sign that it should.
  [[nodiscard]] bool is_steady() const { return unchanged_rounds_ >= kRoundsToSettle; }
  /// Whether a queue holds the pace below its usual share.
  [[nodiscard]] bool is_backing_off() const { return backing_off_; }

 private:
  static constexpr double kFirstLevel = 4096;
  static constexpr int kRoundsToSettle = 4;

  void resume(const Round& round);
  void adjust_fill(const Round& round);
  void on_calm(const Round& round);
  void on_queue(const Round& round, double carried);
  /// Revises the edge, and sets the time of the next climb.
  void judge_edge(const Round& round, double carried);

  Round last_;
  double level_ = kFirstLevel;
  int unchanged_rounds_ = 0;  ///< In a row, with no queue.
  bool was_settled_ = false;  ///< When the present queue appeared.
  bool saw_queue_ = false;    ///< Just now, and nothing has been cut for it yet.
  bool backing_off_ = false;
  /// How full copies make the way in, from 0 for the least share to 1 for the most.
  double fill_ = 1;

  bool climbing_ = true;  ///< The level may pass the edge.
  Instant next_climb_{};
  Instant pushed_{};  ///< When this server's own pace was last what held copies back.
  double peak_ = 0;   ///< The highest throughput that was kept up for two rounds, since the last queue.
  double shown_ = 0;  ///< The same, since these copies began.

  double edge_ = 0;
  int agreements_ = 0;  ///< Climbs that have ended at it again.
  int doubts_ = 0;      ///< Queues that have come well short of it.
  double doubted_ = 0;  ///< The highest of their peaks.
  Instant doubted_until_{};
};

}  // namespace pagepool
