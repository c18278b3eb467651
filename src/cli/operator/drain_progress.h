#pragma once

#include <deque>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "base/time.h"

namespace pagepool {

/// Turns successive sights of one drain into a line with a bar, the rate and the time left.
class DrainProgress {
 public:
  /// `drain` is as in the directory's status.
  [[nodiscard]] std::string update(const nlohmann::json& drain, Instant now);

 private:
  struct Sample {
    Instant time;
    double left = 0;
    double sent = 0;
  };

  [[nodiscard]] std::string pace() const;

  std::deque<Sample> recent_;
};

}  // namespace pagepool
