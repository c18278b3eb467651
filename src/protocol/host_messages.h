// Between a host and a node. The host dials.
#pragma once

#include <vector>

#include "base/time.h"
#include "protocol/clock_id.h"
#include "protocol/confirmation.h"
#include "protocol/frame.h"
#include "protocol/operations.h"
#include "protocol/placement.h"

namespace pagepool {

/// A peer's clock readings are refused past this, far beyond any machine's uptime, so that sums of them
/// cannot overflow.
[[nodiscard]] constexpr bool is_plausible(Instant reading) {
  return reading < Instant{Duration::max() / 4} && reading > Instant{Duration::min() / 4};
}

/// The first message on a link. It ends the host's links of lower generation at that node.
struct HostHello {
  static constexpr MessageType kType{10};
  HostId host{};
  NodeId node{};            ///< Whom the host means to reach. Any other node closes the link.
  uint64_t generation = 0;  ///< Higher for each link that this host dials.
  LifeId life{};            ///< The life that handed out both ids.
  uint64_t process = 0;     ///< From the Member that `node` names.
  uint64_t nonce = 0;       ///< As in Enrol. It proves `host`.
};

enum class Standing : uint8_t {
  kContinued,  ///< The host's lease here has not lapsed.
  kNew,        ///< It has none. A Renew starts one, so the host sends nothing until it is vouched for.
  kRetired,
  kTimedOut,  ///< Retired, but the directory may give the client a new id.
};

struct HostWelcome {
  static constexpr MessageType kType{11};
  Standing standing{};
  Duration lease{};
  Instant stamp{};  ///< The node's clock. The host counts the leases that it asks for from the latest stamp.
};

/// When a guest's lease ends, on one node's clock. An agent gives its guest a few with each renewal, and
/// the guest shows them on its next link, which may be to another agent.
struct Voucher {
  NodeId node{};
  Instant lease_end{};
};

/// The only message that extends a lease. A node closes a link whose lease has lapsed.
struct Renew {
  static constexpr MessageType kType{12};
  Instant sent{};
  Confirmation confirmation;  ///< What is new since the last Renew on this link.
  /// On the node's clock, and at most one term after the sending, so that time on the way adds nothing.
  Instant lease_end{};
  bool anew = false;  ///< To an agent: the program has asked for a lease, so it need not have had one.
  std::vector<Voucher> vouchers;  ///< To an agent: those of the last Renewed.
};

struct Renewed {
  static constexpr MessageType kType{13};
  Instant sent{};
  Instant stamp{};                ///< As in HostWelcome.
  std::vector<Voucher> vouchers;  ///< From an agent.
};

inline constexpr uint64_t kMostSuperseded = 4096;

/// Its payload is the page if carries_page(), and for a small write its steps, whose kinds may differ from
/// `operation`. Small operations and their answers are packed.
struct Access {
  static constexpr MessageType kType{14};
  static constexpr bool kFixed = true;
  static constexpr bool kPackable = true;
  uint64_t tag = 0;  ///< Names this attempt, and comes back in the Answer.
  PageKey key = 0;
  Epoch epoch{};             ///< Of the host's Location for the page.
  Instant sent{};            ///< The host's clock, read after the program made the call.
  uint32_t patience_us = 0;  ///< How long the node may park the access before it answers kBusy.
  Operation operation{};
  bool mapped = false;    ///< The host holds this node's grant for the page.
  bool verify = false;    ///< An earlier answer failed its checksum, so check the stored page and mend it.
  uint64_t sequence = 0;  ///< Numbers the host's writes from 1. Every attempt at one write has the same.
  /// As in Request. For a plain write, how many of the host's earlier writes it supersedes: they were never
  /// sent, take effect just before it, and each count as a version. For read_range, the length.
  uint64_t operand = 0;
  uint32_t offset = 0;  ///< For read_range.
  uint32_t checksum = 0;
  Instant lease_end{};  ///< As in the last Renew before it. From then on the node refuses the access.
  ClockId clock{};      ///< Which clock `sent` was read from.
  HostId guest{};  ///< From an agent: whose access this is. `sequence` and `lease_end` are then that host's.
  uint64_t guest_nonce = 0;  ///< As in Enrol. It proves `guest`.
};

/// Any verdict but the first two and kSealed says only that this attempt had no effect.
enum class Verdict : uint8_t {
  kDone,
  kConflict,
  kBusy,     ///< Try here again, after a pause.
  kNotHere,  ///< The host's Location is old or names another node. A Mapping came first, if the node has one.
  kUnavailable,  ///< The run is being merged, or waits for its sources.
  kCorrupt,
  kFull,
  kSealed,  ///< No attempt at this write has landed, and none will.
};

/// A read that is done carries the page or the range as its payload, unless `version` is 0. A small write
/// with an outcome carries its Findings, and is a conflict only if all of its steps are.
struct Answer {
  static constexpr MessageType kType{15};
  static constexpr bool kFixed = true;
  static constexpr bool kPackable = true;
  uint64_t tag = 0;
  Verdict verdict{};
  uint64_t version = 0;
  uint32_t checksum = 0;
};

/// Where pages are. For each page the host keeps the Location with the highest epoch.
struct Mapping {
  static constexpr MessageType kType{16};
  Range range;
  Location location;
  bool granted = false;  ///< The host is now a holder, until a Revoke or the end of this link.
};

/// The host drops this node's grants within `range`, keeps their locations as hints, and acknowledges.
struct Revoke {
  static constexpr MessageType kType{17};
  uint64_t id = 0;
  Range range;
};

struct Revoked {
  static constexpr MessageType kType{18};
  uint64_t id = 0;
};

}  // namespace pagepool
