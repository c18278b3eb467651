#pragma once

#include "faults/kills.h"

namespace pagepool::sim {

/// One server flips bits in its pages again and again, and may crash. Meanwhile the servers that hold one
/// busy page stall, are killed, lose links, run out of memory and are drained. None of that excuses the loss
/// of a page.
class BadMemory {
 public:
  BadMemory(Pool& pool, Referee& referee, Faults& faults, AdminWork& admin, std::deque<Program>& programs);

  void start(PageKey key);

 private:
  /// Some shard that holds the page or is in its lineage, if there is one.
  [[nodiscard]] ShardProcess* holder() const;
  [[nodiscard]] bool is_over() const { return world_.now() >= ends_; }
  void flip();
  void poke();
  void stall(Computer& computer);
  void strike();
  void fence_all();
  /// The backup's acknowledgements stop, so that writes are unfinished when one of the two is evicted.
  void evict_under_writes();

  Pool& pool_;
  Referee& referee_;
  Faults& faults_;
  AdminWork& admin_;
  std::deque<Program>& programs_;
  World& world_;
  Random& random_;
  Kills kills_{pool_, faults_, programs_};
  PageKey key_ = 0;
  Computer* bad_ = nullptr;
  Time ends_{};
  uint32_t strikes_left_ = 0;
};

}  // namespace pagepool::sim
