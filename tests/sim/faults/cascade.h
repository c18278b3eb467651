#pragma once

#include "faults/faults.h"

namespace pagepool::sim {

enum class Course : uint8_t { kRandom, kSoloKeeper, kReplacedTwice, kStoppedClocks, kDrainedBackup };

/// Follows one page through several failovers. Each time that its placement changes, another of its servers
/// is cut off, paused or killed. Those cut off keep in touch with one host, which so goes on using what the
/// table has moved on from, while the other hosts write. Separate faults would almost never line up like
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
  void strand_solo_keeper(const Node& keeper);
  void replace_twice(const Node& primary);
  void sleep_through_failover(const Node& primary);
  void drain_behind_primary(const Node& primary);
  /// Calls `act` once the page's placement meets `holds`, unless the cascade ends first.
  void once(const std::function<bool(const Placement&)>& holds,
            const std::function<void(const Placement&)>& act);

  Pool& pool_;
  const CommittedTable& table_;
  Faults& faults_;
  AdminWork& admin_;
  std::deque<Program>& programs_;
  World& world_;
  Random& random_;
  PageKey key_ = 0;
  Time ends_{};
  bool host_marooned_ = false;
};

}  // namespace pagepool::sim
