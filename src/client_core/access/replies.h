#pragma once

#include "client_core/access/attempts.h"
#include "protocol/agent_messages.h"

namespace pagepool {

/// Turns what comes back from an attempt into the access's result, or into its next attempt.
/// Each call returns false if no honest peer could have sent the message.
class Replies {
 public:
  Replies(const Attempts::Parts& parts, Attempts& attempts) : parts_(parts), attempts_(attempts) {}

  [[nodiscard]] bool on_answer(ShardLink& link, const Answer& answer, Bytes payload, Instant now);
  /// Brings into the cache what the answer with this tag will need.
  void foresee(Distance distance, uint64_t tag) const;
  /// What an agent says of an attempt, when no shard's answer is to be passed on.
  [[nodiscard]] bool on_bounced(ShardLink& link, const Bounced& bounced, Instant now);

 private:
  [[nodiscard]] bool on_read(Slot slot, const Answer& answer, Bytes payload, Instant now);
  void on_refused(Slot slot, const Answer& answer, bool named, Instant now);
  void on_not_here(Slot slot, bool named, Instant now);
  void try_new_place(Slot slot, Instant now);

  Attempts::Parts parts_;
  Attempts& attempts_;
};

}  // namespace pagepool
