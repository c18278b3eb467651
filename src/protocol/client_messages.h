// Between a client and a shard. The client dials.
#pragma once

#include <vector>

#include "base/time.h"
#include "protocol/clock_id.h"
#include "protocol/confirmation.h"
#include "protocol/footprint.h"
#include "protocol/frame.h"
#include "protocol/operations.h"
#include "protocol/placement.h"

namespace pagepool {

/// A peer's clock readings are refused past this, far beyond any machine's uptime, so that sums of them
/// cannot overflow.
[[nodiscard]] constexpr bool is_plausible(Instant reading) {
  return reading < Instant{Duration::max() / 4} && reading > Instant{Duration::min() / 4};
}

/// How many attempts a shard lets one link have under way, in parts of an attempt.
enum class Allowance : uint32_t {};
inline constexpr uint32_t kPartsOfAttempt = 4096;
/// What an agent gives its guests, and what an older shard seems to give.
inline constexpr Allowance kNoLimit{};
/// A Renew is answered after the accesses ahead of it, so a link never carries more than this many at once.
inline constexpr uint32_t kMostAwaited = 8192;

/// The first message on a link. It ends the client's links of lower generation at that shard.
struct ClientHello {
  static constexpr MessageType kType{10};
  ClientId client{};
  ShardId shard{};          ///< Whom the client means to reach. Any other shard closes the link.
  uint64_t generation = 0;  ///< Higher for each link that this client dials.
  LifeId life{};            ///< The life that handed out both ids.
  uint64_t process = 0;     ///< From the Member that `shard` names.
  uint64_t nonce = 0;       ///< As in Enrol.
  bool has_lease = false;   ///< It or its guests may, and will need vouching for after kNew.
  uint64_t ticket = 0;      ///< As in Enrolled. Level 6.
};

/// What shows a shard that the sender was given `hello.client`.
[[nodiscard]] inline uint64_t proof_of(const ClientHello& hello) {
  return hello.ticket != 0 ? hello.ticket : hello.nonce;
}

enum class Standing : uint8_t {
  kContinued,  ///< The client's lease here has not lapsed.
  kNew,        ///< It has none. A Renew starts one, so the client sends nothing until it is vouched for.
  kRetired,
  kTimedOut,  ///< Retired, but the directory may give the client a new id.
};

struct ClientWelcome {
  static constexpr MessageType kType{11};
  Standing standing{};
  Duration lease{};
  Instant
      stamp{};  ///< The shard's clock. The client counts the leases that it asks for from the latest stamp.
  Allowance allowance{};
  /// For a link that needs vouching for: of the shards up to `newest`, all but these are evicted. They rise.
  std::vector<ShardId> members;
  ShardId newest{};
};

/// When a guest's lease ends, on one shard's clock. An agent gives its guest a few with each renewal, and
/// the guest shows them on its next link, which may be to another agent.
struct Voucher {
  ShardId shard{};
  Instant lease_end{};
};

/// The only message that extends a lease. A shard closes a link whose lease has lapsed.
struct Renew {
  static constexpr MessageType kType{12};
  Instant sent{};
  Confirmation confirmation;  ///< What is new since the last Renew on this link.
  /// On the shard's clock, and at most one term after the sending, so that time on the way adds nothing.
  Instant lease_end{};
  bool anew = false;  ///< To an agent: the program has asked for a lease, so it need not have had one.
  std::vector<Voucher> vouchers;  ///< To an agent: those of the last Renewed.
};

struct Renewed {
  static constexpr MessageType kType{13};
  Instant sent{};
  Instant stamp{};                ///< As in ClientWelcome.
  std::vector<Voucher> vouchers;  ///< From an agent.
  Allowance allowance{};
  ClockId clock{};       ///< Which clock `stamp` was read from.
  bool attests = false;  ///< The shard passes reads on as a backup, and takes them as a primary.
  Duration lease{};      ///< The length that the next Renew may ask for. Zero leaves it as it was.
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
  Epoch epoch{};             ///< Of the client's Location for the page.
  Instant sent{};            ///< The client's clock, read after the program made the call.
  uint32_t patience_us = 0;  ///< How long the shard may park the access before it answers kBusy.
  Operation operation{};
  bool mapped = false;    ///< The client holds this shard's grant for the page.
  bool verify = false;    ///< An earlier answer failed its checksum, so check the stored page and mend it.
  uint64_t sequence = 0;  ///< Numbers the client's writes from 1. Every attempt at one write has the same.
  /// As in Request. For a plain write, how many of the client's earlier writes it supersedes: they were never
  /// sent, take effect just before it, and each count as a version. For read_range, the length.
  uint64_t operand = 0;
  uint32_t offset = 0;  ///< For read_range.
  uint32_t checksum = 0;
  Instant lease_end{};  ///< As in the last Renew before it. From then on the shard refuses the access.
  ClockId clock{};      ///< Which clock `sent` was read from.
  ClientId
      guest{};  ///< From an agent: whose access this is. `sequence` and `lease_end` are then that client's.
  uint64_t guest_nonce = 0;  ///< proof_of() its hello, so perhaps a ticket.
  // What the shard steers its allowance by.
  uint32_t shortest_us = 0;  ///< The link's shortest round trip.
  uint32_t queued_us = 0;    ///< How much longer the latest one took.
  Allowance used{};          ///< What the link had under way when that one began.
  // Only in a read that goes through the backup.
  ShardId primary{};  ///< Whom the backup passes it on to. All the rest speaks of the client's link there.
  uint64_t generation = 0;  ///< Of that link, which carries the answer.
  ClientId reader{};        ///< Whose link it is. The backup fills this in.
  Footprint heard;          ///< Likewise. As in PeerHello.
  /// Each client that this read serves had a cache lease for the region during its call. An older agent drops
  /// this, and an older shard ignores it.
  bool has_cache_lease = false;
};

/// Any verdict but the first two and kSealed says only that this attempt had no effect.
enum class Verdict : uint8_t {
  kDone,
  kConflict,
  kBusy,     ///< Try here again, after a pause.
  kNotHere,  ///< The client's Location is old or names another shard. A Mapping came first, if the shard has
             ///< one.
  kUnavailable,  ///< The run is being merged, or waits for its sources.
  kCorrupt,
  kFull,
  kSealed,       ///< No attempt at this write has landed, and none will.
  kNotAttested,  ///< From a backup that cannot pass a read on. The attempt goes on.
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
  Allowance allowance{};
  bool is_repeat = false;  ///< The outcome is that of an earlier attempt with this write's number.
  /// Level 6. This refusal would only be repeated, until a TryAgain comes on this link or the routes change.
  bool stands = false;
};

/// Level 6. Some refusal that stood no longer does.
struct TryAgain {
  static constexpr MessageType kType{19};
};

/// Where pages are. For each page the client keeps the Location with the highest epoch.
struct Mapping {
  static constexpr MessageType kType{16};
  Range range;
  Location location;
  bool granted = false;  ///< The client is now a holder, until a Revoke or the end of this link.
};

/// The client drops this shard's grants within `range`, keeps their locations as hints, and acknowledges.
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
