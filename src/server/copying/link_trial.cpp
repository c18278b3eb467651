#include "server/copying/link_trial.h"

#include <array>

namespace pagepool {
namespace {

constexpr size_t kMostMirrors = 6;
constexpr std::array<std::byte, kMostChunkPages * kPageSize> kFiller{};

}  // namespace

LinkTrial::~LinkTrial() { expire_until(kNever); }

void LinkTrial::send(LinkId link, const Echo& echo, Bytes payload) {
  context_.network.send(link, echo, payload);
  context_.counters.copy_bytes_out += payload.size();
}

void LinkTrial::reflect(LinkId link, const Echo& echo, Bytes payload) {
  context_.network.mark_bulk(link);
  context_.counters.pages_echoed += payload.size() / kPageSize;
  send(link, echo, payload);
}

void LinkTrial::on_return(const Echo& echo, Bytes payload) {
  context_.counters.pages_echoed += payload.size() / kPageSize;
  if (std::erase_if(late_, [&](const Outstanding& late) { return late.number == echo.number; }) > 0)
    context_.turn_by(context_.now);
  const auto sent = std::ranges::find(outstanding_, echo.number, &Outstanding::number);
  if (sent == outstanding_.end()) return;
  context_.budget.settle(sent->pages);
  outstanding_.erase(sent);
}

void LinkTrial::on_link_lost(ShardId mirror) {
  std::erase_if(late_, [&](const Outstanding& late) { return late.mirror == mirror; });
  for (Outstanding& sent : outstanding_) {
    if (sent.mirror == mirror) sent.mirror = kNoShard;
  }
  context_.turn_by(context_.now);
}

void LinkTrial::on_heartbeat() {
  if (!over_) choose_mirrors();
}

// One shard of each of the next few servers, and not the same one as this server's other shards take.
void LinkTrial::choose_mirrors() {
  absl::btree_map<uint64_t, std::vector<ShardId>> by_distance;
  const uint64_t own = context_.table.members.at(context_.self).process;
  for (const auto& [id, member] : context_.table.members) {
    if (!member.evicted && member.process != own) by_distance[member.process - own].push_back(id);
  }
  mirrors_.clear();
  for (const auto& [distance, shards] : by_distance) {
    if (mirrors_.size() < kMostMirrors) mirrors_.push_back(shards[raw(context_.self) % shards.size()]);
  }
}

ShardId LinkTrial::next_mirror() const {
  for (size_t step = 1; step <= mirrors_.size(); ++step) {
    const ShardId mirror = mirrors_[(sent_ + step) % mirrors_.size()];
    if (std::ranges::count(late_, mirror, &Outstanding::mirror) == 0) return mirror;
  }
  return kNoShard;
}

void LinkTrial::on_turn() {
  if (mirrors_.empty()) return;
  over_ = !context_.budget.continues_trial(context_.now);
  expire_until(over_ ? kNever : context_.now);
  if (over_) return mirrors_.clear();
  const ShardId mirror = next_mirror();
  if (mirror == kNoShard) return;

  const uint32_t pages = context_.budget.take(Direction::kIn, Claim{Priority::kRebalance}, kMostChunkPages,
                                              booking_, context_.now);
  context_.turn_by(booking_.at);
  if (pages == 0) return;
  outstanding_.push_back({++sent_, pages, context_.now + context_.budget.credit_lifetime()});
  const LinkId link = partners_.bulk_link(mirror);
  if (link == kNoLink) return;
  outstanding_.back().mirror = mirror;
  send(link, Echo{sent_}, Bytes(kFiller).first(pages * kPageSize));
}

void LinkTrial::expire_until(Instant time) {
  for (; !outstanding_.empty() && outstanding_.front().expires <= time; outstanding_.pop_front()) {
    context_.budget.settle(outstanding_.front().pages);
    if (outstanding_.front().mirror != kNoShard) late_.push_back(outstanding_.front());
  }
}

}  // namespace pagepool
