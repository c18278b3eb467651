#include "directory/term/views.h"

#include <absl/container/inlined_vector.h>

namespace pagepool::directory {
namespace {

/// Runs and members. A View is never split, so a turn may go over this by one View.
constexpr size_t kEntriesPerTurn = 16384;
constexpr size_t kIdsPerEntry = 16;

Member member_of(const NodeRecord& record) {
  Member member = record.member;
  member.process = record.process;
  return member;
}

std::vector<uint32_t> sealed_regions_of(const Table& table) {
  std::vector<uint32_t> sealed;
  for (const auto& [id, record] : table.regions()) {
    if (record.sealed) sealed.push_back(id);
  }
  return sealed;
}

}  // namespace

void Views::on_member(const NodeRecord& record) { common_.members.push_back(member_of(record)); }

void Views::on_retired(HostId host) {
  common_.retired.push_back(host);
  std::erase(common_.timed_out, host);
}

void Views::on_timed_out(HostId host) {
  common_.retired.push_back(host);
  common_.timed_out.push_back(host);
}

NodeId Views::reader_of(NodeId named) const {
  const Member& member = table_.node(named).record.member;
  return member.evicted ? member.heir : named;
}

void Views::on_run(const Run& run) {
  absl::InlinedVector<NodeId, 8> readers;
  const auto add_reader = [&](NodeId named) {
    const NodeId reader = reader_of(named);
    if (reader != kNoNode && std::ranges::find(readers, reader) == readers.end()) readers.push_back(reader);
  };
  for_each_named(run.placement, add_reader);
  table_.runs().for_each(run.range,
                         [&](Range /*range*/, const Placement& old) { for_each_named(old, add_reader); });
  for (const NodeId reader : readers) runs_[reader].push_back(run);
}

void Views::set_orders(absl::btree_map<NodeId, CopyOrders> orders) {
  for (const auto& [node, order] : orders) {
    const auto known = orders_.find(node);
    if (known == orders_.end() || known->second != order) answer(node);
  }
  orders_ = std::move(orders);
}

void Views::set_closed_region(uint32_t region, bool to_seal) {
  closed_to_seal_ = to_seal;
  closed_region_ = region;
  for (const auto& [id, node] : table_.nodes()) answer(id);
}

void Views::flush() {
  const bool concerns_hosts = !common_.members.empty() || !common_.sealed_regions.empty();
  if (concerns_hosts) {
    const Members members{false, common_.members, table_.position(), common_.sealed_regions};
    for (const LinkId link : host_links_) outbox_.send(link, members);
  }
  if (concerns_hosts || !common_.forgotten.empty() || !common_.retired.empty() || !common_.runs.empty() ||
      !common_.enrolled.empty()) {
    for (const auto& [id, node] : table_.nodes()) answer(id);
  }
  for (auto& [node, runs] : runs_) {
    if (table_.member(node) == nullptr || joined_.contains(node)) continue;
    View view = common_;
    // Dropped regions come last: nothing follows a drop.
    runs.insert(runs.end(), view.runs.begin(), view.runs.end());
    view.runs = std::move(runs);
    send(node, std::move(view));
  }
  runs_.clear();
  common_ = {};
}

void Views::send_complete() {
  if (joined_.empty()) return;
  flush();  // Or they would be told again, in the next View, what this one already holds.
  for (size_t entries = 0; !joined_.empty() && entries < kEntriesPerTurn;) {
    const NodeId node = joined_.extract(joined_.begin()).value();
    if (table_.member(node) == nullptr) continue;
    View view = complete_view(node);
    entries += view.runs.size() + view.members.size() + view.timed_out.size() / kIdsPerEntry;
    send(node, std::move(view));
  }
}

View Views::complete_view(NodeId node) const {
  View view{.complete = true, .sealed_regions = sealed_regions_of(table_)};
  RangeSet concerns;
  for (const auto& [id, listed] : table_.nodes()) {
    view.members.push_back(member_of(listed.record));
    if (reader_of(id) != node) continue;
    listed.runs.for_each(kEverything, [&](Range range, std::monostate in) { concerns.assign(range, in); });
  }
  concerns.for_each(kEverything, [&](Range concern, std::monostate /*in*/) {
    table_.runs().for_each(concern, [&](Range range, const Placement& run) {
      view.runs.push_back({range, run});
    });
  });
  for (const auto& [id, host] : table_.hosts()) view.enrolled.push_back({id, host.nonce});
  for (const auto& [id, host] : table_.timed_out()) view.timed_out.push_back(id);
  return view;
}

void Views::subscribe(LinkId host_link) {
  flush();
  Members members{
      .complete = true, .position = table_.position(), .sealed_regions = sealed_regions_of(table_)};
  for (const auto& [id, node] : table_.nodes()) {
    if (!node.evicted()) members.members.push_back(member_of(node.record));
  }
  outbox_.send(host_link, members);
  host_links_.insert(host_link);
}

// Clearing new memory stalls a core, so a node makes ready what a drain or a repair would bring it before
// either begins. The figure holds still meanwhile: pages in motion are held three times, and an emptied
// server counts until it has gone.
uint64_t Views::likely_pages(const NodeEntry& node) {
  constexpr double kUnevenness = 1.08;
  if (survey_.fires(watch_.now(), watch_.tick(), watch_.revision())) {
    uint64_t capacity = 0;
    uint64_t largest = 0;
    uint64_t draining = 0;
    for (const auto& [id, server] : table_.servers()) {
      capacity += server.capacity;
      largest = std::max(largest, server.capacity);
      if (server.is_draining()) draining += server.capacity;
    }
    if (table_.moves().empty()) pages_at_rest_ = watch_.pages_held();
    // No server takes both copies of a page.
    const uint64_t left = std::max({capacity - std::max(largest, draining), 2 * largest, uint64_t{1}});
    likely_fullness_ = kUnevenness * static_cast<double>(pages_at_rest_) / static_cast<double>(left);
  }
  if (node.server->is_draining() && node.server->usage.copies == 0) return 0;
  return static_cast<uint64_t>(likely_fullness_ * static_cast<double>(node.record.capacity_pages));
}

void Views::send(NodeId node, View view) {
  const LinkId link = watch_.contact(node).link;
  if (link == kNoLink) return;
  view.self = node;
  view.closed_region = closed_region_;
  view.closed_to_seal = closed_to_seal_;
  view.position = table_.position();
  view.horizon = table_.totals().horizon;
  view.newest = table_.totals().newest_node;
  view.life = table_.life();
  view.newest_host = table_.totals().newest_host;
  if (const auto order = orders_.find(node); order != orders_.end()) {
    view.pages_per_second = order->second.pages_per_second;
    view.drains = order->second.drains;
  }
  view.likely_pages = likely_pages(table_.node(node));
  outbox_.send(link, view);
}

}  // namespace pagepool::directory
