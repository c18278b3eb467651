// What a client finds out about its links to shards, for the directory's health rounds.
#include "client_core/links/shard_links.h"

namespace pagepool {
namespace {

constexpr int kShortQueuesInStall = 5;

/// Whether the shard has answered on it. That the client's lease is in doubt is no fault of the shard's.
bool is_up(const ShardLink& link) { return link.state == ShardLink::State::kUnvouched || link.ready(); }

}  // namespace

void ShardLinks::probe(const ProbeRequest& probe, Instant now) {
  for (const ShardId shard : probe.shards) {
    ShardLink* link = find(shard);
    if (link == nullptr) continue;
    link->train.start(probe.probes);
    send_probe(*link, now);
  }
}

void ShardLinks::send_probe(ShardLink& link, Instant now) {
  if (is_up(link) && link.train.advance(network_, link.id)) link.gauge.on_asked(now);
}

ProbeTrain::Echo ShardLinks::on_echo(ShardLink& link, const Probe& probe, Bytes payload, Instant now) {
  const ProbeTrain::Echo echo = link.train.on_echo(probe, payload);
  if (echo != ProbeTrain::Echo::kWrong) send_probe(link, now);
  return echo;
}

void ShardLinks::on_heard(ShardLink& link, Instant now) {
  excuse_own_pause(now);
  link.heard_since_look = true;
  link.server->heard = now;
  if (now >= next_comparison_) compare_servers(now);
  link.gauge.on_heard(now, stall_of(settings_));
  if (!link.question && !link.train.is_under_way()) link.gauge.on_settled();
}

void ShardLinks::compare_servers(Instant now) {
  next_comparison_ = now + stall_of(settings_);
  Duration common = Duration::max();
  for (const auto& [process, server] : servers_) {
    if (server.heard > now - settings_.host_lease) common = std::min(common, server.window.queue());
  }
  for (auto& [process, server] : servers_) server.window.set_common_delay(common);
}

void ShardLinks::excuse_own_pause(Instant now) {
  if (next_look_ == kNever || now < next_look_ + stall_of(settings_) / 2) return;
  next_look_ = now;
  for (auto& [shard, link] : links_) link.gauge.excuse(now);
}

// An access may be waiting for the page's other server, so its silence says nothing about this one. A Renew
// waits for nobody.
Instant ShardLinks::look_for_stalls(bool busy, Instant now) {
  if (next_look_ != kNever && now >= next_look_) {
    excuse_own_pause(now);
    next_look_ = kNever;
    for (auto& [shard, link] : links_) {
      busy = busy || link.allowance.awaited() > 0;
      const bool heard = std::exchange(link.heard_since_look, false);
      if (heard || !link.ready() || link.question || link.allowance.awaited() == 0) continue;
      // One at a time for each server. Behind a queue, to which they would add, one in a health round.
      if (now < link.server->questioned + health_round_of(settings_)) continue;
      link.server->questioned = now;
      renew(link, now);
    }
  }
  was_busy_ = was_busy_ || busy;
  if (busy && next_look_ == kNever) next_look_ = now + stall_of(settings_) / 2;
  return next_look_;
}

void ShardLinks::on_question_answered(ServerLinks& server, Instant sent) const {
  if (sent == server.questioned && server.window.queue() < stall_of(settings_) / kShortQueuesInStall)
    server.questioned = Instant::min();
}

std::vector<Trouble> ShardLinks::take_troubles(Instant now) {
  excuse_own_pause(now);
  std::vector<Trouble> troubles;
  for (auto& [shard, link] : links_) {
    const Trouble trouble{shard, link.gauge.take(now, stall_of(settings_)),
                          !is_up(link) && link.failures > 0};
    if (trouble.stalled > Duration{} || trouble.unreachable) troubles.push_back(trouble);
  }
  if (troubles.size() > kMostTroubles) troubles.clear();
  return troubles;
}

}  // namespace pagepool
