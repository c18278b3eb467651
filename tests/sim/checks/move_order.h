#pragma once

#include <map>

#include "checks/arrivals.h"
#include "checks/committed_table.h"

namespace pagepool::sim {

/// The five steps of a move, in order for every page, judged from messages, commits and stores:
/// 1. No page is copied while a host holds its mapping, unless that host has missed the deadline and is
/// refused.
/// 2. No page is served between its copy and the verdict, unless the source gives up before it asks.
/// 3. The source asks to publish only what the target has confirmed, and only that is committed.
/// 4. The target serves only after the commit. Ownership checks this for every node.
/// 5. The source frees its copy only after the target has said that it serves.
class MoveOrder final : public NodeObserver {
 public:
  MoveOrder(Pool& pool, CommittedTable& table, const Arrivals& arrivals);

 private:
  struct Revocation {
    uint64_t id;
    Instant due;
    std::vector<Range> grants;
    Time ignored = kEndOfTime;  ///< When the node went on without an acknowledgement.
  };

  struct Holder {
    const Socket* socket = nullptr;
    RangeMap<bool> grants;
    std::vector<Revocation> unanswered;
  };

  enum class Step : uint8_t { kCopied, kConfirmed, kAsked, kThawed };

  struct Progress {
    Epoch since;
    uint64_t transfer;
    Step step;

    bool operator==(const Progress&) const = default;
  };

  /// A page that the source has asked to publish, and has yet to hear the target serves.
  struct Kept {
    PageKey key;
    Epoch since;
    NodeId source;
    NodeId target;
  };

  struct Source {
    std::map<LinkId, Holder> holders;
    RangeMap<Progress> progress;
    std::vector<Kept> kept;
  };

  void on_node_sent(Node& node, Socket& socket, const Frame& frame) override;
  void on_node_given(Node& node, Socket& socket, const Frame& frame) override;
  void on_node_step(Node& node) override;

  void on_message(Node& node, Socket& socket, const Mapping& mapping);
  void on_message(Node& node, Socket& socket, const Revoke& revoke);
  void on_message(Node& node, Socket& socket, const Pages& pages);
  void on_message(Node& node, Socket& socket, const Publish& publish);
  void on_message(Node& node, Socket& socket, const Replicate& write);
  void on_answer(Node& node, Socket& socket, const Revoked& revoked);
  void on_answer(Node& node, Socket& socket, const PagesReceived& received);
  void on_answer(Node& node, Socket& socket, const Handover& handover);
  void on_served(Node& node, Range range);
  void check_not_fenced(const Node& node, const Socket& socket, Time arrived);
  void check_commit(Range range, const Placement& before, const Placement& after);
  [[nodiscard]] bool may_free(const Node& source, const Kept& kept) const;

  Pool& pool_;
  const CommittedTable& table_;
  const Arrivals& arrivals_;
  std::map<const Node*, Source> sources_;
};

}  // namespace pagepool::sim
