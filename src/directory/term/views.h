#pragma once

#include "directory/term/outbox.h"
#include "directory/term/trigger.h"
#include "directory/term/watch.h"

namespace pagepool::directory {

/// How a node is to send its moves and backup moves.
struct CopyOrders {
  uint64_t pages_per_second = 0;  ///< Zero is no limit.
  bool drains = false;
  bool operator==(const CopyOrders&) const = default;
};

/// Collects what each node and host has yet to hear of the table, and sends it as one message a commit.
class Views {
 public:
  Views(const Table& table, const Watch& watch, Outbox& outbox)
      : table_(table), watch_(watch), outbox_(outbox) {}

  /// Called before the table takes the change.
  void on_run(const Run& run);
  void on_member(const NodeRecord& record);
  void on_forgotten(NodeId node) { common_.forgotten.push_back(node); }
  /// Nodes refuse a host that they have not heard of, so they are told before it gets their addresses.
  void on_enrolled(LiveHost host) { common_.enrolled.push_back(host); }
  void on_retired(HostId host);
  void on_timed_out(HostId host);
  void on_dropped(Range keys) { common_.runs.push_back({keys, {}}); }
  void on_sealed(uint32_t region) { common_.sealed_regions.push_back(region); }
  /// The node gets a View at the next flush, even an empty one.
  void answer(NodeId node) { runs_.try_emplace(node); }
  /// For each node that sends a move.
  void set_orders(absl::btree_map<NodeId, CopyOrders> orders);
  /// Tells every node to refuse accesses to `region`, or to none if it is zero. For a seal, only writes.
  void set_closed_region(uint32_t region, bool to_seal = false);

  void flush();
  /// The node has a new link, on which its first View must be a complete one.
  void on_join(NodeId node) { joined_.insert(node); }
  /// Sends some of those. A new leader owes one to every node, and together they hold the table twice over.
  void send_complete();
  [[nodiscard]] bool is_behind() const { return !joined_.empty(); }
  /// Sends the members, and from now on their changes.
  void subscribe(LinkId host_link);
  void unsubscribe(LinkId host_link) { host_links_.erase(host_link); }

 private:
  [[nodiscard]] NodeId reader_of(NodeId named) const;
  [[nodiscard]] uint64_t likely_pages(const NodeEntry& node);
  [[nodiscard]] View complete_view(NodeId node) const;
  void send(NodeId node, View view);

  const Table& table_;
  const Watch& watch_;
  Outbox& outbox_;
  View common_;  ///< The part that every node gets.
  std::map<NodeId, std::vector<Run>> runs_;
  absl::btree_map<NodeId, CopyOrders> orders_;
  uint32_t closed_region_ = 0;
  bool closed_to_seal_ = false;
  absl::btree_set<NodeId> joined_;
  absl::btree_set<LinkId> host_links_;
  uint64_t pages_at_rest_ = 0;  ///< What all nodes held when no move was last under way.
  double likely_fullness_ = 0;
  Trigger survey_;
};

}  // namespace pagepool::directory
