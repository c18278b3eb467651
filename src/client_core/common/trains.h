#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <tuple>

#include "client_core/common/slots.h"
#include "protocol/machine.h"
#include "protocol/placement.h"

namespace pagepool {

/// The attempts that wait for a server's window, by the way that they will go.
///
/// When one leaves, those for the same two shards go with it, and share its packets at every hop. So the
/// longer the lines before a port are, the more accesses it carries.
class Trains {
 public:
  struct Seat {
    auto operator<=>(const Seat&) const = default;

    LinkId link{};
    ShardId backup{};
    uint64_t order = 0;
    Slot slot = kNoSlot;
  };

  void add(const Seat& seat) { seats_.insert(seat); }
  void remove(const Seat& seat) { seats_.erase(seat); }

  /// Offers the oldest that wait to go that way to `board`, which removes each, until it returns false.
  void fill(LinkId link, ShardId backup, absl::FunctionRef<bool(Slot)> board) {
    for (int count = 0; count < kMostFollowers; ++count) {
      const auto next = seats_.lower_bound({link, backup, 0, 0});
      if (next == seats_.end() || next->link != link || next->backup != backup || !board(next->slot)) return;
    }
  }

 private:
  /// More would gain little, and all machines' trains must fit in a port's queue.
  static constexpr int kMostFollowers = 7;

  absl::btree_set<Seat> seats_;
};

}  // namespace pagepool
