#pragma once

#include <string>

#include "protocol/directory_messages.h"
#include "server/store/retained_copies.h"

namespace pagepool {

/// What a starting shard has found in its memory.
struct Recovered {
  /// If not empty, why the shard must not start. It goes after the memory's name.
  std::string refusal;
  /// If not empty, why the memory cannot be used until start_empty(). Likewise.
  std::string loss;
  /// Of the latest id.
  MemberNotes::Standing standing;
};

/// Makes a retained copy of what each id of an earlier process owned, or prepares new memory. It reads every
/// stamp and note, and no page unless release 0.4.0 wrote the memory last. Wherever it is killed, it can be
/// run again. `is_put_back`: its counterfoil is void.
[[nodiscard]] Recovered recover_memory(FramePool& frames, RetainedCopies& retained,
                                       const ShardProfile& profile, bool is_put_back = false);
/// Wipes the memory. What a shard distrusts may still be the last copy, so this waits until it is admitted.
void start_empty(FramePool& frames, const ShardProfile& profile);

}  // namespace pagepool
