#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <vector>

#include "protocol/peer_messages.h"
#include "server/node_context.h"

namespace pagepool {

/// The links that this node dials to other nodes, their heartbeats, and which of them it suspects.
class Partners {
 public:
  struct Hooks {
    /// A link has been replaced, and what was sent on the old one may be lost.
    std::function<void(NodeId)> relinked;
    std::function<void(NodeId)> bulk_link_lost;
    /// The id below which this node has finished every write that it sent to the partner.
    std::function<uint64_t(NodeId)> finished_below;
  };

  /// The latest Pong: the partner will not take over for `term` after our clock read `asked`.
  struct Grant {
    uint64_t ping = 0;
    Instant asked{};
    Duration term{};
    ClockId clock{};
  };

  Partners(NodeContext& context, Hooks hooks) : context_(context), hooks_(std::move(hooks)) {}
  ~Partners();
  Partners(const Partners&) = delete;
  Partners& operator=(const Partners&) = delete;

  /// Lost if the node is evicted or its link is down.
  template <typename Message>
  void send(NodeId node, const Message& message, Bytes payload = {}) {
    if (const LinkId link = link_to(node); link != kNoLink) context_.network.send(link, message, payload);
  }
  /// The link that send() uses, or none. What is sent on one link arrives in order, up to where it broke.
  [[nodiscard]] LinkId link_to(NodeId node) {
    const Partner* partner = reach(node);
    return partner != nullptr ? partner->link : kNoLink;
  }
  /// The link for transfers, which is apart so that they never queue ahead of a write. None if the node is
  /// down.
  [[nodiscard]] LinkId bulk_link(NodeId node);
  void drop_bulk_link(NodeId node);

  /// Whether a write sent now has a fair chance of being confirmed.
  [[nodiscard]] bool takes_writes(NodeId node);
  [[nodiscard]] bool is_full(NodeId node);
  /// The node's latest grant. Asks for the next one in good time.
  [[nodiscard]] Grant grant_from(NodeId node);
  /// Asks for a grant in this turn, and wakes parked accesses when it comes.
  void request_grant(NodeId node);
  /// Times a round trip to the next partner in turn, for the copy budget.
  void probe();
  /// Links to the node, if there is no link yet.
  void meet(NodeId node) { std::ignore = reach(node); }
  /// The number of the latest Ping to anybody.
  [[nodiscard]] uint64_t pings() const { return pings_; }

  /// Who is at the other end of a link that this node dialled, or none.
  [[nodiscard]] NodeId node_at(LinkId link) const;
  void on_pong(NodeId node, const Pong& pong);
  void on_close(LinkId link);
  /// Pings everybody. Links to `named` are kept up, and others are closed once they fall idle.
  void on_heartbeat(const absl::btree_set<NodeId>& named);
  void on_turn();
  void drop_evicted();

  [[nodiscard]] std::vector<NodeId> suspects() const;
  /// True once after each new suspicion.
  [[nodiscard]] bool take_news() { return std::exchange(news_, false); }

 private:
  struct Partner {
    LinkId link = kNoLink;
    LinkId bulk = kNoLink;
    Instant dialled{};
    Instant heard{};
    Instant pinged{};
    Instant needed{};
    uint32_t missed_heartbeats = 0;
    uint32_t breaks = 0;  ///< Since it was last heard.
    bool suspected = false;
    bool full = false;
    bool grant_wanted = false;
    uint64_t awaited_ping = 0;  ///< Parked reads wait for the answer to this one.
    Grant grant;
    Duration shortest = Duration::max();  ///< Of its round trips.
    uint64_t probe = 0;                   ///< The number of the last Ping that was one.
  };

  [[nodiscard]] Partner* reach(NodeId node);
  [[nodiscard]] LinkId dial(NodeId node);
  void redial(NodeId node, Partner& partner);
  void hang_up(LinkId& link);
  void ping(NodeId node, Partner& partner);
  void suspect(Partner& partner);
  template <typename Test>
  void drop_if(Test test);

  NodeContext& context_;
  Hooks hooks_;
  absl::btree_map<NodeId, std::unique_ptr<Partner>> partners_;
  absl::btree_map<LinkId, NodeId> links_;
  uint64_t pings_ = 0;
  NodeId last_probed_{};
  bool grants_wanted_ = false;
  bool news_ = false;
};

}  // namespace pagepool
