#pragma once

#include <span>
#include <vector>

#include "client_core/order/permits.h"
#include "client_core/order/reruns.h"

namespace pagepool {

/// A batch that submit() has no room for. Its parts go through a Lineup each, and keep the order that they
/// would have had in one.
class CutBatch {
 public:
  /// Under the lock. `batch` may begin with the rest of an earlier one. `is_whole` is false if the program
  /// gave more, which the library still has.
  CutBatch(Permits& permits, std::span<Request> batch, bool is_whole);

  /// Notes the cut in each request that is new to it. It needs no lock.
  void judge();
  [[nodiscard]] bool has_unclaimed() const { return !misplaced_.empty() || claimed_ < failures_.size(); }
  /// Lets one more failure hold back what is newer, although it may lie beyond the cut. Under the lock.
  void claim_next();

 private:
  Permits& permits_;
  std::span<Request> batch_;
  Cut cut_;
  std::vector<uint64_t> misplaced_;  ///< The marks that have yet to be cancelled.
  std::vector<uint64_t> failures_;   ///< Their marks.
  size_t claimed_ = 0;
};

}  // namespace pagepool
