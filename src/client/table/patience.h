// How long a table's call waits for the pool. The time for which its task is suspended does not count.
#pragma once

#include <algorithm>

#include "base/time.h"
#include "pagepool/pagepool.hpp"

namespace pagepool::hashing {

/// How long a try has waited for the pool. One that ends well after its timeout has stood still instead.
[[nodiscard]] constexpr Duration time_waited(Duration timeout, Duration took) {
  return took > timeout + 1s ? Duration{} : took;
}

/// After a failed try that had all the time which was `left`. A suspension of about that length cannot be
/// told from an outage, so a brief try follows.
[[nodiscard]] constexpr Duration time_left_for_access(Duration left, Duration took) {
  return std::max(left - time_waited(left, took), left / 20);
}

/// Makes `call`, which has that `timeout`, again while the pool is `unavailable`, until `patience` is used
/// up.
template <typename Clock, typename Call>
auto outlast(Duration patience, Duration timeout, const Call& call) {
  for (;; Clock::pause()) {
    const auto began = Clock::now();
    try {
      return call();
    } catch (const Error& error) {
      patience -= time_waited(timeout, Clock::now() - began) + Clock::kPause;
      if (error.status() != Status::unavailable || patience <= 0s) throw;
    }
  }
}

}  // namespace pagepool::hashing
