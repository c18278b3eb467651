#pragma once

#include "pool/errands.h"

namespace pagepool::sim {

/// An operator who restarts servers and stops the pool, whatever else is going on.
class Absences {
 public:
  explicit Absences(Pool& pool) : pool_(pool), errands_(pool) {}

  void order();
  /// Takes the next step of a stop.
  void tend();
  /// The same, and calls off a restart that is blocked.
  [[nodiscard]] bool have_ended();

 private:
  void tend_stop(const Json& status);

  Pool& pool_;
  Errands errands_;
  Random& random_ = pool_.world().random();
};

}  // namespace pagepool::sim
