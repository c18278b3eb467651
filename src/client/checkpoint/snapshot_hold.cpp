#include "client/checkpoint/snapshot_hold.h"

#include <fmt/core.h>

namespace pagepool::checkpoints {

SnapshotHold::~SnapshotHold() {
  if (!ends_it_ || !failure_.empty()) return;
  try {
    client_.ask({.verb = RegionVerb::kEndSnapshot, .snapshot = {.id = id_}});
  } catch (const std::exception&) {
    return;  // It expires.
  }
}

void SnapshotHold::use(SnapshotCall call) {
  if (!failure_.empty()) return;
  call.id = id_;
  try {
    client_.ask({.verb = RegionVerb::kUseSnapshot, .snapshot = std::move(call)});
  } catch (const Error& error) {
    if (error.status() == Status::interrupted) throw;
    failure_ = error.what();
  }
  used_ = clock_now();
}

void SnapshotHold::keep() {
  if (clock_now() - used_ > kLongestIdleSnapshot / 12) use({});
}

void SnapshotHold::release(const CheckpointOptions& part, Range saved) {
  use({.part = part.part, .parts = part.parts, .saved = saved});
}

// A server that gives a snapshot up tells the directory in the same turn, but this call may overtake that.
std::string SnapshotHold::why_it_failed() {
  for (int tries = 0; tries < 5 && failure_.empty(); ++tries) {
    if (tries > 0) Context::Impl::sleep_for(100ms);
    use({});
  }
  if (!failure_.empty()) return failure_;
  return fmt::format("snapshot {} has let go of pages that were saved once, and are needed again", id_);
}

}  // namespace pagepool::checkpoints
