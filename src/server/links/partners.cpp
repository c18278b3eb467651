#include "server/links/partners.h"

#include "server/links/dial_peer.h"

namespace pagepool {
namespace {

constexpr size_t kMaxWriteBacklog = size_t{8} << 20U;
constexpr int kRenewalsPerLease = 2;
/// Counting heartbeats as well as time keeps a shard that was itself paused from blaming everybody.
constexpr uint32_t kMostMissed = 2;
/// A pool of up to so many shards would gain too little by resting.
constexpr size_t kMostShardsWithoutRest = 64;
/// In `link_timeout`. So a shard that hangs alone is suspected by the time that the leader has lost touch
/// with it.
constexpr int kTurnsOfRestingLink = 3;
/// Few partners answer at each heartbeat while links rest, and the queue may be theirs.
constexpr uint32_t kQueuedAtRest = 3;

}  // namespace

template <typename Test>
void Partners::drop_if(Test test) {
  for (auto it = partners_.begin(); it != partners_.end();) {
    if (!test(it->first, *it->second)) {
      ++it;
      continue;
    }
    hang_up(it->second->writes.link);
    hang_up(it->second->heartbeat.link);
    hang_up(it->second->bulk);
    it = partners_.erase(it);
  }
}

Partners::~Partners() {
  for (const auto& [link, shard] : links_) context_.network.close(link);
}

void Partners::drop_evicted() {
  drop_if([&](ShardId shard, const Partner& /*partner*/) { return context_.table.is_evicted(shard); });
}

Partners::Partner* Partners::reach(ShardId shard) {
  if (const auto it = partners_.find(shard); it != partners_.end()) return it->second.get();
  if (!context_.table.members.contains(shard) || context_.table.is_evicted(shard)) return nullptr;
  Partner& partner = *(partners_[shard] = std::make_unique<Partner>());
  partner.heard = partner.needed = context_.now;
  partner.server_heard = siblings_ != nullptr
                             ? siblings_->last_word_of(context_.table.members.at(shard).process)
                             : std::make_shared<Siblings::LastWord>(Instant::min());
  partner.writes = {dial(shard), context_.now, context_.now};
  partner.heartbeat = {dial(shard), context_.now, context_.now};
  return &partner;
}

LinkId Partners::dial(ShardId shard) {
  const LinkId link = dial_peer(context_, shard);
  links_[link] = shard;
  return link;
}

void Partners::hang_up(LinkId& link) {
  if (links_.erase(link) != 0) context_.network.close(link);
  link = kNoLink;
}

void Partners::redial(ShardId shard, Partner& partner) {
  hang_up(partner.writes.link);
  partner.writes.link = dial(shard);
  partner.writes.dialled = context_.now;
  hooks_.relinked(shard);
  ping(shard, partner);
}

LinkId Partners::bulk_link(ShardId shard) {
  Partner* partner = reach(shard);
  if (partner == nullptr || partner->suspected) return kNoLink;
  if (partner->bulk == kNoLink) {
    partner->bulk = dial_peer(context_, shard, Cargo::kCopies);
    links_[partner->bulk] = shard;
  }
  partner->needed = context_.now;
  return partner->bulk;
}

void Partners::drop_bulk_link(ShardId shard) {
  if (const auto it = partners_.find(shard); it != partners_.end()) hang_up(it->second->bulk);
  hooks_.bulk_link_lost(shard);
}

bool Partners::takes_writes(ShardId shard) {
  const Partner* partner = reach(shard);
  return partner != nullptr && !partner->suspected &&
         context_.network.backlog(partner->writes.link) < kMaxWriteBacklog;
}

bool Partners::is_full(ShardId shard) {
  const Partner* partner = reach(shard);
  return partner != nullptr && partner->full;
}

Partners::Grant Partners::grant_from(ShardId shard) {
  Partner* partner = reach(shard);
  if (partner == nullptr) return {};
  const Duration length = context_.settings.read_lease;
  if (length > 0s && context_.now - partner->pinged > length / kRenewalsPerLease) ping(shard, *partner);
  return partner->grant;
}

void Partners::request_grant(ShardId shard) {
  Partner* partner = reach(shard);
  if (partner == nullptr) return;
  partner->grant_wanted = grants_wanted_ = true;
  context_.turn_by(context_.now);
}

void Partners::on_turn() {
  if (next_beat_ != kNever) beat_some();
  if (!std::exchange(grants_wanted_, false)) return;
  for (auto& [shard, partner] : partners_) {
    // One request at a time: reads that arrive meanwhile ask again when its answer wakes them.
    if (std::exchange(partner->grant_wanted, false) && partner->awaited_ping <= partner->grant.ping) {
      ping(shard, *partner);
      partner->awaited_ping = pings_;
    }
  }
}

void Partners::ping(ShardId shard, Partner& partner) {
  partner.pinged = context_.now;
  ++pings_;
  send(shard, Ping{pings_, context_.now, context_.settings.read_lease, hooks_.finished_below(shard),
                   context_.rounds.with(shard)});
}

void Partners::probe() {
  if (partners_.empty()) return;
  auto next = partners_.upper_bound(last_probed_);
  if (next == partners_.end()) next = partners_.begin();
  auto& [shard, partner] = *next;
  last_probed_ = shard;
  // A backlog of probes would only add to the queue that they measure.
  if (partner->suspected || partner->probe > partner->grant.ping) return;
  ping(shard, *partner);
  partner->probe = pings_;
}

ShardId Partners::shard_at(LinkId link) const {
  const auto it = links_.find(link);
  return it != links_.end() ? it->second : kNoShard;
}

void Partners::on_heard(ShardId shard, LinkId link) {
  const auto found = partners_.find(shard);
  if (found == partners_.end()) return;
  Partner& partner = *found->second;
  partner.heard = context_.now;
  partner.missed_heartbeats = 0;
  // Not at every message, since other threads read it.
  if (partner.server_heard->load(std::memory_order_relaxed) < context_.now - 1ms)
    partner.server_heard->store(context_.now, std::memory_order_relaxed);
  for (Line* line : {&partner.writes, &partner.heartbeat}) {
    if (line->link == link) *line = {link, line->dialled, context_.now};
  }
  if (link == partner.writes.link) {
    partner.breaks = 0;
    ++partner.confirmed;
  }
  if (!partner.suspected || is_cut(partner)) return;
  partner.suspected = false;
  context_.wake_parked();
}

void Partners::on_pong(ShardId shard, const Pong& pong) {
  Partner& partner = *partners_.at(shard);
  if (partner.awaited_ping > partner.grant.ping) context_.wake_parked();
  const Duration round_trip = context_.now - std::clamp(pong.asked, partner.writes.dialled, context_.now);
  partner.shortest = std::min(partner.shortest, round_trip);
  if (pong.number == partner.probe && partner.grant.ping != 0)
    context_.budget.on_probe(round_trip, partner.shortest, context_.time.wait() + pong.wait);
  partner.grant = {pong.number, pong.asked, pong.lease, pong.clock, pong.applied};
  partner.full = pong.full;
  --partner.confirmed;
}

void Partners::on_close(LinkId link) {
  const ShardId shard = shard_at(link);
  if (shard == kNoShard) return;
  Partner& partner = *partners_.at(shard);
  if (link == partner.bulk) return drop_bulk_link(shard);
  if (link == partner.heartbeat.link) return hang_up(partner.heartbeat.link);
  context_.network.note("partner_link_broke");
  if (++partner.breaks == 1) return redial(shard, partner);
  hang_up(partner.writes.link);
  suspect(partner);
}

bool Partners::is_stuck(const Line& line, Instant since) const {
  return line.missed > kMostMissed &&
         context_.now - std::max(line.heard, since) > context_.settings.link_timeout;
}

bool Partners::is_cut(const Partner& partner) const {
  return partner.breaks > 1 || is_stuck(partner.writes, partner.writes.heard);
}

void Partners::suspect(Partner& partner) {
  if (std::exchange(partner.suspected, true)) return;
  news_ = true;
  context_.wake_parked();
}

void Partners::on_heartbeat(const absl::btree_set<ShardId>& named) {
  const Instant now = context_.now;
  const Settings& settings = context_.settings;
  for (const ShardId shard : named) {
    if (Partner* partner = reach(shard)) partner->needed = now;
  }
  drop_if([&](ShardId /*shard*/, const Partner& partner) {
    return now - partner.needed > settings.link_timeout;
  });
  ++heartbeats_;
  beaten_to_ = kNoShard;
  next_beat_ = now;
  beat_some();
}

void Partners::beat_some() {
  const trace::Scope scope(trace::kBeat, true);
  const Instant now = context_.now;
  const Settings& settings = context_.settings;
  if (trace::option(5) != 0) context_.turn_by(now);
  for (bool first = trace::option(5) != 0; first || context_.reached(next_beat_); first = false) {
    const auto next = partners_.upper_bound(beaten_to_);
    if (next == partners_.end()) return void(next_beat_ = kNever);
    auto& [shard, partner] = *next;
    beaten_to_ = shard;
    next_beat_ += std::chrono::microseconds(trace::option(2));
    // It creeps up, so that a route which has become longer is not taken for a queue for ever.
    if (partner->shortest < settings.grace()) partner->shortest += partner->shortest / 128;
    const Beat beat = do_links_rest() ? plan_beat(shard, *partner) : Beat{};
    if (beat.writes || partner->writes.missed > 0) ++partner->writes.missed;
    const bool silent = ++partner->missed_heartbeats > kMostMissed && now - partner->heard > settings.silence;
    if (silent || is_cut(*partner)) suspect(*partner);
    send_heartbeat(shard, partner->heartbeat, beat.heartbeat);
    beat_on_writes(shard, *partner, beat.writes);
  }
}

bool Partners::take_queued() {
  queued_for_ = queue_.take() ? queued_for_ + 1 : 0;
  return queued_for_ >= (do_links_rest() ? kQueuedAtRest : 1);
}

bool Partners::do_links_rest() const { return context_.table.members.size() > kMostShardsWithoutRest; }

Partners::Beat Partners::plan_beat(ShardId shard, Partner& partner) const {
  const Settings& settings = context_.settings;
  // The other end closes a link that has been silent for `host_lease`.
  const Duration round = std::min(settings.link_timeout, settings.host_lease) / kTurnsOfRestingLink;
  const uint64_t half = std::max<int64_t>(round / 2 / settings.heartbeat, 1);
  const uint64_t step = (heartbeats_ + raw(shard)) % (2 * half);
  // A Ping there tells the backup which writes are finished, and its answer whether there is room again.
  const bool has_news = std::exchange(partner.confirmed, 0) > 0 || partner.full || partner.breaks > 0;
  Beat beat{.writes = step == half || has_news, .heartbeat = step == 0};
  if (partner.writes.missed > 0 || partner.heartbeat.missed > 0) {
    // A few more have TCP send a lost one again soon. After that they would only lengthen a queue.
    if (!partner.suspected) (step % 2 == 0 ? beat.heartbeat : beat.writes) = true;
    return beat;
  }
  // It owes no answer, so it counts as heard when its server was.
  const Instant heard = std::max(partner.heard, partner.server_heard->load(std::memory_order_relaxed));
  const bool was_stopped = context_.now - heard > settings.heartbeat * 3 / 2;
  if (std::exchange(partner.heard, heard) != heard || was_stopped) partner.missed_heartbeats = 0;
  beat.heartbeat = beat.heartbeat || context_.now - heard > settings.heartbeat / 2;
  return beat;
}

void Partners::beat_on_writes(ShardId shard, Partner& partner, bool is_due) {
  if (partner.writes.link == kNoLink || is_stuck(partner.writes, partner.writes.dialled)) {
    redial(shard, partner);
  } else if (is_due) {
    ping(shard, partner);
  }
}

// It asks for no lease, so it needs no order with the Pings that do.
void Partners::send_heartbeat(ShardId shard, Line& line, bool is_due) {
  if (is_due || line.missed > 0) ++line.missed;
  if (line.link == kNoLink || is_stuck(line, line.dialled)) {
    hang_up(line.link);
    line.link = dial(shard);
    line.dialled = context_.now;
    is_due = true;
  }
  if (is_due)
    context_.network.send(line.link, Ping{.asked = context_.now, .round = context_.rounds.with(shard)});
}

std::vector<ShardId> Partners::suspects() const {
  std::vector<ShardId> shards;
  for (const auto& [shard, partner] : partners_) {
    if (partner->suspected) shards.push_back(shard);
  }
  return shards;
}

}  // namespace pagepool
