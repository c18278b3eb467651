#pragma once

#include "client_core/access/endings.h"
#include "client_core/cache/sealed_reads.h"
#include "client_core/links/attempt_sender.h"

namespace pagepool {

/// Takes an access one step on: sends it to the right shard, makes it wait, or ends it if it cannot go.
class Attempts {
 public:
  struct Parts {
    Routes routes;
    SealedReads& sealed;
    AttemptSender& sender;
    Flights& flights;
    PendingWrites& writes;
    Waits& waits;
    Endings& endings;
  };

  explicit Attempts(const Parts& parts) : parts_(parts) {}

  void attempt(Slot slot, Instant now);

 private:
  void search(Slot slot, const Location& rumour, Instant now);
  void send(Slot slot, ShardLink& link, const Location& location, Instant now);

  Parts parts_;
};

}  // namespace pagepool
