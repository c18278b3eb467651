#pragma once

#include <absl/container/btree_map.h>

#include "protocol/peer_messages.h"
#include "server/node_context.h"

namespace pagepool {

/// The links that others have dialled to this node, except hosts' sessions, and the read leases granted on
/// them.
class Callers {
 public:
  struct Caller {
    Role role{};
    NodeId node{};  ///< None until its hello.
    Instant heard{};
  };

  explicit Callers(NodeContext& context) : context_(context) {}
  ~Callers();
  Callers(const Callers&) = delete;
  Callers& operator=(const Callers&) = delete;

  void accept(LinkId link, Role role) { callers_[link] = {role, kNoNode, context_.now}; }
  /// Null unless `link` is one of these.
  [[nodiscard]] const Caller* hear(LinkId link);
  [[nodiscard]] bool has(LinkId link) const { return callers_.contains(link); }
  void on_hello(LinkId link, const PeerHello& hello);
  /// If the hello is from a host of this pool, gives up the link, for a session. Otherwise closes it.
  [[nodiscard]] bool hand_over(LinkId link, const HostHello& hello);
  void on_ping(LinkId link, NodeId node, const Ping& ping);
  void close(LinkId link);
  /// Closes the links of evicted nodes, which so get no further lease and replicate nothing here, and idle
  /// links.
  void prune();

  /// From when no evicted node can be reading under a lease from this one.
  [[nodiscard]] Instant evicted_leases_end() const { return evicted_leases_end_; }
  /// From when nobody can.
  [[nodiscard]] Instant all_leases_end() const { return all_leases_end_; }

 private:
  NodeContext& context_;
  absl::btree_map<LinkId, Caller> callers_;
  absl::btree_map<NodeId, Instant> lease_ends_;
  Instant evicted_leases_end_{};
  Instant all_leases_end_{};
};

}  // namespace pagepool
