#pragma once

#include <deque>

#include "load/admin_work.h"

namespace pagepool::sim {

enum class Fault : uint8_t {
  kKill,            ///< The process dies, and comes back empty: at once, later, or never.
  kPowerLoss,       ///< As kKill, but no peer is told.
  kPause,           ///< Its clock runs on.
  kFreeze,          ///< Its clock stops too.
  kStallThread,     ///< One shard stops, and the others go on.
  kIsolate,         ///< Cut off from everyone: both ways, or one.
  kCutPair,         ///< Cut off from one other computer: both ways, or one.
  kSplit,           ///< Cut off together with some clients and perhaps a directory.
  kCutDirectories,  ///< Cut off from the directories alone, so that it acts on an old table.
  kReset,           ///< Some of its links break.
  kSlow,
  kDeafLink,  ///< It stops reading one link.
  kFlipOnWire,
  kFlipInStore,
  kFullTarget,
  kEtcdDown,
  kEtcdFalters,
  kDirectoriesDown,      ///< All three, and etcd.
  kHandOver,             ///< The leader is stopped in good order.
  kPauseBehindSlowLink,  ///< A client is paused, while its kernel goes on sending its writes over a slow
                         ///< link.
  kDropOutOfReach,       ///< A region is dropped while a client uses it at servers that the directory cannot
                         ///< reach.
  kSealUnderWrites,      ///< A region is sealed, cached, and then often dropped behind a reader's back.
  kSleepPastRetirement,  ///< A client sleeps with writes unanswered, and may be fenced around its return.
  kPauseThenCrash,       ///< One server pauses, and a partner of it crashes.
  kTwoCrashes,
};
inline constexpr uint32_t kFaultKinds = raw(Fault::kTwoCrashes) + 1;

/// Does harm to a pool. Every fault ends by itself, except a death with no restart.
class Faults {
 public:
  Faults(Pool& pool, Referee& referee, AdminWork& admin, std::deque<Program>& programs);

  void strike(Fault fault, Computer& victim);
  /// Any computer that runs something, and most often a server.
  [[nodiscard]] Computer& choose_victim();
  /// Notes that a fault goes on for `length`, and says when it ends.
  [[nodiscard]] Time until(Duration length);
  [[nodiscard]] std::vector<Computer*> computers() const;
  void cut(Computer& one, const std::vector<Computer*>& others, Time end, bool may_be_one_way);
  /// Pauses `victim` and stops its clock, unless that is a steady one.
  void freeze(Computer& victim, Time end);
  /// When the last fault so far ends.
  [[nodiscard]] Time ends() const { return ends_; }
  /// Causes no more, and tells the directory of the servers that are gone for good.
  void cease();
  /// Whether the directory has yet to be told of one.
  [[nodiscard]] bool mourning() const { return unmourned_ > 0; }
  [[nodiscard]] bool has_done_more_than_kill() const { return has_done_more_than_kill_; }

 private:
  [[nodiscard]] Duration draw_length();
  [[nodiscard]] std::vector<Actor*> actors_on(const Computer& computer) const;
  [[nodiscard]] Server* server_on(const Computer& computer) const;
  [[nodiscard]] Computer& partner_of(const Computer& victim);

  void kill(Computer& victim, bool silently);
  void declare_dead(const std::string& server);
  void pause(Computer& victim, Duration length, bool clock_stops);
  void split(Computer& victim);
  /// Cuts `inside` off from every other computer.
  void partition(const std::vector<Computer*>& inside, Time end);
  void cut_from_directories(Computer& victim, Time end);
  void harm_links(Fault fault, const Computer& victim);
  void flip_in_store(const Computer& victim);
  void fill_target();
  void stop_directories();
  void pause_behind_slow_link();
  void sleep_past_retirement();
  /// The newest region, unless it is the one that is never dropped or sealed, or the faults are over.
  [[nodiscard]] std::optional<Region> spare_region() const;
  void drop_out_of_reach();
  void seal_under_writes();
  void end_cached_reads(const Region& region);

  Pool& pool_;
  Referee& referee_;
  AdminWork& admin_;
  std::deque<Program>& programs_;
  World& world_;
  Random& random_;
  Time ends_{};
  bool ceased_ = false;
  bool has_done_more_than_kill_ = false;
  uint32_t crashes_ = 0;
  uint32_t unmourned_ = 0;
  std::vector<std::string> gone_;
};

}  // namespace pagepool::sim
