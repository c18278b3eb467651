#pragma once

#include <string>

#include "protocol/agent_messages.h"
#include "protocol/cache_messages.h"
#include "protocol/detour.h"
#include "protocol/directory_messages.h"
#include "protocol/layout_messages.h"
#include "protocol/peer_messages.h"
#include "protocol/region_progress.h"
#include "protocol/view_part.h"

namespace pagepool::sim {

using AnyMessage =
    std::variant<ClientHello, ClientWelcome, Renew, Renewed, Access, Answer, Mapping, Revoke, Revoked,
                 PeerHello, Replicate, Replicated, Ping, Pong, Confirmations, Ask, Credit, Pages,
                 PagesReceived, Versions, Pull, Handover, Join, View, Evicted, Refused, Report, Publish,
                 Abandon, Filled, Adopt, Enrol, Enrolled, Members, Presence, Leave, RegionCall, RegionReply,
                 AdminCall, AdminReply, Disowned, Bounced, GuestConfirmations, GuestRetired, Carried,
                 GuestsPresent, FollowLayouts, LayoutNews, AskPermit, Permit, Recall, ProbeRequest, Probe,
                 Echoed, ViewPart, AwaitingView, Detour, TryAgain, RegionProgress>;

/// Calls `handle(message)` with whichever message of the protocol `frame` holds. False if it holds none.
template <typename Handle>
bool dispatch_any(const Frame& frame, Handle&& handle) {
  const auto among = [&]<typename... Messages>(std::type_identity<std::variant<Messages...>> /*all*/) {
    return dispatch<Messages...>(frame, handle);
  };
  return among(std::type_identity<AnyMessage>{});
}

/// Calls `handle(message)` if `frame` holds a `Message`.
template <typename Message, typename Handle>
void if_holds(const Frame& frame, Handle&& handle) {
  std::ignore = dispatch<Message>(frame, std::forward<Handle>(handle));
}

/// The name of the message's struct.
[[nodiscard]] std::string name_of(const Frame& frame);
/// The message's name and its fields in order. Pages are shown as region:page.
[[nodiscard]] std::string describe(const Frame& frame);
[[nodiscard]] std::string describe(const Placement& placement);
[[nodiscard]] std::string describe(Range range);
[[nodiscard]] std::string describe_page(PageKey key);

}  // namespace pagepool::sim
