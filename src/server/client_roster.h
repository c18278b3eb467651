#pragma once

#include <vector>

#include "protocol/client_digest.h"
#include "protocol/client_messages.h"
#include "server/store/client_map.h"

namespace pagepool {

struct View;

/// Tells which clients are retired, in space proportional to the number that are not.
class ClientRoster {
 public:
  /// Returns the clients that were live, and that `view` retires.
  std::vector<ClientId> follow(const View& view);

  /// Whether the id has been given to some client.
  [[nodiscard]] bool is_issued(ClientId client) const { return client <= newest_; }
  [[nodiscard]] bool is_retired(ClientId client) const {
    return is_issued(client) && live_.find(client) == nullptr;
  }
  [[nodiscard]] bool has_timed_out(ClientId client) const { return timed_out_.find(client) != nullptr; }
  [[nodiscard]] Standing standing_of_retired(ClientId client) const {
    return has_timed_out(client) ? Standing::kTimedOut : Standing::kRetired;
  }
  /// Whether the client that drew `nonce` is the one that has this id.
  [[nodiscard]] bool is_live(ClientId client, uint64_t nonce) const {
    const uint64_t* drawn = live_.find(client);
    return drawn != nullptr && *drawn == nonce;
  }
  [[nodiscard]] const ClientDigest& digest() const { return digest_; }

 private:
  [[nodiscard]] std::vector<ClientId> outside(uint64_t parts) const;
  /// Whether it was live.
  bool forget(ClientId client);

  ClientId newest_{};
  ClientMap<uint64_t> live_;   ///< With their nonces.
  ClientMap<bool> timed_out_;  ///< As in View.
  ClientDigest digest_;
};

}  // namespace pagepool
