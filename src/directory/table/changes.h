// What the log and the snapshots are made of. Structs and variants grow only at their end, as
// docs/formats.md explains.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "protocol/directory_messages.h"
#include "protocol/levels.h"

namespace pagepool {

/// Names a server for as long as the table lists it, across restarts.
enum class ServerId : uint32_t {};

struct DrainOrder {
  bool active = false;
  bool paused = false;
  uint64_t bytes_per_second = 0;
  uint32_t batch = 0;  ///< Pages to an intent, or zero for Settings::move_range_pages.
  std::string replacement;
  uint64_t copies = 0;           ///< On the server when the drain began.
  bool allow_same_zone = false;  ///< A copy may join the other in its zone, if no other zone has room.

  bool operator==(const DrainOrder&) const = default;
};

enum class Ailment : uint8_t { kNone, kCutFromHosts, kCutFromOnlyHost, kCutFromServers, kStalls, kDropsOut };

struct HealthRecord {
  Ailment ailment{};
  uint32_t strikes = 0;  ///< How often it has been found sick lately, under this name.

  bool operator==(const HealthRecord&) const = default;
};

struct ServerRecord {
  ServerId id{};
  NodeProfile profile;  ///< Of the first shard of `process` to join.
  uint64_t process = 0;
  bool declared_dead = false;
  DrainOrder drain;
  HealthRecord health;
};

struct NodeRecord {
  Member member;
  ServerId server{};
  uint64_t process = 0;
  uint32_t shard = 0;
  uint64_t capacity_pages = 0;
  NodeId former{};  ///< From the Join that admitted it.
  bool dead = false;
  Levels levels;
};

/// Which call of which host asked for a change. Operators have no id.
struct Caller {
  HostId host{};
  uint64_t tag = 0;
};

struct FinishedCall {
  uint64_t tag = 0;
  Region region;
};

struct HostRecord {
  HostId id{};
  std::string name;
  uint64_t nonce = 0;
  std::vector<FinishedCall> calls;  ///< Its latest creates and drops that succeeded.
  Levels levels;
  HostId agent{};             ///< Through which it last enrolled, if any.
  HostId first{};             ///< The client's first id, if it has timed out and come back under this one.
  uint64_t timed_out_at = 0;  ///< The index at which it was retired for silence, if it was.
};

/// The id by which programs and operators know a client, which never changes.
[[nodiscard]] inline HostId client_id(const HostRecord& host) {
  return host.first != HostId{} ? host.first : host.id;
}

struct RegionRecord {
  Region region;
  uint64_t extent_pages = 0;
  bool ready = false;       ///< All of its runs are placed.
  uint64_t checkpoint = 0;  ///< The id of the one that it is made from, if any.
  bool restoring = false;   ///< Pages of that may be missing, so nobody can open it.
  bool sealed = false;
};

struct RebalanceOrder {
  bool enabled = true;
  bool paused = false;
  uint64_t bytes_per_second = 0;

  bool operator==(const RebalanceOrder&) const = default;
};

struct FinishRegion {
  uint32_t id = 0;
  Caller caller;
};

struct DropRegion {
  uint32_t id = 0;
  Caller caller;
};

struct ForgetNode {
  NodeId id{};
};

struct ForgetServer {
  ServerId id{};
};

struct RetireHost {
  HostId id{};
};

/// Marks a page as moved by hand, or ends that.
struct Pin {
  PageKey key = 0;
  bool held = false;
};

/// `start.index` changes came before the leader that drew `start.term`.
struct BeginTerm {
  Position start;
};

/// What cannot be told from the records that are left. It opens a snapshot.
struct Totals {
  uint64_t index = 0;
  Epoch horizon{};
  NodeId newest_node{};
  ServerId newest_server{};
  HostId newest_host{};
  uint32_t newest_region = 0;
  uint64_t evictions = 0;
  uint64_t last_eviction = 0;  ///< Its index.
};

/// A record replaces the one with its id.
using Change =
    std::variant<Run, ServerRecord, NodeRecord, HostRecord, RegionRecord, RebalanceOrder, FinishRegion,
                 DropRegion, ForgetNode, ForgetServer, RetireHost, Pin, BeginTerm, Totals>;

}  // namespace pagepool
