#pragma once

#include <vector>

#include "protocol/directory_messages.h"

namespace pagepool::agent {

struct GuestProcess {
  uint64_t nonce = 0;
  uint32_t process = 0;
};

/// What an agent has had from the directory, in the directory's own words. With it, the next agent of the
/// machine can serve its guests before any directory answers.
///
/// It may be old, as a paused client's knowledge may be: shards check the id, and layouts are only hints.
struct SavedState {
  uint64_t nonce = 0;
  uint64_t starts = 0;  ///< How many agents have had this nonce before.
  Enrolled enrolled;
  Members members;
  std::vector<RegionReply> regions;
  std::vector<GuestProcess> guests;
};

}  // namespace pagepool::agent
