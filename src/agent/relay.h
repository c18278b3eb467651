#pragma once

#include <vector>

#include "agent/confirmer.h"
#include "agent/guest_leases.h"
#include "host/due_slots.h"
#include "host/page_cache.h"
#include "host/routes.h"
#include "protocol/agent_messages.h"

namespace pagepool::agent {

/// Sends each of a guest's attempts to the right node, once, and passes the answer back.
///
/// It neither holds an attempt back nor tries one again. The guest does both, so its order of writes and its
/// doubts outlive the agent. And no write is given a page's epoch after its guest has confirmed it.
class Relay {
 public:
  Relay(const Settings& settings, Routes routes, Guests& guests, GuestLeases& leases)
      : settings_(settings), routes_(routes), guests_(guests), leases_(leases) {}

  /// Keeps the pages of sealed regions that pass, where every guest can read them. The agent itself never
  /// answers from there, because each guest has its own lease and permit to check.
  void fill(MutableBytes cache) { cache_.emplace(cache); }

  void on_access(Guest& guest, Access access, Bytes payload, Instant now);
  /// False if no honest node could have sent it. `packed` if it came in a pack, as it then goes on.
  [[nodiscard]] bool on_answer(NodeLink& link, Answer answer, Bytes payload, bool packed, Instant now);
  /// Tells guests of the attempts whose links have gone.
  void on_links_changed(Instant now);
  /// Gives up the attempts whose calls have ended.
  [[nodiscard]] Instant on_turn(Instant now);

  [[nodiscard]] uint64_t relayed() const { return attempts_; }

 private:
  /// An attempt that is at a node.
  struct Passage {
    uint64_t tag = 0;  ///< The agent's. Zero in a free slot.
    uint64_t guest_tag = 0;
    LinkId guest{};
    LinkId link{};
    PageKey key = 0;
    Epoch epoch{};
    Instant sent{};
    Instant deadline{};
    bool fills_cache = false;  ///< It reads a whole page, and was sent after the agent heard of the seal.
  };

  [[nodiscard]] bool has_room(const Guest& guest, const NodeLink& link, bool writes, Instant now) const;
  [[nodiscard]] uint64_t begin(const Passage& passage);
  /// Frees the slot, and returns the guest if it is still here.
  Guest* end(Slot slot);
  void give_up(Slot slot, Instant now);
  void on_not_here(const Passage& passage, bool named, Instant now);
  void refuse(LinkId guest, uint64_t tag, Verdict verdict) const;
  void bounce(LinkId guest, uint64_t tag, Bounced::Cause cause) const;

  const Settings& settings_;
  Routes routes_;
  Guests& guests_;
  GuestLeases& leases_;
  std::optional<PageCacheWriter> cache_;
  std::vector<Passage> passages_;
  std::vector<Slot> free_;
  DueSlots due_;
  uint64_t attempts_ = 0;
  // The first and the last of a streak of redirections that have led nowhere.
  Instant futile_since_{};
  Instant futile_at_ = Instant::min();
};

}  // namespace pagepool::agent
