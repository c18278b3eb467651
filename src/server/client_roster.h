#pragma once

#include <array>
#include <vector>

#include "protocol/client_digest.h"
#include "protocol/client_messages.h"
#include "server/id_set.h"
#include "server/store/client_map.h"

namespace pagepool {

struct View;

/// Tells which clients are retired, in space proportional to the number that are not.
class ClientRoster {
 public:
  /// Returns the ids that were live, and that `view` retires.
  std::vector<Range> follow(const View& view);

  /// Whether the id has been given to some client.
  [[nodiscard]] bool is_issued(ClientId client) const { return client <= newest_; }
  [[nodiscard]] bool is_retired(ClientId client) const {
    return is_issued(client) && !live_.contains(raw(client));
  }
  [[nodiscard]] bool has_timed_out(ClientId client) const { return timed_out_.contains(raw(client)); }
  [[nodiscard]] Standing standing_of_retired(ClientId client) const {
    return has_timed_out(client) ? Standing::kTimedOut : Standing::kRetired;
  }
  /// Whether the id is live, and `proof` is its ticket, or its client's nonce if it has none. `holder` is
  /// the key of the link that the proof came by.
  [[nodiscard]] bool is_live(ClientId client, uint64_t proof, TenantKeyId holder = {}) const;
  [[nodiscard]] const ClientDigest& digest() const { return digest_; }

 private:
  struct KnownTicket {
    ClientId client{};
    uint64_t ticket = 0;
    TenantKeyId holder;
  };

  /// Forgets the clients of the other parts, and returns those that were live.
  [[nodiscard]] std::vector<Range> keep_only(uint64_t parts);
  void add_live(Range ids);
  void on_gone(Range ids, std::vector<Range>& gone);

  ClientId newest_{};
  IdSet live_;
  IdSet timed_out_;  ///< As in View.
  RangeMap<TicketKey> keys_;
  ClientMap<uint64_t> nonces_;  ///< Of the live clients that have no ticket.
  /// Each access of a guest is checked, and this spares a busy one the hash.
  mutable std::array<KnownTicket, 512> recent_{};
  ClientDigest digest_;
};

}  // namespace pagepool
