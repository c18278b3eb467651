#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <vector>

#include "protocol/host_messages.h"
#include "server/links/host_clock.h"
#include "server/node_context.h"

namespace pagepool {

/// One host's link to this node, and its lease here.
struct Session {
  LinkId link{};
  HostId host{};
  Instant lease_end{};
  bool leased = false;  ///< False while a host that had no lease here has yet to ask for one.
  uint64_t fence = 0;   ///< The revocation of everything that the host must acknowledge before it is served.
  bool holds = false;   ///< It has been granted a mapping since all of its mappings were last revoked.
  uint64_t announcements_told = 0;
  HostClock clock;
};

/// The hosts that are linked to this node. A host has at most one session.
class Sessions {
 public:
  explicit Sessions(NodeContext& context) : context_(context) {}
  ~Sessions();
  Sessions(const Sessions&) = delete;
  Sessions& operator=(const Sessions&) = delete;

  /// Answers the hello, or closes the link.
  void open(LinkId link, const HostHello& hello);
  /// Extends the lease, and answers.
  void renew(Session& session, const Renew& request);
  /// The link's session if its lease holds. One that has lapsed is ended. The pointer is good until a session
  /// opens.
  [[nodiscard]] Session* find(LinkId link);
  [[nodiscard]] bool is_running(Instant lease_end) const;
  void end(LinkId link);
  /// Ends the sessions that have lapsed, and forgets the hosts that are retired.
  void prune();

  [[nodiscard]] std::vector<HostId> leased_hosts() const;
  /// The links whose sessions hold mappings, which from now on count as holding none.
  [[nodiscard]] std::vector<LinkId> take_holders();
  [[nodiscard]] size_t size() const { return sessions_.size(); }

 private:
  /// Outlives sessions, so that a hello which was overtaken by a later one is refused.
  struct KnownHost {
    uint64_t generation = 0;
    LinkId link = kNoLink;
    Instant lease_end = Instant::min();
  };

  NodeContext& context_;
  absl::flat_hash_map<LinkId, Session> sessions_;
  absl::btree_map<HostId, KnownHost> hosts_;
};

}  // namespace pagepool
