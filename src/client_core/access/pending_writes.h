#pragma once

#include <optional>
#include <vector>

#include "client_core/access/combiner.h"
#include "client_core/writes/write_order.h"
#include "protocol/machine.h"

namespace pagepool {

/// All that a write in flight needs: its turn on the page, its number and payload, and an outcome or a doubt
/// for each request that went with it. A read that must keep its place among writes takes a turn too.
class PendingWrites {
 public:
  PendingWrites(Network& network, Flights& flights, WriteOrder& order)
      : network_(network), flights_(flights), order_(order), combiner_(flights) {}

  /// Queues a new flight. True if it may be attempted.
  [[nodiscard]] bool begin(Slot slot);
  /// A write that has come to the front since, combined with those behind it. kNoSlot if there is none.
  [[nodiscard]] Slot take_unblocked() { return unblocked_.empty() ? kNoSlot : combine_unblocked(); }
  /// Every flight has ended.
  void forget_unblocked() { unblocked_.clear(); }

  /// Gives a rerun the number that it had, and returns nothing. If it cannot be sent again, returns the
  /// status to end it with.
  [[nodiscard]] std::optional<Status> resume(Slot slot);
  /// Whether it must wait for its number, because shards keep too many records of this client.
  [[nodiscard]] bool must_wait(Slot slot) const { return order_.must_wait(slot); }
  /// Adds the write's own fields to `access`, and returns the payload, which is valid until the next call.
  [[nodiscard]] Bytes prepare(Slot slot, Access& access, Instant now);

  /// Brings into the cache what a write in `slot` needs to begin or to end.
  [[gnu::always_inline]] void prefetch(Slot slot, PageKey key) const {
    combiner_.prefetch(slot);
    order_.prefetch(slot, key);
  }

  // These two give the request its outcome, and return the status to end it with.

  /// For an answer that carries the write out. Nothing if it cannot be this write's.
  [[nodiscard]] std::optional<Status> on_written(Slot slot, const Answer& answer, Bytes payload);
  [[nodiscard]] Status on_sealed(Slot slot);

  /// Its request has its status. Keeps its doubt, passes the page on, and ends the writes that it stood for.
  void end(Slot slot, Instant now);

 private:
  [[nodiscard]] Slot combine_unblocked();
  [[nodiscard]] Slot combine(Slot front);
  [[nodiscard]] Sending sending_of(Slot slot) {
    return flights_[slot].rerun ? sending_of_rerun(slot) : combiner_.sending_of(slot);
  }
  [[nodiscard]] Sending sending_of_rerun(Slot slot);
  [[nodiscard]] Status give_outcome(Slot slot);
  [[nodiscard]] std::vector<Request*> sharing_doubt(Slot last) const;
  void end_superseded(Slot last, Instant now);

  Network& network_;
  Flights& flights_;
  WriteOrder& order_;
  Combiner combiner_;
  std::vector<Slot> unblocked_;    ///< Writes that have come to the front of their page's queue.
  std::vector<Outcome> outcomes_;  ///< Of the requests that the write which is being answered stands for.
};

}  // namespace pagepool
