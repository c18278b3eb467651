#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "agent/departures.h"
#include "agent/saved_state.h"

namespace pagepool::agent {

/// The clients that have been this agent's guests, have not left the pool, and whose processes still run.
///
/// A guest whose lease has lapsed closes its links, and dials again only when its program calls renew().
/// Until then, only its process shows that it may still need this agent.
class GuestProcesses {
 public:
  /// Far more than can be linked at once.
  static constexpr size_t kMost = 8192;

  void watch_with(Departures::HasEnded has_ended) { has_ended_ = std::move(has_ended); }
  /// One whose end could not be seen is left out.
  void add(GuestProcess guest) {
    if (guest.process == 0 || !has_ended_ || by_nonce_.size() == kMost) return;
    if (by_nonce_.insert_or_assign(guest.nonce, guest.process).second) ++additions_;
  }
  void remove(uint64_t nonce) { by_nonce_.erase(nonce); }
  void remove_ended() {
    absl::erase_if(by_nonce_, [&](const auto& guest) { return has_ended_(guest.second); });
  }

  [[nodiscard]] bool empty() const { return by_nonce_.empty(); }
  [[nodiscard]] uint64_t additions() const { return additions_; }
  [[nodiscard]] std::vector<GuestProcess> all() const {
    std::vector<GuestProcess> guests;
    guests.reserve(by_nonce_.size());
    for (const auto& [nonce, process] : by_nonce_) guests.push_back({nonce, process});
    return guests;
  }

 private:
  Departures::HasEnded has_ended_;
  absl::btree_map<uint64_t, uint32_t> by_nonce_;
  uint64_t additions_ = 0;
};

}  // namespace pagepool::agent
