// Keeps the order of a batch's failures on one page, in whatever calls the program runs them again.
//
// A later one cannot simply wait for an earlier one, which the program may have given up without a word. It
// is held back only by one that is plainly still wanted: under way, in the same call, or tried again since.
// So a program that takes its failures in turn loses none. Otherwise the later one lands, and the earlier is
// refused if it comes after all, unless their order makes no difference.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>

#include "base/range_map.h"
#include "client/laps.h"
#include "client_core/outcomes.h"

namespace pagepool {

/// A client numbers every request of every call. These are a failure's numbers.
struct Turns {
  uint64_t first = 0;  ///< It gives the order to keep.
  uint64_t latest = 0;
  uint64_t handed_back = 0;  ///< Completions need not come in a call's order.
};

/// The write to some bytes that has the highest first turn.
struct Landed {
  Operation operation{};
  uint64_t turn = 0;
  uint64_t turn_of_another = 0;  ///< The highest with another operation.

  bool operator==(const Landed&) const = default;
};

class SiblingFailures {
 public:
  /// Whether a later one has written the same bytes, or may have.
  [[nodiscard]] bool has_overtaken(const Request& request, Turns turns) const;
  /// Whether it must end unsent for now, in the call whose first turn is `call`.
  [[nodiscard]] bool holds_back(const Request& request, Turns turns, uint64_t call) const;
  /// Whether each that may yet land is one of those requests to its page, which are sorted.
  [[nodiscard]] bool are_all_among(std::span<const Marked> requests) const;
  [[nodiscard]] bool has_had_reruns() const { return has_had_reruns_; }

  void on_failed(const Request& request, Turns turns);
  void on_called(Turns turns, uint64_t call);
  void forget(Turns turns) {
    with_program_.erase(turns.first);
    has_had_reruns_ = true;
  }
  /// What it returns lasts until on_ended().
  [[nodiscard]] Fate& on_started(const Request& request, Turns turns);
  void on_ended(const Request& request, Turns turns);

 private:
  struct Sibling {
    [[nodiscard]] static Sibling of(const Request& request, Turns turns);
    [[nodiscard]] bool clashes_with(const Sibling& other) const;

    Operation operation{};
    Range bytes;
    Turns turns;
    uint64_t mark = 0;
    uint64_t call = 0;  ///< The latest that has it.
    std::shared_ptr<Fate> fate;
    bool was_sent = false;  ///< By an earlier call.
  };

  // Both are by first turn.
  absl::btree_map<uint64_t, Sibling> with_program_;
  absl::btree_map<uint64_t, Sibling> under_way_;
  std::shared_ptr<Fate> fate_;
  RangeMap<Landed> landed_;  ///< It counts those in doubt.
  std::optional<Operation> last_operation_;
  uint64_t doubt_ = 0;  ///< The first turn of the last one to end in doubt.
  bool all_commute_ = true;
  bool has_had_reruns_ = false;
};

}  // namespace pagepool
