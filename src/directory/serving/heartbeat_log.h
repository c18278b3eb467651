#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// Stores the members' counts of heartbeats while the pool is in use. A later leader can then tell an old
/// image of a machine's memory, though it never heard that machine.
/// journal/bugs/restored-machine-serves-old-pages.md.
class HeartbeatLog {
 public:
  explicit HeartbeatLog(Term& term) : term_(term) {}

  void run();

 private:
  Term& term_;
  Instant due_ = Instant::min();
  Instant round_began_ = Instant::min();
  ShardId last_ = kNoShard;  ///< The last that this round has stored, if it is unfinished.
};

}  // namespace pagepool::directory
