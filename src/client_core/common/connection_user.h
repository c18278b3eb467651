#pragma once

#include "protocol/confirmation.h"
#include "protocol/directory_messages.h"
#include "protocol/frame.h"

namespace pagepool {

struct ShardLink;

/// What a PoolConnection tells and asks of the accesses and the cache that depend on it. The defaults are
/// for an agent, which has neither of its own.
class ConnectionUser {
 public:
  virtual ~ConnectionUser() = default;

  /// The lease has lapsed, or the client is retired. Nobody else has been told yet.
  virtual void on_lease_ended(Instant /*now*/) {}
  /// The client is back from a timeout, and shards have dropped the records of its old id's writes.
  virtual void on_new_id() {}
  /// A link has come up or gone down, a mapping has changed, or a shard has said to try again.
  virtual void on_routes_changed(Instant /*now*/) {}

  // These two return false if the message is not one that an honest peer could have sent.

  /// An Answer or a Bounced, on a link that is ready.
  [[nodiscard]] virtual bool on_reply(ShardLink& /*link*/, const Frame& /*frame*/, Instant /*now*/) {
    return false;
  }
  /// A Permit or a Recall.
  [[nodiscard]] virtual bool on_cache_message(const Frame& /*frame*/) { return false; }

  /// For a Renew. Writes are numbered from 1.
  [[nodiscard]] virtual Confirmation confirmation() const { return {.floor = 1}; }
  /// Adds the accesses since the last Presence, and how long they took.
  virtual void report_waits(Presence& /*presence*/, Instant /*now*/) {}
  /// Whether the directory may think that this client has a permit to read its cache.
  [[nodiscard]] virtual bool may_have_permit() const { return false; }
};

}  // namespace pagepool
