#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// Knows which retired clients may still have a write under way, so that one client's unfinished write holds
/// up nobody else's fence. Once a retirement has reached every shard it is final, so no later fault makes a
/// takeover wait for it again.
///
/// The table keeps this. If release 0.3.0 stored it, it does not, and the first leader takes it that a client
/// of any name has just been retired.
class Retirements {
 public:
  explicit Retirements(Term& term);

  /// Takes its id out of the table, and fills in its index.
  void retire(Retiree retiree);
  /// Call it once a client's timeout has been recorded.
  void on_timed_out() { latest_ = term_.table.totals().index; }
  void run();

  [[nodiscard]] const Retirees& retirees() const { return retirees_; }
  /// Whether no write can land from a client that was retired by `index`, and that `is_meant`.
  [[nodiscard]] bool have_stopped(uint64_t index, const std::function<bool(const Retiree&)>& is_meant) const;
  /// Whether no write can land from a client with this name that was retired by `index`, which
  /// Retirees::index_for() has given.
  [[nodiscard]] bool has_name_stopped(uint64_t index, const std::string& name) const;

 private:
  [[nodiscard]] bool is_stored() const { return term_.table.retirees().is_marked(); }
  /// Empty if the client went unnamed, or has been forgotten.
  [[nodiscard]] std::optional<Retiree> find(ClientId id) const;
  template <typename Record>
  void put(const Record& record);

  Term& term_;
  Retirees retirees_ = term_.table.retirees();
  uint64_t latest_ = term_.table.totals().index;  ///< At or after the last retirement.
  uint64_t awaited_ = 0;  ///< It stands still until it is reached, since shards are always a little behind.
};

}  // namespace pagepool::directory
