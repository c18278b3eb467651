#pragma once

#include <chrono>
#include <optional>

#include "client/table/log.h"

namespace pagepool::hashing {

/// Shares out the work of a merge. It only spreads the tasks out: a share that makes no progress is done
/// again, since its task may be dead.
class Claims {
 public:
  explicit Claims(const Storage& storage) : storage_(storage) {}

  /// Some of the partitions that are `behind`, none of which has fewer than `merged` batches. If others are
  /// at work on them all, it pauses and gives nothing.
  [[nodiscard]] std::optional<Partitions> take(const Header& header, std::span<const uint64_t> behind,
                                               uint64_t merged);
  /// Lets the next task have the share at once.
  void give_up(const Header& header, Partitions share) const;

 private:
  [[nodiscard]] std::optional<Partitions> take_any(const Header& header, std::span<const Partitions> shares,
                                                   uint64_t pages_in_share);
  [[nodiscard]] bool try_to_claim(const Header& header, Partitions share, uint64_t claim);

  const Storage& storage_;
  uint64_t ticket_ = 0;
  /// These two are zero unless the last try found nothing to do.
  std::chrono::microseconds pause_{};
  std::chrono::microseconds stood_still_{};
  uint64_t digest_of_claims_ = 0;
};

}  // namespace pagepool::hashing
