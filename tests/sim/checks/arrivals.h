#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/check.h"
#include "checks/scan_check.h"
#include "pool/agents.h"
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
    std::vector<std::byte> steps;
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

  /// When a primary first sent a backup the write that `host` was told has `version` or conflicts with it.
  /// That fixed the write's outcome.
  [[nodiscard]] Time ordered_at(const Actor& host, PageKey key, uint64_t version, bool conflict) const {
    const auto found = outcomes_.find(std::tuple{&host, key, version, conflict});
    return found != outcomes_.end() ? found->second : kEndOfTime;
  }

  /// When a node was last given an access that it answered with a write by `host` that ended at
  /// `version`, and that was plain or went as one with others.
  [[nodiscard]] Time last_asked_for(const Actor& host, PageKey key, uint64_t version) const {
    const auto found = asked_.find(std::tuple{&host, key, version});
    return found != asked_.end() ? found->second : kEndOfTime;
  }

 private:
  struct Ordered {
    std::vector<NodeId> primaries;  ///< A new primary that has no record of the write orders it anew.
    Time time;
  };

  void on_node_given(Node& node, Socket& socket, const Frame& frame) override {
    if_holds<Access>(frame, [&](const Access& access, Bytes payload) {
      const Bytes steps = is_small_write(access.operation) ? payload : Bytes{};
      arrivals_[{socket.id, access.tag}] = {
          access, node.world().now(), only(access.key), {steps.begin(), steps.end()}};
    });
  }

  void on_node_sent(Node& node, Socket& socket, const Frame& frame) override {
    if_holds<Replicate>(frame, [&](const Replicate& write) {
      Ordered& ordered = ordered_[{write.record.host, write.record.sequence}];
      if (std::ranges::count(ordered.primaries, node.id()) > 0) return;
      ordered.primaries.push_back(node.id());
      ordered.time = node.world().now();
    });
    if_holds<Answer>(frame, [&](const Answer& answer, Bytes payload) {
      const auto found = arrivals_.find(std::pair{socket.id, answer.tag});
      POOL_CHECK(found != arrivals_.end() && !std::exchange(found->second.answered, true),
                 "{} answers an access that is not waiting", node.name());
      Arrival& arrival = found->second;
      if (arrival.access.operation == Operation::scan && answer.verdict == Verdict::kDone) {
        arrival.pages.end = arrival.pages.first + scan_in(frame.payload).covered;
      }
      if (is_write(arrival.access.operation) && answer.verdict <= Verdict::kConflict)
        note_outcome(client_of(*socket.peer->owner, arrival.access), arrival, answer, payload);
    });
  }

  void note_outcome(const Client& host, const Arrival& arrival, const Answer& answer, Bytes findings) {
    const Access& access = arrival.access;
    const auto ordered = ordered_.find(std::pair{HostId{host.id()}, access.sequence});
    const bool is_plain = access.operation == Operation::write;
    std::vector<Outcome> outcomes;
    if (is_small_write(access.operation)) {
      POOL_CHECK(outcomes_of(arrival.steps, findings, answer.version, outcomes),
                 "an answer does not fit its steps");
    } else {
      // A plain write also stands for the writes that it superseded, which its operand counts.
      const Status status = answer.verdict == Verdict::kConflict ? Status::conflict : Status::ok;
      for (uint64_t back = 0; back <= (is_plain ? access.operand : 0); ++back)
        outcomes.push_back({status, answer.version - back});
    }
    for (const Outcome& outcome : outcomes) {
      Time& fixed = outcomes_[{&host, access.key, outcome.version, outcome.status == Status::conflict}];
      fixed = std::max(fixed, ordered != ordered_.end() ? ordered->second.time : kEndOfTime);
      if (!is_plain && outcomes.size() == 1) continue;
      Time& asked = asked_[{&host, access.key, outcome.version}];
      asked = std::max(asked, arrival.time);
    }
  }

  absl::flat_hash_map<std::pair<LinkId, uint64_t>, Arrival> arrivals_;
  absl::flat_hash_map<std::pair<HostId, uint64_t>, Ordered> ordered_;  ///< By sequence number.
  absl::flat_hash_map<std::tuple<const Actor*, PageKey, uint64_t, bool>, Time> outcomes_;
  absl::flat_hash_map<std::tuple<const Actor*, PageKey, uint64_t>, Time> asked_;
};

}  // namespace pagepool::sim
