#include "client_core/writes/write_order.h"

#include <algorithm>

#include "base/check.h"

namespace pagepool {

bool WriteOrder::enqueue(Slot slot, PageKey key) {
  if (slot >= writes_.size()) writes_.resize(slot + 1);
  const Slot ahead = std::exchange(last_in_line_.find_or_add(key, kNoSlot), slot);
  writes_[slot] = {.key = key, .ahead = ahead};
  if (ahead != kNoSlot) writes_[ahead].behind = slot;
  return ahead == kNoSlot;
}

Slot WriteOrder::dequeue(Slot slot) {
  const Write write = std::exchange(writes_[slot], {});
  if (write.sequence != 0) numbers_.end({write.sequence, write.place});
  if (write.ahead != kNoSlot) writes_[write.ahead].behind = write.behind;
  if (write.behind != kNoSlot) {
    writes_[write.behind].ahead = write.ahead;
  } else if (write.ahead != kNoSlot) {
    last_in_line_.find(write.key)->value = write.ahead;
  } else {
    last_in_line_.erase(last_in_line_.find(write.key));
  }
  return write.ahead == kNoSlot ? write.behind : kNoSlot;
}

uint64_t WriteOrder::number(Slot slot, Instant now) {
  Write& write = writes_[slot];
  POOL_CHECK(write.ahead == kNoSlot, "a write to page {} overtakes an earlier one", write.key);
  if (write.sequence == 0) {
    const auto [sequence, place] = numbers_.take(now);
    write.sequence = sequence;
    write.place = place;
    doubts_.abandon(write.key);
  }
  return write.sequence;
}

bool WriteOrder::resume(Slot slot, const Request& request) {
  Write& write = writes_[slot];
  if (write.resumed) return true;
  write.resumed = doubts_.take(request);
  if (!write.resumed) return false;
  write.sequence = write.resumed->sequence;
  numbers_.resume(write.sequence);
  return true;
}

Outcome WriteOrder::on_outcomes(Slot slot, const Request& request, std::span<const Outcome> outcomes) {
  std::unique_ptr<Doubt> doubt = std::move(writes_[slot].resumed);
  if (!doubt || doubt->superseded() == 0) return outcomes.back();
  doubt->outcomes.assign(outcomes.begin(), outcomes.end());
  doubts_.keep(std::move(doubt));
  return doubts_.claim_outcome(request).value_or(outcomes.back());
}

void WriteOrder::keep_in_doubt(Slot slot, std::span<Request* const> requests) {
  Write& write = writes_[slot];
  // A rerun keeps the ticket that it has, whether or not it reached the front.
  if (write.resumed) {
    doubts_.keep(std::move(write.resumed));
  } else if (write.sequence != 0) {
    doubts_.add(write.key, write.sequence, requests);
  }
}

Confirmation WriteOrder::confirmation() const {
  Confirmation confirmation = numbers_.under_way();
  doubts_.list_open(confirmation.open);
  std::erase_if(confirmation.open, [&](uint64_t sequence) { return sequence >= confirmation.floor; });
  std::ranges::sort(confirmation.open);
  return confirmation;
}

}  // namespace pagepool
