#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <vector>

#include "protocol/host_messages.h"

namespace pagepool {

/// Indexes a request in flight.
using Slot = uint32_t;
inline constexpr Slot kNoSlot = UINT32_MAX;

/// Makes writes take effect in order and at most once: queues each page's writes, numbers them, and remembers
/// those in doubt so that running one again sends the same number.
class WriteOrder {
 public:
  /// Beyond this, the outcome of the oldest write in doubt can no longer be had.
  static constexpr size_t kMostDoubts = 4096;

  explicit WriteOrder(uint64_t nonce) : nonce_(nonce) {}

  /// A hash of all that a write does, its bytes included.
  [[nodiscard]] static uint64_t fingerprint_of(const Request& request);
  /// Whether `request` ended in doubt and is unchanged since, so that it must not become a second write.
  [[nodiscard]] static bool is_rerun(const Request& request);

  /// Joins the page's queue. True if it is at the front.
  [[nodiscard]] bool enqueue(Slot slot, PageKey key);
  [[nodiscard]] Slot behind(Slot slot) const { return writes_[slot].behind; }
  /// Gives a rerun at the front the number that it had. False if that is forgotten.
  [[nodiscard]] bool resume(Slot slot, const Request& request);
  /// The number of a write at the front that is about to be sent. A new one abandons the page's doubt.
  [[nodiscard]] uint64_t number(Slot slot);
  /// Sets the ticket of a write that ends in doubt, and remembers it. Comes before dequeue().
  void keep_in_doubt(Slot slot, Request& request);
  /// Returns the write that this brings to the front, if any.
  [[nodiscard]] Slot dequeue(Slot slot);

  /// Makes `request` no longer `resolvable`. If its doubt is remembered, a later rerun still resumes it.
  static void give_up(Request& request) { request.ticket &= ~Request::kResolvable; }
  /// The same for a write that has no ticket yet.
  [[nodiscard]] static uint64_t unresolvable_ticket(const Request& request);

  [[nodiscard]] Confirmation confirmation() const;

 private:
  struct Write {
    PageKey key = 0;
    uint64_t sequence = 0;  ///< Zero until it is sent or resumed, and once it has left the queue.
    bool resumed = false;
    Slot ahead = kNoSlot;
    Slot behind = kNoSlot;
  };
  struct Doubt {
    uint64_t sequence = 0;
    uint64_t fingerprint = 0;
  };

  [[nodiscard]] uint64_t ticket_for(const Doubt& doubt) const;
  void forget_doubt(PageKey key);

  uint64_t nonce_;
  uint64_t next_sequence_ = 1;
  std::vector<Write> writes_;                        ///< By slot.
  absl::flat_hash_map<PageKey, Slot> last_in_line_;  ///< Never iterated.
  absl::btree_map<PageKey, Doubt> doubts_;
  absl::btree_map<uint64_t, PageKey> doubts_by_sequence_;
};

}  // namespace pagepool
