#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/check.h"
#include "checks/scan_check.h"
#include "pool/node.h"
#include "world/describe.h"

namespace pagepool::sim {

/// An Observer of nodes alone.
class NodeObserver : public Observer {
 protected:
  virtual void on_node_sent(Node& /*node*/, Socket& /*socket*/, const Frame& /*frame*/) {}
  virtual void on_node_given(Node& /*node*/, Socket& /*socket*/, const Frame& /*frame*/) {}
  virtual void on_node_step(Node& /*node*/) {}

 private:
  void on_sent(Socket& from, const Frame& frame) final {
    if (Node* node = as_node(*from.owner)) on_node_sent(*node, from, frame);
  }
  void on_delivered(Socket& to, const Frame& frame) final {
    if (Node* node = as_node(*to.owner)) on_node_given(*node, to, frame);
  }
  void on_step(Actor& actor) final {
    if (Node* node = as_node(actor)) on_node_step(*node);
  }
};

/// Remembers each Access that a node was given, since an Answer names only its tag.
class Arrivals final : public NodeObserver {
 public:
  struct Arrival {
    Access access;
    Time time;
    Range pages;  ///< Those that its answer speaks of.
    bool answered = false;
  };

  /// Calls `handle(arrival, answer)` if `frame` is an Answer that carries out an access.
  template <typename Handle>
  void if_served(const Socket& socket, const Frame& frame, Handle&& handle) const {
    if_holds<Answer>(frame, [&](const Answer& answer) {
      if (answer.verdict <= Verdict::kConflict)
        handle(arrivals_.at(std::pair{socket.id, answer.tag}), answer);
    });
  }

  /// When a primary first sent `host`'s latest write of a page to a backup, which fixed that write's outcome.
  [[nodiscard]] Time ordered_at(HostId host, PageKey key) const {
    const auto found = ordered_.find(std::pair{host, key});
    return found != ordered_.end() ? found->second.time : kEndOfTime;
  }

  /// When a node was last given an access that it answered with the plain write by `host` that made
  /// `version`.
  [[nodiscard]] Time last_asked_for(const Actor& host, PageKey key, uint64_t version) const {
    const auto found = asked_.find(std::tuple{&host, key, version});
    return found != asked_.end() ? found->second : kEndOfTime;
  }

 private:
  struct Ordered {
    uint64_t sequence = 0;
    Time time;
  };

  void on_node_given(Node& node, Socket& socket, const Frame& frame) override {
    if_holds<Access>(frame, [&](const Access& access) {
      arrivals_[{socket.id, access.tag}] = {access, node.world().now(), only(access.key)};
    });
  }

  void on_node_sent(Node& node, Socket& socket, const Frame& frame) override {
    if_holds<Replicate>(frame, [&](const Replicate& write) {
      Ordered& latest = ordered_[{write.record.host, write.record.key}];
      if (write.record.sequence > latest.sequence) latest = {write.record.sequence, node.world().now()};
    });
    if_holds<Answer>(frame, [&](const Answer& answer) {
      const auto found = arrivals_.find(std::pair{socket.id, answer.tag});
      POOL_CHECK(found != arrivals_.end() && !std::exchange(found->second.answered, true),
                 "{} answers an access that is not waiting", node.name());
      Arrival& arrival = found->second;
      if (arrival.access.operation == Operation::scan && answer.verdict == Verdict::kDone) {
        arrival.pages.end = arrival.pages.first + scan_in(frame.payload).covered;
      }
      if (arrival.access.operation == Operation::write && answer.verdict == Verdict::kDone) {
        // It also stands for the writes that it superseded, which its operand counts.
        for (uint64_t back = 0; back <= arrival.access.operand; ++back) {
          Time& asked = asked_[{socket.peer->owner, arrival.access.key, answer.version - back}];
          asked = std::max(asked, arrival.time);
        }
      }
    });
  }

  absl::flat_hash_map<std::pair<LinkId, uint64_t>, Arrival> arrivals_;
  absl::flat_hash_map<std::pair<HostId, PageKey>, Ordered> ordered_;
  absl::flat_hash_map<std::tuple<const Actor*, PageKey, uint64_t>, Time> asked_;
};

}  // namespace pagepool::sim
