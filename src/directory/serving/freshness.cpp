#include "directory/serving/freshness.h"

#include "protocol/heartbeat_count.h"

namespace pagepool::directory {

// Only the last id of a memory can have been at work when an image was taken. The earlier ones were judged
// when it was admitted.
Freshness judge_memory(const ShardRecord& former, const Join& join, bool bare_metal) {
  const bool still_runs = former.process == join.process && former.member.id == join.predecessor;
  const bool is_inherited = join.predecessor == kNoShard && former.member.id == join.retained_copies.back();
  if (!still_runs && !is_inherited) return Freshness::kAsBefore;
  if ((join.heartbeats & ~kFinalBit) < former.heartbeats) return Freshness::kOld;
  if (still_runs) return join.machine.has_gone_back ? Freshness::kOld : Freshness::kCurrent;
  // The setting says only that no hypervisor hides.
  if (bare_metal && !join.machine.may_be_virtual) return Freshness::kCurrent;
  return (join.heartbeats & kFinalBit) != 0 ? Freshness::kCurrent : Freshness::kDoubted;
}

}  // namespace pagepool::directory
