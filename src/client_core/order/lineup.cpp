#include "client_core/order/lineup.h"

#include <algorithm>

#include "client_core/order/misplaced.h"
#include "client_core/order/stripes.h"
#include "protocol/operations.h"

namespace pagepool {
namespace {

PageKey key_of(const Request& request) { return page_key(request.region, request.page); }

bool is_rerun(const Request& request) { return has_valid_fields(request) && Doubts::is_rerun(request); }

bool is_a_write(const Request& request) { return is_write(request.operation); }

}  // namespace

void Lineup::line_up(std::span<Request> requests, bool is_alone) {
  states_.assign(requests.size(), State::kNotOurs);
  places_.clear();
  order_.clear();
  failed_.clear();
  written_.clear();
  requests_ = requests;
  thread_ = std::this_thread::get_id();
  is_alone_ = is_alone;
  unstarted_ = claimed_ = next_ = writes_ = 0;
  bool has_reads = false;
  bool has_failures = false;
  for (size_t index = 0; index < requests.size(); ++index) {
    const Request& request = requests[index];
    if (request.finished()) continue;
    states_[index] = is_rerun(request) ? State::kInDoubt : State::kUnstarted;
    has_reads = has_reads || !is_write(request.operation);
    has_failures = has_failures || mark_in(request) != 0 || states_[index] == State::kInDoubt;
    ++unstarted_;
  }
  for (size_t index = 0; has_reads && index < requests.size(); ++index) {
    if (states_[index] != State::kNotOurs && is_write(requests[index].operation))
      written_.push_back(key_of(requests[index]));
  }
  std::ranges::sort(written_);
  misplaced_ = has_failures ? misplaced_failures(requests, permits_) : std::vector<uint64_t>();
  if (has_failures) places_.resize(requests.size());
  if (!has_failures && unstarted_ == requests.size()) return;
  order_.reserve(unstarted_);
  for (size_t index = 0; index < requests.size(); ++index) {
    if (states_[index] != State::kNotOurs) order_.push_back(index);
  }
}

void Lineup::group(size_t places) {
  if (!places_.empty()) return;
  std::vector<size_t> grouped = order_by_stripes(requests_, places);
  std::erase_if(grouped, [&](size_t index) { return states_[index] == State::kNotOurs; });
  if (!grouped.empty()) order_ = std::move(grouped);
}

void Lineup::enter(uint64_t cut_at) {
  cut_at_ = cut_at;
  doubts_ = cut_at == 0 ? 0 : permits_.doubts_since(cut_at, kMostDoubts);
  first_number_ = permits_.take_numbers(requests_.size());
  permits_.on_entered(unstarted_);
}

void Lineup::claim_next() {
  if (!misplaced_.empty()) {
    permits_.cancel(misplaced_.back());
    return misplaced_.pop_back();
  }
  const size_t index = claimed_++;
  const Request& request = requests_[index];
  Permits::Place& place = places_[index] = {first_number_ + index, 0, cut_at_, cut_at_};
  if (states_[index] == State::kNotOurs || request.status == Status::ambiguous) return;
  // A read needs no permit, so without one it is new work.
  if (is_a_write(request) || !permits_.has_cancelled(mark_in(request)))
    place = permits_.claim(mark_in(request), place);
}

void Lineup::sort() {
  const auto rank = [&](size_t index) { return std::pair(rank_at(index), index); };
  if (!places_.empty() && !std::ranges::is_sorted(order_, {}, rank)) std::ranges::sort(order_, {}, rank);
}

void Lineup::enter_at_once(uint64_t cut_at) {
  enter(cut_at);
  while (has_unclaimed()) claim_next();
  sort();
}

Permits::Place Lineup::place_of(const Request& request) const {
  if (!places_.empty()) return places_[index_of(request)];
  return {.number = first_number_ + index_of(request), .since = cut_at_, .turn = cut_at_};
}

uint64_t Lineup::rank_at(size_t index) const {
  return Permits::rank_of(place_of(requests_[index]).number,
                          states_[index] == State::kInDoubt || states_[index] == State::kResumed);
}

bool Lineup::keeps_order(const Request& request) const {
  if (cut_at_ != 0 || place_of(request).mark != 0) return true;
  return is_a_write(request) ? !is_alone_ : std::ranges::binary_search(written_, key_of(request));
}

bool Lineup::can_start() const {
  return has_unstarted() && (doubts_ >= kMostDoubts || writes_ + doubts_ < kMostAtStake ||
                             states_[next()] == State::kInDoubt || !is_a_write(requests_[next()]));
}

void Lineup::start_next(ClientCore& core, Instant now) {
  core.foresee(
      [&](size_t count) { return count < unstarted_ ? &requests_[index_at(next_ + count)] : nullptr; });
  Request& request = requests_[next()];
  const bool writes = is_a_write(request);
  const bool is_ordered = keeps_order(request);
  State& state = states_[next()];
  state = state == State::kInDoubt ? State::kResumed : State::kStarted;
  if (writes && state == State::kStarted && doubts_ >= kMostDoubts) failed_[key_of(request)].any = 0;
  --unstarted_;
  ++next_;
  writes_ += writes ? 1 : 0;
  if (request.status == Status::ambiguous) return on_completed(request);
  Gate* gate = this;
  core.submit(request, now, cookie(), is_ordered || writes ? gate : nullptr, !is_ordered);
}

void Lineup::skip_next() {
  Request& request = requests_[next()];
  // One in doubt keeps the permit that it has.
  if (states_[next()] == State::kUnstarted && (is_a_write(request) || keeps_order(request)))
    on_ended(request);
  states_[next()] = State::kNotOurs;
  --unstarted_;
  ++next_;
  permits_.on_left(1);
}

Status Lineup::on_turn(const Request& request) {
  State& state = states_[index_of(request)];
  // The core never sends a write in doubt after a later one.
  if (state == State::kPassed || state == State::kResumed) return Status::ok;
  const Permits::Place place = place_of(request);
  const auto failed = failed_.empty() ? failed_.end() : failed_.find(key_of(request));
  if (failed != failed_.end() &&
      (is_a_write(request) ? failed->second.any : failed->second.write) < rank_at(index_of(request)))
    return Status::retry;
  const Status status = permits_.on_turn(request, place);
  if (status == Status::ok) state = State::kPassed;
  return status;
}

void Lineup::on_ended(Request& request) {
  const State state = states_[index_of(request)];
  const Permits::Place place = place_of(request);
  if (state == State::kPassed && is_a_write(request) && (request.ok() || request.in_doubt))
    permits_.on_written(request, place.number);
  if (!can_be_finished(request) || !is_well_formed(request) || request.region > kMaxRegionId ||
      request.page > kMaxRegionPages) {
    if (place.mark != 0) permits_.cancel(place.mark);
    return;
  }
  Lowest& lowest = failed_[key_of(request)];
  const uint64_t rank = rank_at(index_of(request));
  lowest.any = std::min(lowest.any, rank);
  if (is_a_write(request)) lowest.write = std::min(lowest.write, rank);
  set_mark(request,
           permits_.on_failed(request, place, first_number_ + index_of(request), state == State::kPassed));
}

void Lineup::on_completed(Request& request) {
  on_finished(request);
  states_[index_of(request)] = State::kNotOurs;
  permits_.on_left(1);
  writes_ -= is_a_write(request) ? 1 : 0;
  doubts_ += request.in_doubt && (request.resolvable() || request.status != Status::in_doubt) ? 1 : 0;
  if (!request.finished()) permits_.on_handed_back(mark_in(request));
}

bool Lineup::abandon(size_t index) {
  const State state = std::exchange(states_[index], State::kNotOurs);
  if (state == State::kNotOurs) return false;
  Request& request = requests_[index];
  if (request.status == Status::ambiguous) return true;
  if (state >= State::kStarted) lose_track_of(request);
  request.status = Status::fenced;
  Doubts::give_up(request);
  return true;
}

}  // namespace pagepool
