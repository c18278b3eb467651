// A writer gathers keys in its own memory, where they die with it. So it first tells the table that it owes
// some, and is unfinished until its stored position has reached its debt.
#pragma once

#include "client/table/storage.h"

namespace pagepool::hashing {

/// One holder's hand on its number's debt.
class Debtor {
 public:
  /// Takes the debt over, which must come before `holder` is stored in the writer's record. Unless a later
  /// holder has done so, no earlier one can change it any more.
  Debtor(Storage storage, const Header& header, uint32_t number, uint64_t holder);

  /// Whether the debt is known to be no more than `position`.
  [[nodiscard]] bool is_paid_at(uint64_t position) const { return owed_ && *owed_ <= position; }
  /// Whether owe() has given `position` last, or has found that the debt is a successor's.
  [[nodiscard]] bool has_said(uint64_t position) const { return said_ == position; }
  /// Stores a new debt, unless a successor has taken it over. Then it returns false.
  bool owe(uint64_t position);

 private:
  Storage storage_;
  Cell<Debt> cell_;
  uint64_t holder_;
  // Both are empty while a write may have landed or not.
  std::optional<uint64_t> owed_;
  std::optional<uint64_t> said_;
};

/// Throws `conflict` if any writer is unfinished. Otherwise every header that is read from now on counts all
/// the keys that writers had taken before `header` was read.
void require_finished_writers(const Storage& storage, const Header& header);

}  // namespace pagepool::hashing
