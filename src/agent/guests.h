#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>

#include "agent/shard_clocks.h"
#include "base/check.h"
#include "base/turn_work.h"
#include "protocol/client_messages.h"
#include "protocol/machine.h"

namespace pagepool::agent {

/// One client of this machine, and its link for accesses. Its id and proof are only what it claims: shards
/// check them at each use.
struct Guest {
  struct Renewal {
    Renew request;
    GuestLease wanted;
    uint64_t arrived = 0;  ///< ShardLinks::order() at its arrival.
    /// For a new lease: the links whose shards have been asked about the guest, and ShardLinks::order() then.
    absl::flat_hash_map<LinkId, uint64_t> checked;
  };
  /// What one link to a shard has carried of this guest.
  struct Told {
    LinkId link{};
    Confirmation confirmation;
    uint64_t turn = 0;     ///< The last in which it was told everything.
    uint64_t written = 0;  ///< The highest number of a write whose record that shard may have.
  };

  LinkId link{};
  ClientId client{};
  uint64_t nonce = 0;  ///< It stays the same when the client gets a new id.
  uint64_t proof = 0;
  LifeId life{};

  bool welcomed = false;
  Instant dropped_at{};  ///< Unless it renews first.
  std::optional<GuestLease> lease;
  std::optional<Renewal> renewal;  ///< Awaits a shard's word.
  uint64_t stamped = 0;            ///< ShardClocks::mark() when it was last sent a stamp.
  uint32_t hurried = 0;            ///< This many of its next renewals have an access waiting for them.

  uint32_t awaited = 0;  ///< Attempts that are at shards, or wait in line for one.
  Confirmation confirmed;
  absl::flat_hash_map<ShardId, Told> told;
};

/// The guests that are linked to this agent. A client has at most one link, so that nothing of an old one can
/// come after what it says on a new one.
class Guests {
 public:
  explicit Guests(Network& network) : network_(network) {}

  Guest& add(LinkId link, const ClientHello& hello) {
    if (const auto old = by_nonce_.find(hello.nonce); old != by_nonce_.end()) drop(old->second);
    POOL_CHECK(!by_link_.contains(link), "link {} has two guests", raw(link));
    by_nonce_[hello.nonce] = link;
    return by_link_[link] = {.link = link,
                             .client = hello.client,
                             .nonce = hello.nonce,
                             .proof = proof_of(hello),
                             .life = hello.life};
  }

  /// Valid until that guest is dropped.
  [[nodiscard]] Guest* find(LinkId link) {
    const auto found = by_link_.find(link);
    return found != by_link_.end() ? &found->second : nullptr;
  }

  void drop(LinkId link) {
    const auto gone = by_link_.extract(link);
    if (gone.empty()) return;
    by_nonce_.erase(gone.mapped().nonce);
    POOL_CHECK(by_nonce_.size() == by_link_.size(), "{} guests have {} links", by_nonce_.size(),
               by_link_.size());
    network_.close(link);
  }

  /// `visit` may drop the guest that it is given.
  template <typename Visit>
  void for_each(Visit visit) {
    count_work(by_link_.size());
    for (auto next = by_link_.begin(); next != by_link_.end();) visit((next++)->second);
  }
  [[nodiscard]] size_t size() const { return by_link_.size(); }

 private:
  Network& network_;
  std::map<LinkId, Guest> by_link_;
  absl::btree_map<uint64_t, LinkId> by_nonce_;
};

}  // namespace pagepool::agent
