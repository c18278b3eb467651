#include "agent/lines.h"

#include "base/check.h"

namespace pagepool::agent {

LinkId Lines::next_after(LinkId link) const {
  const auto next = lines_.upper_bound(link);
  return next != lines_.end() ? next->first : kNoLink;
}

uint64_t Lines::add(LinkId link, const Access& access, Bytes payload, Instant now) {
  Line& line = lines_[link];
  Share& share = line.shares[access.guest];
  const uint64_t next = std::max(share.last_turn, line.turn) + 1;
  const uint64_t turn = std::min(kept_.take({access.guest, access.key}, now).value_or(next), next);
  share.last_turn = std::max(share.last_turn, turn);
  ++share.attempts;
  line.attempts[{turn, access.tag}] = {access, {payload.begin(), payload.end()}};
  bytes_ += size_of(payload);
  return turn;
}

Lines::Attempt Lines::take_first(LinkId link) {
  Line& line = lines_.at(link);
  const Place first = line.attempts.begin()->first;
  line.turn = std::max(line.turn, first.first);
  return take(link, first);
}

Lines::Attempt Lines::remove(LinkId link, uint64_t turn, uint64_t tag) { return take(link, {turn, tag}); }

Lines::Attempt Lines::take(LinkId link, Place place) {
  Line& line = lines_.at(link);
  auto entry = line.attempts.extract(place);
  POOL_CHECK(!entry.empty(), "attempt {} is not in its line", place.second);
  Attempt attempt = std::move(entry.mapped());
  bytes_ -= size_of(attempt.payload);
  if (--line.shares.at(attempt.access.guest).attempts == 0) line.shares.erase(attempt.access.guest);
  if (line.attempts.empty()) lines_.erase(link);
  POOL_CHECK(lines_.empty() == (bytes_ == 0), "{} lines hold {} bytes", lines_.size(), bytes_);
  return attempt;
}

}  // namespace pagepool::agent
