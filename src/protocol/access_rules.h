#pragma once

#include "protocol/agent_messages.h"
#include "protocol/steps.h"

namespace pagepool {

[[nodiscard]] inline bool is_payload_of(Operation operation, Bytes payload) {
  if (is_small_write(operation)) return are_well_formed(payload);
  if (operation == Operation::read || operation == Operation::read_range)
    return payload.size() % sizeof(Sharer) == 0 && payload.size() <= kMostSharers * sizeof(Sharer);
  return payload.size() == (carries_page(operation) ? kPageSize : 0);
}

/// False if no working client would send this.
[[nodiscard]] inline bool is_well_formed(const Access& access, Bytes payload) {
  const Operation operation = access.operation;
  return is_known(operation) && is_payload_of(operation, payload) &&
         (operation != Operation::read_range || fits_page(operation, access.offset, access.operand)) &&
         (operation != Operation::write || access.operand <= kMostSuperseded) &&
         (operation != Operation::scan || access.operand != 0) &&
         (operation != Operation::scan_snapshot || access.offset != 0) &&
         (operation != Operation::restore || is_restorable(access.operand)) &&
         (!is_write(operation) || (access.sequence != 0 && access.primary == kNoShard)) &&
         (payload.empty() || access.primary == kNoShard) && is_plausible(access.sent);
}

}  // namespace pagepool
