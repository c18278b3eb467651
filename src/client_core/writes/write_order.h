#pragma once

#include <vector>

#include "base/key_map.h"
#include "client_core/common/slots.h"
#include "client_core/writes/doubts.h"
#include "client_core/writes/write_numbers.h"

namespace pagepool {

/// Makes writes take effect in order and at most once: queues each page's writes, numbers them, and gives one
/// that is run again the number that it had.
class WriteOrder {
 public:
  static constexpr size_t kMostDoubts = Doubts::kMost;

  WriteOrder(uint64_t nonce, RisingNumbers::WallClock clock) : numbers_(std::move(clock)), doubts_(nonce) {}

  /// Joins the page's queue. True if it is at the front.
  [[nodiscard]] bool enqueue(Slot slot, PageKey key);
  [[nodiscard]] Slot ahead(Slot slot) const { return writes_[slot].ahead; }
  [[nodiscard]] Slot behind(Slot slot) const { return writes_[slot].behind; }
  /// Returns the write that this brings to the front, if any.
  [[nodiscard]] Slot dequeue(Slot slot);

  [[gnu::always_inline]] void prefetch(Slot slot, PageKey key) const {
    if (slot < writes_.size()) __builtin_prefetch(&writes_[slot]);
    last_in_line_.prefetch(key);
  }

  /// Whether a write must wait for its number, because shards keep too many records of this client.
  [[nodiscard]] bool must_wait(Slot slot) const {
    return writes_[slot].sequence == 0 && numbers_.is_exhausted();
  }
  /// The number of a write at the front that is about to be sent. A new one abandons the page's doubt.
  [[nodiscard]] uint64_t number(Slot slot, Instant now);

  /// Gives a rerun at the front the number that it had. False if that is forgotten, or has its outcome.
  [[nodiscard]] bool resume(Slot slot, const Request& request);
  /// Null unless the write has been resumed.
  [[nodiscard]] const Doubt* resumed(Slot slot) const { return writes_[slot].resumed.get(); }
  /// The requests that went under a rerun's number have these `outcomes`. Returns that of `request`, and
  /// keeps the others until they are run again.
  [[nodiscard]] Outcome on_outcomes(Slot slot, const Request& request, std::span<const Outcome> outcomes);
  [[nodiscard]] std::optional<Outcome> claim_outcome(const Request& rerun) {
    return doubts_.claim_outcome(rerun);
  }
  /// Remembers a write that ends in doubt, and sets the tickets of `requests`: those that it superseded, in
  /// order, and then its own. Comes before dequeue().
  void keep_in_doubt(Slot slot, std::span<Request* const> requests);

  /// No write that is in doubt now will be sent again.
  void abandon_doubts() { doubts_.abandon_all(); }

  [[nodiscard]] Confirmation confirmation() const;

 private:
  struct Write {
    PageKey key = 0;
    uint64_t sequence = 0;  ///< Zero until it is sent or resumed, and once it has left the queue.
    uint64_t place = 0;     ///< As WriteNumbers gave it.
    std::unique_ptr<Doubt> resumed;
    Slot ahead = kNoSlot;
    Slot behind = kNoSlot;
  };

  WriteNumbers numbers_;
  Doubts doubts_;
  std::vector<Write> writes_;  ///< By slot.
  KeyMap<Slot> last_in_line_;  ///< By page.
};

}  // namespace pagepool
