#include "directory/term/views.h"

#include <absl/container/inlined_vector.h>

namespace pagepool::directory {
namespace {

Member member_of(const NodeRecord& record) {
  Member member = record.member;
  member.process = record.process;
  return member;
}

}  // namespace

void Views::on_member(const NodeRecord& record) { common_.members.push_back(member_of(record)); }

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

void Views::set_limits(absl::btree_map<NodeId, uint64_t> limits) {
  if (limits == limits_) return;
  std::swap(limits, limits_);
  for (const auto& [node, limit] : limits) answer(node);
  for (const auto& [node, limit] : limits_) answer(node);
}

void Views::set_closed_region(uint32_t region) {
  closed_region_ = region;
  for (const auto& [id, node] : table_.nodes()) answer(id);
}

void Views::flush() {
  if (!common_.members.empty()) {
    const Members members{false, common_.members, table_.position()};
    for (const LinkId link : host_links_) outbox_.send(link, members);
  }
  if (!common_.members.empty() || !common_.forgotten.empty() || !common_.retired.empty() ||
      !common_.runs.empty() || common_.newest_host != HostId{}) {
    for (const auto& [id, node] : table_.nodes()) answer(id);
  }
  for (auto& [node, runs] : runs_) {
    if (table_.member(node) == nullptr) continue;
    View view = common_;
    // Dropped regions come last: nothing follows a drop.
    runs.insert(runs.end(), view.runs.begin(), view.runs.end());
    view.runs = std::move(runs);
    send(node, std::move(view));
  }
  runs_.clear();
  common_ = {};
}

void Views::send_complete(NodeId node) {
  View view{.complete = true};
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
  view.roster.horizon = HostId{raw(table_.totals().newest_host) + 1};
  for (const auto& [id, host] : table_.hosts()) view.roster.live.insert(view.roster.live.end(), id);
  send(node, std::move(view));
}

void Views::subscribe(LinkId host_link) {
  flush();
  Members members{.complete = true, .position = table_.position()};
  for (const auto& [id, node] : table_.nodes()) {
    if (!node.evicted()) members.members.push_back(member_of(node.record));
  }
  outbox_.send(host_link, members);
  host_links_.insert(host_link);
}

void Views::send(NodeId node, View view) {
  const LinkId link = watch_.contact(node).link;
  if (link == kNoLink) return;
  view.self = node;
  view.closed_region = closed_region_;
  view.position = table_.position();
  view.horizon = table_.totals().horizon;
  view.newest = table_.totals().newest_node;
  view.life = table_.life();
  view.newest_host = table_.totals().newest_host;
  if (const auto limit = limits_.find(node); limit != limits_.end()) view.pages_per_second = limit->second;
  // A replacement takes over a whole server's pages, and the mean counts it while it is still empty.
  if (!table_.node(node).server->is_draining()) view.likely_pages = watch_.mean_pages_held() / 3 * 4;
  outbox_.send(link, view);
}

}  // namespace pagepool::directory
