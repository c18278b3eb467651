#include "directory/planning/drain_forecast.h"

namespace pagepool::directory {
namespace {

constexpr Duration kWindow = 10s;
/// Of a vote's weight, from one heartbeat to the next.
constexpr double kVoteDecay = 0.85;
constexpr double kLeastVote = 0.2;

DrainForecast::Limit limit_of(const Term& term, const Move& move) {
  const auto server_of = [&](ShardId shard) { return term.table.shard(shard).server->record.id; };
  const Bottleneck sending = term.watch.contact(move.sender).sending;
  if (sending != Bottleneck::kReceiver) return {sending, server_of(move.sender)};
  const Bottleneck receiving = term.watch.contact(move.to).receiving;
  return {receiving != Bottleneck::kNone ? receiving : sending, server_of(move.to)};
}

}  // namespace

void DrainForecast::observe(const Term& term, const ServerEntry& server, uint64_t left, uint64_t sent) {
  if (!recent_.empty() && term.now() - recent_.back().time < term.settings.heartbeat) return;
  recent_.push_back({term.now(), left, sent});
  while (term.now() - recent_.front().time > kWindow) recent_.pop_front();
  written_left_ = 0;
  for (const ShardEntry* shard : server.members) written_left_ += term.watch.contact(shard->id()).pages_held;

  for (auto& [limit, weight] : votes_) weight *= kVoteDecay;
  absl::erase_if(votes_, [](const auto& vote) { return vote.second < kLeastVote; });
  for (const ShardEntry* shard : server.members) {
    shard->moves.for_each(kEverything, [&](Range /*range*/, const Move& move) {
      if (move.from != shard->id() || term.table.member(move.sender) == nullptr ||
          term.table.member(move.to) == nullptr)
        return;
      if (const Limit limit = limit_of(term, move); limit.bottleneck != Bottleneck::kNone) ++votes_[limit];
    });
  }
}

double DrainForecast::seconds() const {
  return recent_.empty() ? 0 : pagepool::seconds(recent_.back().time - recent_.front().time);
}

double DrainForecast::pages_per_second() const {
  return seconds() > 0 ? static_cast<double>(recent_.back().sent - recent_.front().sent) / seconds() : 0;
}

// The first copies to leave after a page was sent may be written ones, whose move has only now been
// committed.
DrainForecast::Unwritten DrainForecast::unwritten() const {
  Unwritten total;
  const Sample* last_fall = nullptr;
  for (size_t index = 1; index < recent_.size(); ++index) {
    const Sample& sample = recent_[index];
    if (sample.sent != recent_[index - 1].sent) {
      last_fall = nullptr;
    } else if (sample.left < recent_[index - 1].left) {
      if (last_fall != nullptr && sample.left < last_fall->left) {
        total.seconds += pagepool::seconds(sample.time - last_fall->time);
        total.pages += last_fall->left - sample.left;
      }
      last_fall = &sample;
    }
  }
  return total;
}

std::optional<double> DrainForecast::seconds_left() const {
  // Each kind of page has its own speed, since either may come first.
  if (pages_per_second() > 0 && written_left_ > 0) {
    const Unwritten lately = unwritten();
    const uint64_t written = std::min(written_left_, recent_.back().left);
    const auto sent = static_cast<double>(recent_.back().sent - recent_.front().sent);
    return static_cast<double>(written) * (seconds() - lately.seconds) / sent +
           static_cast<double>(recent_.back().left - written) * lately.seconds /
               static_cast<double>(std::max<uint64_t>(lately.pages, 1));
  }
  if (recent_.empty() || recent_.back().left >= recent_.front().left) return std::nullopt;
  const uint64_t left = recent_.back().left;
  return static_cast<double>(left) / static_cast<double>(recent_.front().left - left) * seconds();
}

std::optional<DrainForecast::Limit> DrainForecast::limit() const {
  const auto most = std::ranges::max_element(votes_, {}, [](const auto& vote) { return vote.second; });
  return most != votes_.end() ? std::optional(most->first) : std::nullopt;
}

}  // namespace pagepool::directory
