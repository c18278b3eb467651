#include "client/sibling_failures.h"

#include <algorithm>

#include "client/reruns.h"
#include "protocol/operations.h"

namespace pagepool {
namespace {

/// A request is compared with this many of its nearest siblings, and taken to clash with the next.
constexpr size_t kMostCompared = 512;

bool commute(Operation one, Operation other) {
  return (!is_write(one) && !is_write(other)) ||
         (one == other && (is_on_word(one) || one == Operation::tally));
}

/// A read counts for its whole page, whose version it reports.
Range bytes_used_by(const Request& request) {
  if (!is_small_write(request.operation)) return {0, kPageSize};
  return {request.offset, request.offset + (is_on_word(request.operation) ? kWordSize : request.length)};
}

}  // namespace

SiblingFailures::Sibling SiblingFailures::Sibling::of(const Request& request, Turns turns) {
  return {.operation = request.operation,
          .bytes = bytes_used_by(request),
          .turns = turns,
          .mark = mark_in(request)};
}

bool SiblingFailures::Sibling::clashes_with(const Sibling& other) const {
  return bytes.overlaps(other.bytes) && !commute(operation, other.operation);
}

bool SiblingFailures::has_overtaken(const Request& request, Turns turns) const {
  bool found = false;
  landed_.for_each(bytes_used_by(request), [&](Range /*bytes*/, const Landed& last) {
    found = found ||
            (commute(last.operation, request.operation) ? last.turn_of_another : last.turn) > turns.first;
  });
  return found && is_write(request.operation);
}

bool SiblingFailures::holds_back(const Request& request, Turns turns, uint64_t call) const {
  const auto is_wanted = [&](const Sibling& earlier) {
    return earlier.call == call || earlier.turns.latest > turns.latest ||
           earlier.turns.handed_back > turns.handed_back;
  };
  // Any write to its page would abandon a doubt.
  const auto doubt = doubt_ < turns.first ? with_program_.find(doubt_) : with_program_.end();
  if (doubt != with_program_.end() && is_write(request.operation) && is_wanted(doubt->second)) return true;
  if (all_commute_) return false;
  const Sibling own = Sibling::of(request, turns);
  const auto any_clashes = [&](auto nearest, const auto& end, auto counts) {
    for (size_t compared = 0; nearest != end && compared <= kMostCompared; ++nearest, ++compared) {
      if (counts(nearest->second) && (compared == kMostCompared || own.clashes_with(nearest->second)))
        return true;
    }
    return false;
  };
  const auto may_overtake = [&](const Sibling& later) {
    return is_write(own.operation) && is_write(later.operation) && !later.was_sent;
  };
  return any_clashes(std::reverse_iterator(with_program_.lower_bound(turns.first)), with_program_.rend(),
                     is_wanted) ||
         any_clashes(under_way_.upper_bound(turns.first), under_way_.end(), may_overtake);
}

bool SiblingFailures::are_all_among(std::span<const Marked> requests) const {
  const auto is_among = [&](const auto& entry) {
    return std::ranges::binary_search(requests, entry.second.mark, {}, &Marked::second);
  };
  return under_way_.empty() && std::ranges::all_of(with_program_, is_among);
}

void SiblingFailures::on_failed(const Request& request, Turns turns) {
  with_program_.emplace(turns.first, Sibling::of(request, turns));
  if (last_operation_ && !commute(*last_operation_, request.operation)) all_commute_ = false;
  last_operation_ = request.operation;
  if (request.in_doubt) doubt_ = turns.first;
}

void SiblingFailures::on_called(Turns turns, uint64_t call) {
  if (const auto found = with_program_.find(turns.first); found != with_program_.end())
    found->second.call = call;
}

Fate& SiblingFailures::on_started(const Request& request, Turns turns) {
  if (!fate_ || fate_->has_failed) fate_ = std::make_shared<Fate>();
  const auto own = under_way_.emplace(turns.first, Sibling::of(request, turns)).first;
  // An earlier one may have failed, and not yet have been handed back.
  const bool follows_failure = own != under_way_.begin() && std::prev(own)->second.fate->has_failed;
  own->second.fate = follows_failure ? std::prev(own)->second.fate : fate_;
  own->second.was_sent = request.in_doubt;
  return *own->second.fate;
}

void SiblingFailures::on_ended(const Request& request, Turns turns) {
  const uint64_t turn = turns.first;
  const auto own = under_way_.extract(turn);
  // A doubt counts as it arises. If that was in its first call, it went as new work, which may overtake.
  if (!own || own.mapped().was_sent) return;
  if (!is_write(request.operation) || (!request.ok() && !request.in_doubt)) return;
  const Range bytes = bytes_used_by(request);
  std::vector<std::pair<Range, Landed>> parts{{bytes, {request.operation, turn}}};
  landed_.for_each(bytes, [&](Range part, Landed last) {
    if (last.operation != request.operation)
      last.turn_of_another = std::max(last.turn_of_another, std::min(last.turn, turn));
    if (turn > last.turn) last = {request.operation, turn, last.turn_of_another};
    parts.emplace_back(part, last);
  });
  for (const auto& [part, last] : parts) landed_.assign(part, last);
}

}  // namespace pagepool
