#include "host/write_order.h"

#include <algorithm>
#include <string_view>

#include "base/check.h"

namespace pagepool {
namespace {

// A ticket is Request::kResolvable, 31 bits of the fingerprint, and 32 bits that name the sequence number.
// The fingerprint travels with it so that a rerun is still recognised once the doubt is forgotten.
constexpr uint64_t kSequenceBits = UINT32_MAX;
constexpr uint64_t kFingerprintBits = ~(Request::kResolvable | kSequenceBits);

}  // namespace

// Not the page's CRC: all pages that end in their own CRC have the same one.
uint64_t WriteOrder::fingerprint_of(const Request& request) {
  const std::hash<std::string_view> hash;
  const bool has_page = request.operation != Operation::fetch_add;
  const std::array<uint64_t, 5> parts{
      page_key(request.region, request.page), raw(request.operation), request.operand, request.offset,
      has_page ? hash({reinterpret_cast<const char*>(request.from), kPageSize}) : 0};
  return hash({reinterpret_cast<const char*>(parts.data()), sizeof parts});
}

bool WriteOrder::is_rerun(const Request& request) {
  return request.in_doubt && ((request.ticket ^ fingerprint_of(request)) & kFingerprintBits) == 0;
}

uint64_t WriteOrder::unresolvable_ticket(const Request& request) {
  return fingerprint_of(request) & kFingerprintBits;
}

uint64_t WriteOrder::ticket_for(const Doubt& doubt) const {
  return Request::kResolvable | (doubt.fingerprint & kFingerprintBits) |
         ((doubt.sequence ^ nonce_) & kSequenceBits);
}

bool WriteOrder::enqueue(Slot slot, PageKey key) {
  if (slot >= writes_.size()) writes_.resize(slot + 1);
  const Slot ahead = std::exchange(last_in_line_.try_emplace(key, kNoSlot).first->second, slot);
  writes_[slot] = {.key = key, .ahead = ahead};
  if (ahead != kNoSlot) writes_[ahead].behind = slot;
  return ahead == kNoSlot;
}

bool WriteOrder::resume(Slot slot, const Request& request) {
  Write& write = writes_[slot];
  if (write.sequence != 0) return true;
  const auto doubt = doubts_.find(write.key);
  if (doubt == doubts_.end() || ticket_for(doubt->second) != (request.ticket | Request::kResolvable) ||
      doubt->second.fingerprint != fingerprint_of(request)) {
    return false;
  }
  write.sequence = doubt->second.sequence;
  write.resumed = true;
  forget_doubt(write.key);
  return true;
}

uint64_t WriteOrder::number(Slot slot) {
  Write& write = writes_[slot];
  POOL_CHECK(write.ahead == kNoSlot, "a write to page {} overtakes an earlier one", write.key);
  if (write.sequence == 0) {
    write.sequence = next_sequence_++;
    forget_doubt(write.key);
  }
  return write.sequence;
}

void WriteOrder::keep_in_doubt(Slot slot, Request& request) {
  const Write& write = writes_[slot];
  if (write.sequence == 0) return;  // A rerun that never reached the front keeps the ticket that it has.
  if (doubts_.size() == kMostDoubts) forget_doubt(doubts_by_sequence_.begin()->second);
  const Doubt doubt{write.sequence, fingerprint_of(request)};
  doubts_.emplace(write.key, doubt);
  doubts_by_sequence_.emplace(write.sequence, write.key);
  request.ticket = ticket_for(doubt);
}

Slot WriteOrder::dequeue(Slot slot) {
  const Write write = std::exchange(writes_[slot], {});
  if (write.ahead != kNoSlot) writes_[write.ahead].behind = write.behind;
  if (write.behind != kNoSlot) {
    writes_[write.behind].ahead = write.ahead;
  } else if (write.ahead != kNoSlot) {
    last_in_line_[write.key] = write.ahead;
  } else {
    last_in_line_.erase(write.key);
  }
  return write.ahead == kNoSlot ? write.behind : kNoSlot;
}

void WriteOrder::forget_doubt(PageKey key) {
  if (const auto doubt = doubts_.extract(key)) doubts_by_sequence_.erase(doubt.mapped().sequence);
}

Confirmation WriteOrder::confirmation() const {
  Confirmation confirmation{.floor = next_sequence_};
  for (const Write& write : writes_) {
    if (write.resumed) {
      confirmation.open.push_back(write.sequence);
    } else if (write.sequence != 0) {
      confirmation.floor = std::min(confirmation.floor, write.sequence);
    }
  }
  for (const auto& [sequence, key] : doubts_by_sequence_) confirmation.open.push_back(sequence);
  std::erase_if(confirmation.open, [&](uint64_t sequence) { return sequence >= confirmation.floor; });
  std::ranges::sort(confirmation.open);
  return confirmation;
}

}  // namespace pagepool
