#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <memory>
#include <optional>

#include "client/sibling_failures.h"

namespace pagepool {

/// The failures of a client's batches, until they are run again. Each is known by its mark, if it is
/// unchanged.
class KeptFailures {
 public:
  struct Place {
    std::shared_ptr<SiblingFailures> siblings;
    Turns turns;
  };

  /// Beyond this it forgets the one that was run longest ago.
  static constexpr size_t kMost = 65536;

  /// The first of `count` turns, which are later than all before. Only this needs no lock.
  [[nodiscard]] uint64_t take_turns(size_t count) {
    return turn_.fetch_add(count, std::memory_order_relaxed);
  }
  void keep(const Request& failure, Place place);
  /// The call whose first turn is `call` has this request, and has started none.
  void expect(const Request& request, uint64_t call);
  [[nodiscard]] Rank rank_of(const Request& request);
  /// For a request that is about to start.
  [[nodiscard]] std::optional<Place> take(const Request& request);

 private:
  using Name = std::pair<uint64_t, uint64_t>;  ///< Its mark and its fingerprint.
  using ByName = absl::btree_map<Name, Place>;

  [[nodiscard]] ByName::iterator find(const Request& request);
  Place remove(ByName::iterator entry);

  std::atomic<uint64_t> turn_ = 1;
  ByName by_name_;
  absl::btree_map<uint64_t, Name> by_latest_turn_;
};

}  // namespace pagepool
