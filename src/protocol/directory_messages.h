// Between the directory and nodes, hosts and operators. They dial each directory in turn until one leads.
// A directory that does not lead closes the link. The leader says nothing that is not yet committed.
#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "protocol/bottleneck.h"
#include "protocol/frame.h"
#include "protocol/health_messages.h"
#include "protocol/placement.h"

namespace pagepool {

/// The last word to a node, host or operator whose Bookmark is not in the directory's history.
struct Disowned {
  static constexpr MessageType kType{49};
  std::string reason;
};

// Nodes

/// What an operator tells a shard about itself.
struct NodeProfile {
  std::string server;  ///< The name that all shards of one process share.
  std::string zone;
  uint32_t shard = 0;
  uint32_t shards = 1;
  Address address;
  uint64_t capacity_pages = 0;
  bool overcommit = false;  ///< Regions may reserve more than the capacity.
};

/// The first message on a link. The answer is a complete View, Evicted, Refused or Disowned.
struct Join {
  static constexpr MessageType kType{50};
  NodeProfile profile;
  uint64_t process = 0;  ///< Drawn at random by each start of a server, and shared by its shards.
  NodeId node{};         ///< Who the shard is, or none to become a new member.
  /// Who it was last. With `process` and the shard's number, makes a repeated Join harmless.
  NodeId former{};
  std::vector<NodeId> remnants;  ///< Its evicted selves whose copies it still has.
  Position position;             ///< Of the last View that it applied.
  LifeId life{};                 ///< Likewise.
};

/// A host that is not retired, and the nonce of the client that was given its id.
struct LiveHost {
  HostId id{};
  uint64_t nonce = 0;
};

/// What a node needs of the table: everything if `complete`, and otherwise what changed since the last View.
/// The leader answers each Report with one, even if nothing changed. It is applied in the order of its
/// fields.
struct View {
  static constexpr MessageType kType{51};
  bool complete = false;
  NodeId self{};
  Position position;
  Epoch horizon{};  ///< The highest epoch handed out by `position`.
  NodeId newest{};  ///< The highest node id handed out. One up to here that is not a member is evicted.
  std::vector<Member> members;
  std::vector<NodeId> forgotten;  ///< Evicted nodes that no lineage names any more.
  std::vector<LiveHost> enrolled;
  std::vector<HostId> retired;
  /// Each change to a run whose old or new placement has a copy on this node, or a remnant of it in its
  /// lineage.
  std::vector<Run> runs;
  /// Limits the moves and backup moves that this node sends, all together. Zero is no limit.
  uint64_t pages_per_second = 0;
  uint64_t likely_pages = 0;  ///< How many pages the node would hold if one server were to leave.
  LifeId life{};
  HostId newest_host{};  ///< The highest host id handed out. One up to here that is not live is retired.
  /// A region that is about to be dropped, or zero. The node refuses its accesses until a View says
  /// otherwise.
  uint32_t closed_region = 0;
  bool drains = false;  ///< Some move that this node sends belongs to a drain, and not to the rebalancer.
  /// `closed_region` is about to be sealed instead, so the node refuses only its writes.
  bool closed_to_seal = false;
  std::vector<uint32_t> sealed_regions;
  /// Retired hosts whose clients may come back under a new id. A later `retired` takes one off this list.
  std::vector<HostId> timed_out;
};

struct Evicted {
  static constexpr MessageType kType{52};
};

/// The server exits and prints the reason.
struct Refused {
  static constexpr MessageType kType{53};
  std::string reason;
};

/// An estimate of the accesses to a page, or to the extent that starts there, since the last Report with a
/// sample.
struct Heat {
  PageKey key = 0;
  uint64_t accesses = 0;
};

/// Sent at each heartbeat, and at once when `suspects` grows or a retirement or a region's closing takes
/// hold.
struct Report {
  static constexpr MessageType kType{54};
  /// The node has applied the table up to this index, and has no unfinished write of a host retired by then.
  /// Its leases to the nodes evicted by then have run out, and it has no unfinished write to a region that
  /// is closed to be sealed.
  uint64_t settled = 0;
  std::vector<NodeId> suspects;  ///< Partners that are silent, or whose link broke and has not come back.
  uint64_t pages_held = 0;
  uint64_t accesses = 0;    ///< Since this shard started.
  uint64_t pages_sent = 0;  ///< By transfers, since this shard started.
  Duration sampled{};  ///< The time that the two lists cover: about a second, or zero if there is no sample.
  std::vector<Heat> extents;
  std::vector<Heat> hot_pages;
  Bottleneck sending{};  ///< What its copies were waiting for, at the moment of this Report.
  Bottleneck receiving{};
  /// The hosts that have a lease here, in a few Reports of each `host_retirement`. Otherwise empty.
  std::vector<HostId> leased_hosts;
  std::vector<Trouble> troubles;  ///< With its partners, and the nodes that it examines.
};

// The three requests below are answered only by the change that they cause, and are sent again on a new link.
// The directory ignores one that names an intent or epoch that is no longer the run's.

/// The source has frozen `range`, which starts at the intent's cursor, and the target has confirmed all of
/// it.
struct Publish {
  static constexpr MessageType kType{55};
  Range range;
  Epoch since{};
};

/// The source gives up what is left of the intent within `range`.
struct Abandon {
  static constexpr MessageType kType{56};
  Range range;
  Epoch since{};
};

/// The primary has copied all of `range` to the incoming backup, or found it full if `failed`.
struct Filled {
  static constexpr MessageType kType{57};
  Range range;
  Epoch epoch{};
  bool failed = false;
  bool sender_is_full = false;  ///< With `failed`: it is the primary that has no room for a merge's pages.
};

// Hosts

/// The first message on a link. The answer is Disowned, or Enrolled and then Members as they change.
struct Enrol {
  static constexpr MessageType kType{70};
  std::string name;
  /// Drawn at random by each client. Makes a repeated Enrol harmless, and proves `host`.
  uint64_t nonce = 0;
  HostId host{};  ///< None to become a new incarnation.
  Bookmark seen;  ///< Where the last id that it was told comes from.
};

/// Also sent unasked when the host is retired for good.
struct Enrolled {
  static constexpr MessageType kType{71};
  HostId host{};
  bool retired = false;
  Bookmark at;
  /// If the client has timed out, `host` is a new id. This is then its first, which programs and operators
  /// use.
  HostId first{};
};

/// If `complete`, these are all the nodes that are not evicted.
struct Members {
  static constexpr MessageType kType{72};
  bool complete = false;
  std::vector<Member> members;
  Position position;
  std::vector<uint32_t> sealed_regions;  ///< All if `complete`, and otherwise those that are newly so.
};

/// The host's keep-alive, which the directory echoes with no waits.
struct Presence {
  static constexpr MessageType kType{73};
  bool expired = false;  ///< The host's lease has lapsed and the program has not renewed.
  /// Accesses since the last Presence: entry i counts those that took from 2^(i/4) to 2^((i+1)/4)
  /// microseconds.
  std::vector<uint32_t> waits;
  MachineId machine{};  ///< With none, the host has no say in which servers are sick.
  std::vector<Trouble> troubles;
  bool busy = false;  ///< Its links have carried accesses since the last Presence.
};

/// Retires the sender.
struct Leave {
  static constexpr MessageType kType{74};
};

enum class RegionVerb : uint8_t {
  kCreate,
  kOpen,
  kDrop,
  kList,
  kLocate,
  kRestore,        ///< Creates a region that nobody can open yet, or joins the one from the same checkpoint.
  kFinishRestore,  ///< Lets hosts open it. `key` is one of its pages, in case the name has been used again.
  kListRestores,   ///< The regions that kList leaves out.
  kSeal,           ///< `key` is as for kFinishRestore.
  kListSealed,
};

[[nodiscard]] constexpr bool is_listing(RegionVerb verb) {
  return verb == RegionVerb::kList || verb == RegionVerb::kListRestores || verb == RegionVerb::kListSealed;
}

/// A host sends it again, unchanged, on a new link, and gets the first outcome of a create or drop.
struct RegionCall {
  static constexpr MessageType kType{75};
  uint64_t tag = 0;  ///< Rises with each call of one host.
  RegionVerb verb{};
  std::string name;
  uint64_t pages = 0;       ///< To create.
  PageKey key = 0;          ///< To locate: the layout of its whole extent comes back.
  uint64_t checkpoint = 0;  ///< To restore: its id, which is never zero.
};

struct LocatedRun {
  Range range;
  Location location;
};

struct RegionReply {
  static constexpr MessageType kType{76};
  uint64_t tag = 0;
  Status status{};
  std::string message;
  std::vector<Region> regions;
  std::vector<LocatedRun> layout;
  Position position;    ///< Only with a layout.
  bool sealed = false;  ///< Likewise.
};

// Operators

/// A JSON object with a "command". Every command may be repeated safely.
struct AdminCall {
  static constexpr MessageType kType{90};
  std::string json;
  Bookmark seen;  ///< From the last reply, so that a command which waits stays with one pool.
};

struct AdminReply {
  static constexpr MessageType kType{91};
  std::string json;
  Bookmark at;
};

}  // namespace pagepool
