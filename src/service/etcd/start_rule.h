// When an etcd member may start. Nobody can tell an old disk from a good one by looking at it, so a member
// never trusts its own alone. journal/starting-etcd-members.md has the argument.
#pragma once

#include <span>
#include <string>

#include "service/etcd/log_end.h"

namespace pagepool {

/// What one member is doing, as seen by a member that wants to start.
struct MemberSighting {
  enum class State : uint8_t {
    kAbsent,
    kChecking,  ///< Wants to start, and does not yet know whether etcd can start from its disk.
    kDamaged,   ///< Wants to start, but etcd cannot start from its disk.
    kWaiting,   ///< Wants to start, or is still a learner.
    kFounding,  ///< Waiting, and has seen that every member's disk is empty.
    kStarting,  ///< Has seen that every log ends where its own does, and is about to vote.
    kRunning,   ///< Votes, but is in no quorum.
    kServing,   ///< Has just served a linearizable read.
  };

  std::string name;
  State state = State::kAbsent;
  LogEnd log;                      ///< If it is checking, waiting or starting.
  uint64_t committed = 0;          ///< If it is damaged, the last index that its disk knows to be committed.
  uint64_t cluster = 0;            ///< As in StoredLog. 0 if it is not known.
  uint64_t table = 0;              ///< If it has checked its disk: the index of the pool's table there.
  bool has_damaged_table = false;  ///< If it is running: the pool's table is shown not to load from it.
};

struct StartStep {
  enum class Action : uint8_t {
    kWait,
    kCheckDisk,
    kRejoin,         ///< Give up the old identity and disk, and catch up as a learner.
    kResume,         ///< Start from the disk.
    kResumeWithAll,  ///< The same, once the others have had time to see that their logs are this one.
    kOfferToFound,
    kFound,
  };

  Action action = Action::kWait;
  std::string reason;
};

[[nodiscard]] StartStep next_start_step(std::span<const MemberSighting> seen, size_t self);

}  // namespace pagepool
