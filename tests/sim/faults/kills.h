#pragma once

#include "faults/faults.h"

namespace pagepool::sim {

/// Kills servers' processes and leaves their memory, with which they start again. A kill comes between two
/// stores of some handler, and takes that one server or all of them. Sometimes one server is given an old
/// copy of its memory, which counts as a crash.
class Kills {
 public:
  Kills(Pool& pool, Faults& faults, std::deque<Program>& programs)
      : pool_(pool), faults_(faults), programs_(programs) {}

  void strike();
  /// Kills its server at once.
  void kill_on(const Computer& computer);

 private:
  void aim_at(Server& server, bool takes_all);
  void kill(Server& server);

  Pool& pool_;
  Faults& faults_;
  std::deque<Program>& programs_;
  World& world_ = pool_.world();
  Random& random_ = world_.random();
  bool has_copied_ = false;
  uint32_t relapses_left_ = 3;
};

}  // namespace pagepool::sim
