#pragma once

#include "faults/kills.h"

namespace pagepool::sim {

enum class Course : uint8_t {
  kRandom,
  kSoloSurvivor,
  kReplacedTwice,
  kStoppedClocks,
  kDrainedBackup,
  kUnheardAppointment,
  kReaderAcrossTheCut,
  kOutdatedAttester,
  kPauseAndCrashWithNoRoom,
  kPartnersWithoutDirectory
};

/// Follows one page through several failovers. Each time that its placement changes, another of its servers
/// is cut off, paused or killed. Those cut off keep in touch with one client, which so goes on using what the
/// table has moved on from, while the other clients write. Separate faults would almost never line up like
/// this.
class Cascade {
 public:
  Cascade(Pool& pool, Referee& referee, Faults& faults, AdminWork& admin, std::deque<Program>& programs);

  void start(Course course);

 private:
  void step(uint32_t steps_left);
  void await_change(Epoch epoch, Time limit, uint32_t steps_left);
  void maroon(std::vector<Computer*> group, Time until);
  [[nodiscard]] Time soon();
  void evict_into_full_pool();
  void add_spare();
  void keep_using();

  // In cascade_directed.cpp.
  void direct(Course course);
  void keep_reading();
  void strand_solo_survivor(const ShardProcess& survivor);
  void pause_and_crash_with_no_room();
  void cut_pair_from_directories(const ShardProcess& primary);
  void lose_acknowledgements_and_primary();
  void lose_lone_survivor(const Placement& run);
  void replace_twice(const ShardProcess& primary);
  void sleep_through_failover(const ShardProcess& primary);
  void drain_behind_primary(const ShardProcess& primary);
  void cut_from_directories(const std::vector<Computer*>& group);
  void depose_between_reader_and_backup(const ShardProcess& primary);
  void outdate_attester(const ShardProcess& primary);
  void move_backup_under_a_write();
  void drop_write_at_newcomer(const Placement& run);
  /// Calls `act` once the page's placement meets `holds`, unless the cascade ends first.
  void once(const std::function<bool(const Placement&)>& holds,
            const std::function<void(const Placement&)>& act);

  Pool& pool_;
  CommittedTable& table_;
  Faults& faults_;
  AdminWork& admin_;
  std::deque<Program>& programs_;
  World& world_;
  Random& random_;
  Kills kills_{pool_, faults_, programs_};
  PageKey key_ = 0;
  Time ends_{};
  bool client_marooned_ = false;
};

}  // namespace pagepool::sim
