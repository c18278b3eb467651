#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"
#include "server/scheduling/copy_brake.h"

namespace pagepool {

/// With its headers, such a chunk still fits the 64 KiB that the system's network code handles as one.
inline constexpr uint32_t kMostChunkPages = 15;
/// About how long a shard takes to send such a chunk, or to store one.
inline constexpr Duration kChunkWork = 50us;
/// A delay below this is taken for noise.
inline constexpr Duration kLeastQueue = 100us;

/// The one account of a shard's time: how long work waits for its thread, and how much of it copies may take.
///
/// A *span* runs from the first message or timer that needs the shard until its next turn. Spans grow alike
/// when accesses keep the shard busy and when something else has its core, and neither is a queue at the
/// port.
class TimeAccount {
 public:
  void on_message(Instant now) { since_ = std::min(since_, now); }
  /// `due` is when the shard had asked for this turn.
  void on_turn(Instant due, Instant now);
  /// `worked` is Network::time_worked(). Spans leave out what is read before them and sent after them.
  void count_work(Duration worked, Instant now);
  void on_access(const Access& access, Instant now) { brake_.on_access(access, now); }

  /// All spans so far.
  [[nodiscard]] Duration busy() const { return busy_; }
  /// How many chunks a turn may work on, if busy() was `seen` at the last. An access waits behind one at
  /// most, unless the shard is so busy that copies would get less than a third.
  [[nodiscard]] int64_t chunks_owed(Duration& seen) const {
    return 1 + (busy_ - std::exchange(seen, busy_)) / (2 * kChunkWork);
  }
  /// How long a message that comes at a random moment has lately waited for the shard, on average.
  [[nodiscard]] Duration wait() const { return std::chrono::round<Duration>(wait_); }
  /// The pages a second that copies may send, and as many that they may store. It falls as the shard gets
  /// behind, but not below `floor` of its time for both together.
  [[nodiscard]] double copy_pace(double floor) const;
  /// The same for copies that no data depends on. It falls before the shard gets behind.
  [[nodiscard]] double elective_pace() const;
  /// The most for any copies, whatever their floor.
  [[nodiscard]] double bearable_pace(Instant now) const { return brake_.pace(now); }

 private:
  Instant since_ = kNever;
  Instant last_turn_ = kNever;
  Duration busy_{};
  std::chrono::duration<double> wait_{};
  double behind_ = 0;  ///< The share of recent time that went by in spans longer than kLeastQueue.
  CopyBrake brake_;
  Duration worked_{};
  Instant counted_{};
  double load_ = 0;  ///< The share of the last few milliseconds in which its thread worked.
};

}  // namespace pagepool
