#pragma once

#include "faults/faults.h"

namespace pagepool::sim {

/// Harms one agent or one of its guests, and leaves the rest of that computer running.
class AgentFaults {
 public:
  AgentFaults(Pool& pool, Agents& agents, Faults& faults, std::deque<Program>& programs)
      : pool_(pool),
        agents_(agents),
        faults_(faults),
        programs_(programs),
        world_(pool.world()),
        random_(world_.random()) {}

  void strike();

 private:
  void poke(Program& program);
  void restart_agent(Computer& computer, Duration absence);
  void strand_accesses(Program& program);

  Pool& pool_;
  Agents& agents_;
  Faults& faults_;
  std::deque<Program>& programs_;
  World& world_;
  Random& random_;
};

}  // namespace pagepool::sim
