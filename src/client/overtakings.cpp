#include "client/overtakings.h"

#include "client/reruns.h"
#include "client_core/writes/doubts.h"
#include "protocol/operations.h"

namespace pagepool {
namespace {

Range bytes_written_by(const Request& write) {
  if (carries_page(write.operation)) return {0, kPageSize};
  return {write.offset, write.offset + (is_on_word(write.operation) ? kWordSize : write.length)};
}

bool commute(Operation one, Operation other) {
  return one == other && (is_on_word(one) || one == Operation::tally);
}

/// Empty unless it is a write that could be sent, given a timeout.
std::optional<uint64_t> fingerprint_of_write(Request request) {
  request.timeout = {};
  if (!is_write(request.operation) || !has_valid_fields(request)) return std::nullopt;
  return Doubts::fingerprint_of(request);
}

}  // namespace

bool SiblingWrites::has_overtaken(const Request& write, uint64_t turn) const {
  bool found = false;
  landed_.for_each(bytes_written_by(write), [&](Range /*bytes*/, const Landed& last) {
    found = found || (commute(last.operation, write.operation) ? last.turn_of_another : last.turn) > turn;
  });
  return found;
}

bool SiblingWrites::may_overtake(const Request& write, uint64_t turn) const {
  return std::any_of(under_way_.upper_bound(turn), under_way_.end(),
                     [&](const auto& later) { return !commute(later.second, write.operation); });
}

void SiblingWrites::on_ended(const Request& write, uint64_t turn) {
  under_way_.erase(turn);
  if (!write.ok() && !write.in_doubt) return;
  const Range bytes = bytes_written_by(write);
  std::vector<std::pair<Range, Landed>> parts{{bytes, {write.operation, turn}}};
  landed_.for_each(bytes, [&](Range part, Landed last) {
    if (last.operation != write.operation)
      last.turn_of_another = std::max(last.turn_of_another, std::min(last.turn, turn));
    if (turn > last.turn) last = {write.operation, turn, last.turn_of_another};
    parts.emplace_back(part, last);
  });
  for (const auto& [part, last] : parts) landed_.assign(part, last);
}

void Overtakings::keep(const Request& failure, Place place) {
  const auto fingerprint = fingerprint_of_write(failure);
  if (!fingerprint) return;
  if (kept_.size() == kMost) kept_.erase(kept_.begin());
  kept_.emplace(std::tuple(mark_in(failure), *fingerprint, place.turn), std::move(place.siblings));
}

std::optional<Overtakings::Place> Overtakings::take(const Request& request) {
  const uint64_t mark = mark_in(request);
  const auto fingerprint = mark == 0 || kept_.empty() ? std::nullopt : fingerprint_of_write(request);
  if (!fingerprint) return std::nullopt;
  // Equal writes can share a mark. It is then the first of them that can land, or else the last.
  std::optional<Place> found;
  auto entry = kept_.lower_bound({mark, *fingerprint, 0});
  while (entry != kept_.end() && entry->first < std::tuple(mark, *fingerprint, UINT64_MAX)) {
    found = {entry->second, std::get<2>(entry->first)};
    if (!found->siblings->has_overtaken(request, found->turn) &&
        !found->siblings->may_overtake(request, found->turn)) {
      break;
    }
    ++entry;
  }
  if (found) kept_.erase({mark, *fingerprint, found->turn});
  return found;
}

}  // namespace pagepool
