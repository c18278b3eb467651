#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <utility>

#include "host/access_window.h"
#include "host/lease.h"
#include "host/outcomes.h"
#include "host/write_order.h"
#include "protocol/directory_messages.h"
#include "protocol/health_timing.h"
#include "protocol/machine.h"
#include "protocol/probe_train.h"
#include "protocol/settings.h"
#include "protocol/stall_gauge.h"

namespace pagepool {

/// A member node and the host's current connection to it.
struct NodeLink {
  enum class State : uint8_t { kDown, kDialled, kUnvouched, kReady };

  /// A hello or Renew that awaits its answer. A link has one at a time.
  struct Question {
    Instant sent{};
    uint64_t order = 0;  ///< Among all questions and welcomes, since the clock may stand still.
  };

  [[nodiscard]] bool ready() const { return state == State::kReady; }
  /// On its way up for the first time, so worth waiting for.
  [[nodiscard]] bool opening() const { return !ready() && failures == 0; }

  NodeId node{};
  Address address;
  uint64_t process = 0;
  LinkId id{};
  State state = State::kDown;
  uint32_t failures = 0;  ///< Since a Renew was last answered.
  uint32_t writes = 0;    ///< Since the last Renew.
  bool renew_again = false;
  Duration term{};
  Instant stamp{};       ///< The latest reading of its clock that the node has sent.
  Instant stamp_read{};  ///< When we read that, on our clock.
  Instant lease_end{};   ///< What the last Renew asked for, on the node's clock.
  Instant due{};         ///< When to dial if down, and when to renew if ready.
  std::optional<Question> question;
  uint64_t welcomed = 0;   ///< The order of its welcome.
  Confirmation confirmed;  ///< All that its Renews have said.
  AccessWindow window;
  RangeMap<bool> grants;
  Range named;  ///< Of the last Mapping, unless an Answer has come since.
  StallGauge gauge;
  ProbeTrain train;
  bool heard_since_look = false;
};

/// Keeps a link to every member node, and the lease alive over them.
class NodeLinks {
 public:
  NodeLinks(Network& network, const Settings& settings, const HostProfile& profile, Lease& lease,
            const WriteOrder& writes)
      : network_(network), settings_(settings), nonce_(profile.nonce), lease_(lease), writes_(writes) {}

  /// Null unless it is a member, or its current link. Valid until the next update().
  [[nodiscard]] NodeLink* find(NodeId node) const { return find_in(by_node_, node); }
  [[nodiscard]] NodeLink* find(LinkId link) const { return find_in(by_link_, link); }

  void update(LifeId life, HostId host, const Members& members, Instant now);
  [[nodiscard]] bool on_welcome(NodeLink& link, const HostWelcome& welcome, Instant now);
  [[nodiscard]] bool on_renewed(NodeLink& link, const Renewed& renewed, Instant now);
  /// Asks for a renewal now, or as soon as the link's last question is answered.
  void renew(NodeLink& link, Instant now);
  void on_write_sent(NodeLink& link, Instant now);
  /// Closes a link that is of no more use, and plans to dial it again.
  void fail(NodeLink& link, Instant now);
  /// Closes every link. They are dialled again, at once, when a lease is wanted.
  void close_all(Instant now);
  /// No link of the old id stays open.
  void change_id(HostId host, Instant now) {
    host_ = host;
    close_all(now);
  }
  [[nodiscard]] Instant on_turn(Instant now);

  // node_links_health.cpp
  void examine(const Examine& examine, Instant now);
  [[nodiscard]] ProbeTrain::Echo on_echo(NodeLink& link, const Probe& probe, Bytes payload, Instant now);
  /// After each message from a node has been dealt with.
  void on_heard(NodeLink& link, Instant now);
  /// While the host is `busy` with accesses, finds out whether the nodes that keep them waiting have stalled.
  [[nodiscard]] Instant look_for_stalls(bool busy, Instant now);
  [[nodiscard]] std::vector<Trouble> take_troubles(Instant now);
  /// Whether it has been busy since the last call.
  [[nodiscard]] bool take_busy() { return std::exchange(was_busy_, false); }

  /// Whether a link has come up or gone down, or the lease has begun, since the last call.
  [[nodiscard]] bool take_changed() { return std::exchange(changed_, false); }
  [[nodiscard]] bool knows_members() const { return knows_members_; }
  [[nodiscard]] bool empty() const { return links_.empty(); }
  /// Whether every link has either failed or come up.
  [[nodiscard]] bool all_tried() const;
  [[nodiscard]] bool all_ready() const { return ready_ == links_.size(); }
  /// Any question that is asked from now on has a higher Question::order.
  [[nodiscard]] uint64_t order() const { return order_; }
  /// How many links have been closed so far.
  [[nodiscard]] uint64_t closed() const { return closed_; }

 private:
  template <typename Id>
  static NodeLink* find_in(const absl::flat_hash_map<Id, NodeLink*>& index, Id id) {
    const auto found = index.find(id);
    return found == index.end() ? nullptr : found->second;
  }

  void add(const Member& member, Instant now);
  void remove(NodeId node);
  void dial(NodeLink& link, Instant now);
  void close(NodeLink& link);
  void ask(NodeLink& link, Instant now);
  void make_ready(NodeLink& link, Instant now);
  void plan_renewal(NodeLink& link, Instant now);
  void count_renewal(NodeLink& link, Duration left, Instant now);
  void seek_vouchers(Instant now);
  void send_probe(NodeLink& link, Instant now);
  void excuse_own_pause(Instant now);
  [[nodiscard]] Instant tend(NodeLink& link, Instant now);

  Network& network_;
  const Settings& settings_;
  uint64_t nonce_;
  Lease& lease_;
  const WriteOrder& writes_;
  LifeId life_{};
  HostId host_{};
  std::map<NodeId, NodeLink> links_;
  absl::flat_hash_map<NodeId, NodeLink*> by_node_;  ///< Never iterated.
  absl::flat_hash_map<LinkId, NodeLink*> by_link_;  ///< Never iterated.
  uint64_t order_ = 0;
  uint64_t closed_ = 0;
  size_t ready_ = 0;
  size_t unvouched_ = 0;
  std::vector<Voucher> vouchers_;  ///< From an agent. They outlive its links.
  bool vouchers_wanted_ = false;
  bool changed_ = false;
  bool knows_members_ = false;
  Instant wake_ = kNever;
  Instant next_look_ = kNever;
  bool was_busy_ = false;
};

}  // namespace pagepool
