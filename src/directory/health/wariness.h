#pragma once

#include <algorithm>

#include "directory/table/table.h"

namespace pagepool::directory {

/// How much longer the judge waits for having been wrong. Servers that are found at fault in turn, and are
/// then well with the same process, show a pool that is slow everywhere. Each eviction only adds to its load.
class Wariness {
 public:
  /// Mistakes are forgotten together, after `memory` with no new one and no reminder.
  explicit Wariness(Duration memory) : memory_(memory) {}

  /// `server`, which was found at fault at `found`, is well. One that keeps failing says nothing of the pool,
  /// and servers that were out together may have had one fault.
  void on_mistake(ServerId server, Instant found, Instant now) {
    if (mistakes(now) > 0 && (server == last_server_ || found < last_mistake_)) return;
    mistakes_ = std::min(mistakes(now) + 1, kMostMistakes);
    last_server_ = server;
    last_mistake_ = reminded_ = now;
  }
  /// The pool is still slow, although waiting has spared it more mistakes.
  void remind(Instant now) {
    if (mistakes(now) > 0) reminded_ = now;
  }

  /// Nothing for the first mistake. Twice `unit` for the second, and twice as much for each further one.
  [[nodiscard]] Duration delay(Duration unit, Instant now) const {
    return mistakes(now) < 2 ? Duration{} : unit * (1U << (mistakes(now) - 1));
  }

 private:
  static constexpr uint32_t kMostMistakes = 5;

  [[nodiscard]] uint32_t mistakes(Instant now) const { return now < reminded_ + memory_ ? mistakes_ : 0; }

  Duration memory_;
  uint32_t mistakes_ = 0;
  ServerId last_server_{};
  Instant last_mistake_{};
  Instant reminded_{};
};

}  // namespace pagepool::directory
