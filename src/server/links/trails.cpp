#include "server/links/trails.h"

#include <algorithm>

namespace pagepool {

std::vector<Stretch> Trails::unconfirmed(ShardId peer) const {
  const auto it = peers_.find(peer);
  if (it == peers_.end()) return {Stretch{}};
  const std::deque<Stretch>& own = it->second.own;
  std::vector<Stretch> trail(own.begin(), own.size() > kMostInHello ? own.begin() + kMostInHello : own.end());
  trail.back() = own.back();
  return trail;
}

bool Trails::confirm(ShardId peer, Footprint heard) {
  if (heard.number == 0) return !has_gone_back_;
  std::deque<Stretch>& own = peers_[peer].own;
  // The peer went on from there to one that this shard has confirmed.
  if (heard.number < own.front().first) return !has_gone_back_;
  while (own.size() > 1 && own.front().last < heard.number) own.pop_front();
  if (!own.front().has(heard)) has_gone_back_ = true;
  own.front().first = heard.number;
  return !has_gone_back_;
}

bool Trails::confirm_answered(ShardId peer, Footprint heard) {
  if (heard.number == 0) {
    const Stretch& newest = peers_[peer].own.back();
    heard = {newest.last, newest.history};
  }
  return confirm(peer, heard);
}

bool Trails::follow(ShardId peer, Footprint print, uint32_t follows) {
  if (print.number == 0) return !has_gone_back_;
  Footprint& heard = peers_[peer].heard;
  // A link loses nothing from its middle, so this shard had those in between.
  if (print.number > heard.number + 1) has_gone_back_ = true;
  if (has_gone_back_ || print.number != heard.number + 1 || follows != heard.history) return false;
  heard = print;
  return true;
}

bool Trails::follow(ShardId peer, std::span<const Stretch> trail) {
  if (trail.empty()) return !has_gone_back_;
  Footprint& heard = peers_[peer].heard;
  if (trail.front().first > heard.number) has_gone_back_ = true;
  if (has_gone_back_ || std::ranges::none_of(trail, [&](const Stretch& own) { return own.has(heard); }))
    return false;
  heard = {trail.back().last, trail.back().history};
  return true;
}

}  // namespace pagepool
