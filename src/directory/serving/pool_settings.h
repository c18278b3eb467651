#pragma once

#include <optional>

#include "directory/term/term.h"

namespace pagepool::directory {

/// Whether `bare_metal` was set when a leader of release 0.3.0 stored only the settings that it knows.
[[nodiscard]] bool has_forgotten_bare_metal(const SettingsRecord& record);

/// Keeps the pool-wide settings in the table, and changes them while the pool runs.
///
/// Whoever grants a lease names its length in the grant, so two parties never count one differently. Only the
/// directory waits out leases that it has not seen: an earlier leader's permits, and a dead shard's read
/// leases. It goes by Term::longest, which stays long until no grant of an earlier length can be running.
class PoolSettings {
 public:
  explicit PoolSettings(Term& term) : term_(term), changed_at_(term.table.totals().index) {}

  /// Why not, if the pool cannot go from its settings to `next` in one step. Otherwise it has.
  [[nodiscard]] std::optional<std::string> change(const Settings& next);
  /// Whether every shard that can still grant a lease has heard of the last change.
  [[nodiscard]] bool is_known_to_all() const { return term_.has_reached_all(changed_at_); }
  void run();

 private:
  Term& term_;
  uint64_t changed_at_;  ///< An index that is no earlier than the last change.
  Instant earlier_grants_end_ = kNever;
  Trigger trigger_;
  bool has_run_ = false;
};

}  // namespace pagepool::directory
