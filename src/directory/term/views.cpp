#include "directory/term/views.h"

#include <absl/container/inlined_vector.h>

namespace pagepool::directory {
namespace {

/// Runs and members. A View is never split, so a turn may go over this by one View.
constexpr size_t kEntriesPerTurn = 16384;
constexpr size_t kIdsPerEntry = 16;

Member member_of(const ShardRecord& record) {
  Member member = record.member;
  member.process = record.process;
  member.dead = record.dead;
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

void Views::on_member(const ShardRecord& record) { common_.members.push_back(member_of(record)); }

void Views::on_enrolled(LiveClient client) {
  client_parts_.reset();
  common_.enrolled.push_back(client);
}

void Views::on_retired(ClientId client) {
  client_parts_.reset();
  common_.retired.push_back(client);
  std::erase(common_.timed_out, client);
}

void Views::on_timed_out(ClientId client) {
  client_parts_.reset();
  common_.retired.push_back(client);
  common_.timed_out.push_back(client);
}

ShardId Views::reader_of(ShardId named) const {
  const Member& member = table_.shard(named).record.member;
  return member.evicted ? member.successor : named;
}

void Views::on_run(const Run& run) {
  absl::InlinedVector<ShardId, 8> readers;
  const auto add_reader = [&](ShardId named) {
    const ShardId reader = reader_of(named);
    if (reader != kNoShard && std::ranges::find(readers, reader) == readers.end()) readers.push_back(reader);
  };
  for_each_named(run.placement, add_reader);
  table_.runs().for_each(run.range,
                         [&](Range /*range*/, const Placement& old) { for_each_named(old, add_reader); });
  for (const ShardId reader : readers) runs_[reader].push_back(run);
}

void Views::set_orders(absl::btree_map<ShardId, CopyOrders> orders) {
  for (const auto& [shard, order] : orders) {
    const auto known = orders_.find(shard);
    if (known == orders_.end() || known->second != order) answer(shard);
  }
  orders_ = std::move(orders);
}

void Views::set_closed_region(uint32_t region, bool to_seal) {
  closed_to_seal_ = to_seal;
  closed_region_ = region;
  for (const auto& [id, shard] : table_.shards()) answer(id);
}

void Views::set_format_level(uint32_t level) {
  format_level_ = level;
  format_level_is_news_ = true;
}

void Views::flush() {
  const bool concerns_clients = std::exchange(format_level_is_news_, false) || !common_.members.empty() ||
                                !common_.sealed_regions.empty() || !common_.settings.empty();
  if (concerns_clients) {
    const Members members{false,         common_.members, table_.position(), common_.sealed_regions,
                          format_level_, common_.settings};
    for (const LinkId link : client_links_) outbox_.send(link, members);
  }
  if (concerns_clients || !common_.forgotten.empty() || !common_.retired.empty() || !common_.runs.empty() ||
      !common_.enrolled.empty()) {
    for (const auto& [id, shard] : table_.shards()) answer(id);
  }
  for (auto& [shard, runs] : runs_) {
    if (table_.member(shard) == nullptr || joined_.contains(shard)) continue;
    View view = common_;
    // Dropped regions come last: nothing follows a drop.
    runs.insert(runs.end(), view.runs.begin(), view.runs.end());
    view.runs = std::move(runs);
    send(shard, std::move(view));
  }
  runs_.clear();
  common_ = {};
}

void Views::send_complete() {
  if (joined_.empty()) return;
  flush();  // Or they would be told again, in the next View, what this one already holds.
  for (size_t entries = 0; !joined_.empty() && entries < kEntriesPerTurn;) {
    const auto joined = joined_.extract(joined_.begin());
    const ShardId shard = joined.key();
    if (table_.member(shard) == nullptr) continue;
    View view = complete_view(shard);
    if (!client_parts_) client_parts_.emplace(table_);
    client_parts_->add_to(view, joined.mapped());
    entries += view.runs.size() + view.members.size() +
               (view.enrolled.size() + view.timed_out.size()) / kIdsPerEntry;
    send(shard, std::move(view));
  }
}

View Views::complete_view(ShardId shard) const {
  View view{
      .complete = true, .sealed_regions = sealed_regions_of(table_), .settings = table_.settings().values};
  RangeSet concerns;
  for (const auto& [id, listed] : table_.shards()) {
    view.members.push_back(member_of(listed.record));
    if (reader_of(id) != shard) continue;
    listed.runs.for_each(kEverything, [&](Range range, std::monostate in) { concerns.assign(range, in); });
  }
  concerns.for_each(kEverything, [&](Range concern, std::monostate /*in*/) {
    table_.runs().for_each(concern, [&](Range range, const Placement& run) {
      view.runs.push_back({range, run});
    });
  });
  return view;
}

void Views::subscribe(LinkId client_link) {
  flush();
  Members members{.complete = true,
                  .position = table_.position(),
                  .sealed_regions = sealed_regions_of(table_),
                  .format_level = format_level_,
                  .settings = table_.settings().values};
  for (const auto& [id, shard] : table_.shards()) {
    if (!shard.evicted()) members.members.push_back(member_of(shard.record));
  }
  outbox_.send(client_link, members);
  client_links_.insert(client_link);
}

// Clearing new memory stalls a core, so a shard makes ready what a drain or a repair would bring it before
// either begins. The figure holds still meanwhile: pages in motion are held three times, and an emptied
// server counts until it has gone. After a failure, the reserve for the next one waits until the repair is
// over.
uint64_t Views::likely_pages(const ShardEntry& shard) {
  constexpr double kUnevenness = 1.08;
  constexpr Duration kSettling = 1s;
  if (table_.damaged_pages() > 0) whole_from_ = watch_.now() + kSettling;
  if (watch_.now() >= whole_from_ && survey_.fires(watch_.now(), watch_.tick(), watch_.revision())) {
    uint64_t capacity = 0;
    uint64_t largest = 0;
    uint64_t draining = 0;
    for (const auto& [id, server] : table_.servers()) {
      capacity += server.capacity;
      largest = std::max(largest, server.capacity);
      if (server.is_draining()) draining += server.capacity;
    }
    // The last move's source reports what it has freed a little later.
    if (!table_.moves().empty()) at_rest_from_ = watch_.now() + kSettling;
    // Moves only add to what is held, so a lower figure means that a region has gone.
    if (watch_.now() >= at_rest_from_ || watch_.pages_held() < pages_at_rest_)
      pages_at_rest_ = watch_.pages_held();
    // No server takes both copies of a page.
    const uint64_t left = std::max({capacity - std::max(largest, draining), 2 * largest, uint64_t{1}});
    likely_fullness_ = kUnevenness * static_cast<double>(pages_at_rest_) / static_cast<double>(left);
  }
  if (shard.server->is_draining() && shard.server->usage.copies == 0) return 0;
  return static_cast<uint64_t>(likely_fullness_ * static_cast<double>(shard.record.capacity_pages));
}

void Views::send(ShardId shard, View view) {
  if (const auto beat = beats_.extract(shard)) view.beat = beat.mapped();
  const LinkId link = watch_.contact(shard).link;
  if (link == kNoLink) return;
  view.self = shard;
  view.closed_region = closed_region_;
  view.closed_to_seal = closed_to_seal_;
  view.position = table_.position();
  view.horizon = table_.totals().horizon;
  view.newest = table_.totals().newest_shard;
  view.life = table_.life();
  view.format_level = format_level_;
  view.newest_client = table_.totals().newest_client;
  if (const auto order = orders_.find(shard); order != orders_.end()) {
    view.pages_per_second = order->second.pages_per_second;
    view.paces = order->second.paces;
    view.drains = order->second.drains;
    view.revokes_ahead = order->second.revokes_ahead;
  }
  view.likely_pages = likely_pages(table_.shard(shard));
  outbox_.send(link, view);
}

}  // namespace pagepool::directory
