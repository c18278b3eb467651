#include "directory/table/table.h"

#include "base/check.h"

namespace pagepool {
namespace {

/// More than the creates and drops that one client can have under way.
constexpr size_t kRememberedCalls = 64;
constexpr size_t kEventsOfEachKind = 200;
constexpr size_t kRememberedRestores = 1024;
constexpr size_t kRememberedExpiries = 4096;

DroppedRestore trace_of(const RegionRecord& record) { return {record.region.name, record.checkpoint}; }

}  // namespace

void Table::apply(const Change& change) {
  ++totals_.index;
  if (const Run* run = std::get_if<Run>(&change)) note_layout_change(*run);
  restore(change);
}

void Table::take_back_term() {
  POOL_CHECK(terms_.back().index + 1 == totals_.index, "change {} began no term", totals_.index);
  terms_.pop_back();
  --totals_.index;
}

void Table::restore(const Change& change) {
  std::visit([this](const auto& held) { take(held); }, change);
}

void Table::describe(const std::function<void(const Change&)>& yield) const {
  describe_members(yield);
  for (const auto& [id, client] : clients_) yield(client);
  for (const auto& [id, client] : timed_out_) yield(client);
  for (const uint64_t nonce : fenced_nonces_.in_order()) yield(FencedNonce{nonce});
  std::ranges::for_each(bars_.in_order(), std::cref(yield));
  describe_regions(yield);
  runs_.for_each(kEverything, [&](Range range, const Placement& placement) { yield(Run{range, placement}); });
}

void Table::describe_records(const std::function<void(const Change&)>& yield) const {
  describe_members(yield);
  describe_regions(yield);
}

void Table::describe_members(const std::function<void(const Change&)>& yield) const {
  yield(totals_);
  yield(rebalance_);
  for (const Position start : terms_) yield(BeginTerm{start});
  std::ranges::for_each(marks_.in_order(), std::cref(yield));
  for (const auto& [id, server] : servers_) yield(server.record);
  for (const auto& [id, shard] : shards_) yield(shard.record);
  retirees_.describe(yield);
}

void Table::describe_regions(const std::function<void(const Change&)>& yield) const {
  for (const auto& [id, region] : regions_) yield(region);
  std::ranges::for_each(dropped_restores_, std::cref(yield));
  std::ranges::for_each(expired_regions_, std::cref(yield));
  std::ranges::for_each(dropped_regions_.in_order(), std::cref(yield));
  for (const PageKey key : pins_) yield(Pin{key, true});
  for (const auto& [kind, events] : events_) std::ranges::for_each(events, std::cref(yield));
  if (time_led_.seconds > 0) yield(time_led_);
  if (!settings_.values.empty()) yield(settings_);
}

bool Table::extends(Position position) const {
  if (position.index == 0) return true;
  uint64_t last = totals_.index;
  for (auto start = terms_.rbegin(); start != terms_.rend(); ++start) {
    if (start->term == position.term)
      return start->index < position.index && position.index <= last && marks_.agree_with(position);
    last = start->index;
  }
  return false;
}

uint64_t Table::copies_on_evicted_shards() const {
  uint64_t copies = 0;
  for (const auto& [id, server] : servers_) {
    for (const ShardEntry* shard : server.evicted) copies += shard->usage.copies;
  }
  return copies;
}

Range Table::usable_part_of(Range range) const {
  const RegionRecord* record = ready_region(region_of(range.first));
  const PageKey end = record != nullptr ? std::min(keys_of(record->region).end, range.end) : 0;
  return {range.first, std::max(range.first, end)};
}

const RangeMap<Placement>::Entry* Table::usable_run_at(PageKey key) const {
  return usable_part_of(only(key)).empty() ? nullptr : runs_.find(key);
}

const RangeMap<Placement>::Entry* Table::first_idle_run(const ShardEntry& primary, ShardId backup,
                                                        Range keys) const {
  const auto shared = primary.idle.find(backup);
  if (shared == primary.idle.end()) return nullptr;
  while (const auto* span = shared->second.first_from(keys.first)) {
    keys.first = std::max(keys.first, span->range.first);
    if (keys.empty()) break;
    if (const auto* run = usable_run_at(keys.first)) return run;
    keys.first = placed_keys(regions_.at(region_of(keys.first))).end;
  }
  return nullptr;
}

Range Table::placed_extent_of(PageKey key) const {
  const RegionRecord& record = regions_.at(region_of(key));
  Range stretch = placed_keys(record);
  uint64_t pages = record.extent_pages;
  for (const Growth& growth : record.growths) {
    const PageKey start = page_key(record.region.id, growth.first_page);
    if (start > key) {
      stretch.end = start;
      break;
    }
    stretch.first = start;
    pages = growth.extent_pages;
  }
  const PageKey first = key - (key - stretch.first) % pages;
  return Range{first, first + pages}.clipped_to(stretch);
}

const ShardEntry* Table::member(ShardId id) const {
  const auto found = shards_.find(id);
  return found != shards_.end() && !found->second.evicted() ? &found->second : nullptr;
}

const ServerEntry* Table::server_named(std::string_view name) const {
  for (const auto& [id, server] : servers_) {
    if (server.name() == name) return &server;
  }
  return nullptr;
}

const Region* Table::region_named(const std::string& name) const {
  const auto found = region_ids_.find(name);
  return found != region_ids_.end() ? &regions_.at(found->second).region : nullptr;
}

const RegionRecord* Table::ready_region(uint32_t id) const {
  const auto found = regions_.find(id);
  return found != regions_.end() && found->second.ready ? &found->second : nullptr;
}

// A new epoch alone is of no use to a client, and accesses that named it would wait until the primary had it.
void Table::note_layout_change(const Run& run) {
  const Range usable = usable_part_of(run.range);
  bool differs = false;
  runs_.for_each(usable, [&](Range /*range*/, Placement old) {
    old.epoch = run.placement.epoch;
    differs = differs || location_of(old) != location_of(run.placement);
  });
  if (differs) layout_changes_.add(totals_.index, usable);
}

bool Table::is_begun_again(const RegionRecord& record) const {
  return record.restoring && std::ranges::count(dropped_restores_, trace_of(record)) > 0;
}

const ExpiredRegion* Table::expired_region(const std::string& name) const {
  const auto found = std::ranges::find(expired_regions_, name, &ExpiredRegion::name);
  return found != expired_regions_.end() ? &*found : nullptr;
}

void Table::take(const Run& run) {
  runs_.for_each(run.range, [&](Range range, const Placement& old) { index(Way::kOut, range, old); });
  if (!run.placement.exists()) {
    runs_.erase(run.range);
    return;
  }
  runs_.assign(run.range, run.placement);
  index(Way::kIn, run.range, run.placement);
  totals_.horizon = std::max({totals_.horizon, run.placement.epoch, run.placement.since});
}

void Table::take(const Totals& totals) {
  totals_ = totals;
  layout_changes_.begin_at(totals.index);
}

void Table::take(const ServerRecord& record) {
  servers_[record.id].record = record;
  totals_.newest_server = std::max(totals_.newest_server, record.id);
}

void Table::take(const ShardRecord& record) {
  ShardEntry& shard = shards_[record.member.id];
  ServerEntry& server = servers_.at(record.server);
  const bool was_member = std::erase(server.members, &shard) > 0;
  if (was_member) server.capacity -= shard.record.capacity_pages;
  shard.record = record;
  shard.server = &server;
  totals_.newest_shard = std::max(totals_.newest_shard, shard.id());

  if (!shard.evicted()) {
    server.capacity += record.capacity_pages;
    server.members.push_back(&shard);
    std::ranges::sort(server.members, {},
                      [](const ShardEntry* member) { return member->record.shard_index; });
    return;
  }
  if (std::ranges::find(server.evicted, &shard) == server.evicted.end()) server.evicted.push_back(&shard);
  if (was_member) {
    totals_.last_eviction = totals_.index;
    if (server.members.empty()) ++totals_.evictions;
  }
}

void Table::take(const ClientRecord& record) {
  unlist(record.id);
  client_lookup_.add(record);
  (record.timed_out_at == 0 ? clients_ : timed_out_)[record.id] = record;
  totals_.newest_client = std::max(totals_.newest_client, record.id);
}

void Table::take(const RetireClient& retire) { unlist(retire.id); }

void Table::unlist(ClientId client) {
  for (auto* clients : {&clients_, &timed_out_}) {
    if (const auto listed = clients->extract(client)) client_lookup_.remove(listed.mapped());
  }
}

std::vector<const ClientRecord*> Table::clients_named(const std::string& name) const {
  std::vector<const ClientRecord*> named;
  for (const ClientId id : client_lookup_.named(name)) named.push_back(first_client_from(id));
  return named;
}

const ClientRecord* Table::first_client_from(ClientId id) const {
  const ClientRecord* first = nullptr;
  for (const auto* records : {&clients_, &timed_out_}) {
    const auto next = records->lower_bound(id);
    if (next != records->end() && (first == nullptr || next->first < first->id)) first = &next->second;
  }
  return first;
}

void Table::take(const EventRecord& event) {
  std::deque<EventRecord>& events = events_[event.kind];
  if (events.size() == kEventsOfEachKind) events.pop_front();
  events.push_back(event);
}

void Table::take(const RegionRecord& record) {
  if (const auto old = regions_.find(record.region.id);
      old != regions_.end() && old->second.region.pages < record.region.pages)
    layout_changes_.add_growth(totals_.index, {keys_of(old->second.region).end, keys_of(record.region).end});
  const bool was_restoring = std::exchange(regions_[record.region.id], record).restoring;
  if (was_restoring && !record.restoring) {
    forget_expiry(record.region.name);
    dropped_regions_.roll_back_to(record.region.name);
  }
  if (record.ready) region_ids_[record.region.name] = record.region.id;
  if (record.checkpoint != 0 && !record.restoring) std::erase(dropped_restores_, trace_of(record));
  totals_.newest_region = std::max(totals_.newest_region, record.region.id);
}

void Table::take(const FinishRegion& finish) {
  RegionRecord record = regions_.at(finish.id);
  record.ready = true;
  take(record);
  remember(finish.caller, record.region);
  if (record.restoring) return;
  forget_expiry(record.region.name);
  // Another job's table says nothing of the jobs that are barred.
  if (record.users.first == ClientId{}) dropped_regions_.forget(record.region.name);
}

void Table::take(const DropRegion& drop) {
  const RegionRecord record = regions_.at(drop.id);
  const Range keys = placed_keys(record);
  if (record.ready) layout_changes_.add(totals_.index, keys);
  pins_.erase(pins_.lower_bound(keys.first), pins_.lower_bound(keys.end));
  if (record.ready) region_ids_.erase(record.region.name);
  if (drop.keeps_runs) {
    regions_.at(drop.id).ready = false;
  } else {
    take(Run{keys, {}});
    regions_.erase(drop.id);
  }
  remember(drop.caller, record.region);
  if (drop.leaves_trace) take(trace_of(record));
}

void Table::take(const DroppedRestore& dropped) {
  std::erase(dropped_restores_, dropped);
  if (dropped_restores_.size() == kRememberedRestores) dropped_restores_.erase(dropped_restores_.begin());
  dropped_restores_.push_back(dropped);
}

void Table::take(const ExpiredRegion& expired) {
  forget_expiry(expired.name);
  if (expired_regions_.size() == kRememberedExpiries) expired_regions_.pop_front();
  expired_regions_.push_back(expired);
}

void Table::forget_expiry(const std::string& name) {
  std::erase_if(expired_regions_, [&](const ExpiredRegion& expired) { return expired.name == name; });
}

void Table::take(const ForgetShard& forget) {
  ShardEntry& shard = shards_.at(forget.id);
  std::erase(shard.server->evicted, &shard);
  shards_.erase(forget.id);
}

void Table::take(const Pin& pin) {
  if (pin.held) {
    pins_.insert(pin.key);
  } else {
    pins_.erase(pin.key);
  }
}

void Table::remember(RequestId caller, const Region& region) {
  const auto client = clients_.find(caller.client);
  if (client == clients_.end()) return;
  std::vector<FinishedCall>& calls = client->second.calls;
  if (calls.size() == kRememberedCalls) calls.erase(calls.begin());
  calls.push_back({caller.tag, region});
}

}  // namespace pagepool
