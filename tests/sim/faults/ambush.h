#pragma once

#include "faults/faults.h"

namespace pagepool::sim {

/// Aims faults and accesses at the steps of moves, fills, merges and writes, which chance alone would seldom
/// hit.
class Ambush final : public Observer {
 public:
  Ambush(Pool& pool, Faults& faults, std::deque<Program>& programs);

  /// Waits for some later message of a step chosen at random, and then strikes one of the parties to it.
  void lay(Fault fault);
  /// How often a message of a copy prompts an access to its pages.
  void set_poke_percent(uint32_t percent) { poke_percent_ = percent; }

 private:
  struct Trap {
    Fault fault;
    MessageType type;
    uint32_t skips;
  };

  void on_sent(Socket& from, const Frame& frame) override;
  void spring(Fault fault, const Socket& from);

  Pool& pool_;
  Faults& faults_;
  std::deque<Program>& programs_;
  Random& random_;
  std::vector<Trap> traps_;
  uint32_t poke_percent_ = 0;
};

}  // namespace pagepool::sim
