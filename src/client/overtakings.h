// Keeps the order of a batch's failed writes to a page when the program runs them again in separate calls.
//
// The later one cannot wait for the earlier, which the program may have given up. So it lands, and the
// earlier is refused if it comes after all, unless their order makes no difference.
#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <memory>
#include <optional>
#include <tuple>

#include "base/range_map.h"
#include "client_core/outcomes.h"

namespace pagepool {

/// The latest write to some bytes.
struct Landed {
  Operation operation{};
  uint64_t turn = 0;
  uint64_t turn_of_another = 0;  ///< Of the latest with another operation.

  bool operator==(const Landed&) const = default;
};

/// What has become of one batch's failed writes to one page. Each has a *turn*, which rises through the
/// batch.
class SiblingWrites {
 public:
  [[nodiscard]] bool has_overtaken(const Request& write, uint64_t turn) const;
  /// Whether a later one is under way, and could do so.
  [[nodiscard]] bool may_overtake(const Request& write, uint64_t turn) const;

  void on_started(const Request& write, uint64_t turn) { under_way_.emplace(turn, write.operation); }
  void on_ended(const Request& write, uint64_t turn);

 private:
  RangeMap<Landed> landed_;  ///< By byte. It counts those in doubt.
  absl::btree_map<uint64_t, Operation> under_way_;
};

/// A client's failed writes, until they are run again. Each is known by its mark and its fingerprint.
class Overtakings {
 public:
  struct Place {
    std::shared_ptr<SiblingWrites> siblings;
    uint64_t turn = 0;
  };

  /// Beyond this it forgets those of the oldest batch.
  static constexpr size_t kMost = 65536;

  /// The first of `count` turns, which are later than all before. Only this needs no lock.
  [[nodiscard]] uint64_t take_turns(size_t count) {
    return turn_.fetch_add(count, std::memory_order_relaxed);
  }
  void keep(const Request& failure, Place place);
  /// The place of a request that is about to start, if it is an unchanged failure.
  [[nodiscard]] std::optional<Place> take(const Request& request);

 private:
  std::atomic<uint64_t> turn_ = 1;
  absl::btree_map<std::tuple<uint64_t, uint64_t, uint64_t>, std::shared_ptr<SiblingWrites>>
      kept_;  ///< And by turn.
};

}  // namespace pagepool
