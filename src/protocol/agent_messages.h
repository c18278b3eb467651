// What an agent adds to the messages of a host. A *guest* is a client that reaches the pool through its
// machine's agent. To a guest, the agent is the directory, and also one node that holds every page.
#pragma once

#include <vector>

#include "protocol/host_messages.h"
#include "protocol/levels.h"

namespace pagepool {

/// The node that an agent is to its guests, and where they are told that every page is.
inline constexpr NodeId kAgentNode{UINT32_MAX};
inline constexpr Location kAtAgent{Epoch{1}, kAgentNode};

/// The most attempts that a guest has at its agent at once.
inline constexpr uint32_t kMostGuestAttempts = 1024;

/// Agent to guest, in place of an Answer. It says what a host with its own links would see for itself.
struct Bounced {
  enum class Cause : uint8_t {
    kRedirected,  ///< The attempt had no effect, and the agent now knows a better place.
    kUnanswered,  ///< It was sent, and may have taken effect.
    kLost,        ///< Both copies of the page are gone.
    kOldStamp,    ///< The guest must renew before the agent can tell that node when its lease ends.
    kNoRoom,      ///< The link to that node is full.
  };

  static constexpr MessageType kType{110};
  static constexpr bool kFixed = true;
  uint64_t tag = 0;
  Cause cause{};
};

struct GuestConfirmation {
  HostId host{};
  uint64_t nonce = 0;  ///< As in Enrol. It proves `host`.
  Confirmation confirmation;
};

/// Agent to node: what is new on this link.
struct GuestConfirmations {
  static constexpr MessageType kType{111};
  std::vector<GuestConfirmation> guests;
  bool pass_on = false;  ///< The agent cannot reach every node, so this one should tell its partners.
};

/// Node to agent, before it refuses an access of that guest.
struct GuestRetired {
  static constexpr MessageType kType{112};
  HostId host{};
  Standing standing = Standing::kRetired;  ///< For the guest's HostWelcome.
};

/// Between an agent and the directory: one frame of a guest's link to the directory, whole, as the payload.
/// With no payload it ends that link.
struct Carried {
  static constexpr MessageType kType{113};
  uint64_t channel = 0;  ///< Names the guest's link. A higher number than any before opens one.
  Levels levels;         ///< The guest's, when it opens.
};

}  // namespace pagepool
