#include "client_core/order/lineup.h"

#include <algorithm>
#include <numeric>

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
  has_marks_ = false;
  unstarted_ = next_ = writes_ = 0;
  starting_ = State::kUnstarted;
  bool has_reads = false;
  for (size_t index = 0; index < requests.size(); ++index) {
    const Request& request = requests[index];
    if (request.finished()) continue;
    states_[index] = is_rerun(request) ? State::kInDoubt : State::kUnstarted;
    if (states_[index] == State::kInDoubt) starting_ = State::kInDoubt;
    has_reads = has_reads || !is_write(request.operation);
    has_marks_ = has_marks_ || mark_in(request) != 0;
    ++unstarted_;
  }
  for (size_t index = 0; has_reads && index < requests.size(); ++index) {
    if (states_[index] != State::kNotOurs && is_write(requests[index].operation))
      written_.push_back(key_of(requests[index]));
  }
  std::ranges::sort(written_);
  if (has_marks_) places_.resize(requests.size());
}

void Lineup::group(size_t places) {
  if (!has_marks_ && starting_ == State::kUnstarted) order_ = order_by_stripes(requests_, places);
}

void Lineup::enter(uint64_t cut_at, bool is_queue) {
  cut_at_ = cut_at;
  doubts_ = cut_at == 0 ? 0 : permits_.doubts_since(cut_at, kMostDoubts);
  first_number_ = permits_.take_numbers(requests_.size());
  std::vector<size_t> slots;
  for (size_t index = 0; index < places_.size(); ++index) {
    const Request& request = requests_[index];
    if (states_[index] == State::kNotOurs || request.status == Status::ambiguous) continue;
    places_[index] = permits_.claim(mark_in(request), {first_number_ + index, 0, cut_at, cut_at});
    if (is_queue || places_[index].mark != 0) slots.push_back(index);
  }
  const auto number_at = [&](size_t index) { return places_[index].number; };
  if (!std::ranges::is_sorted(slots, {}, number_at)) {
    std::vector<size_t> by_age = slots;
    std::ranges::sort(by_age, {}, number_at);
    order_.resize(requests_.size());
    std::iota(order_.begin(), order_.end(), 0);
    for (size_t each = 0; each < slots.size(); ++each) order_[slots[each]] = by_age[each];
  }
  permits_.on_entered(unstarted_);
  find_next();
}

Permits::Place Lineup::place_of(const Request& request) const {
  if (has_marks_) return places_[index_of(request)];
  return {.number = first_number_ + index_of(request), .since = cut_at_, .turn = cut_at_};
}

bool Lineup::keeps_order(const Request& request) const {
  if (cut_at_ != 0 || place_of(request).mark != 0) return true;
  return is_a_write(request) ? !is_alone_ : std::ranges::binary_search(written_, key_of(request));
}

void Lineup::find_next() {
  if (unstarted_ == 0) return;
  while (next_ == states_.size() || states_[next()] != starting_) {
    if (next_++ < states_.size()) continue;
    starting_ = State::kUnstarted;
    next_ = 0;
  }
}

bool Lineup::can_start() const {
  return has_unstarted() && (doubts_ >= kMostDoubts || writes_ + doubts_ < kMostAtStake ||
                             starting_ == State::kInDoubt || !is_a_write(requests_[next()]));
}

void Lineup::start_next(ClientCore& core, Instant now) {
  core.foresee([&](size_t count) {
    return next_ + count < requests_.size() ? &requests_[index_at(next_ + count)] : nullptr;
  });
  Request& request = requests_[next()];
  const bool writes = is_a_write(request);
  const bool is_ordered = keeps_order(request);
  states_[next()] = starting_ == State::kInDoubt ? State::kResumed : State::kStarted;
  if (writes && starting_ == State::kUnstarted && doubts_ >= kMostDoubts) failed_[key_of(request)].any = 0;
  --unstarted_;
  writes_ += writes ? 1 : 0;
  find_next();
  if (request.status == Status::ambiguous) return on_completed(request);
  Gate* gate = this;
  core.submit(request, now, cookie(), is_ordered || writes ? gate : nullptr, !is_ordered);
}

void Lineup::skip_next() {
  Request& request = requests_[next()];
  // One in doubt keeps the permit that it has.
  if (starting_ == State::kUnstarted && (is_a_write(request) || keeps_order(request))) on_ended(request);
  states_[next()] = State::kNotOurs;
  --unstarted_;
  permits_.on_left(1);
  find_next();
}

Status Lineup::on_turn(const Request& request) {
  State& state = states_[index_of(request)];
  // The core never sends a write in doubt after a later one.
  if (state == State::kPassed || state == State::kResumed) return Status::ok;
  const Permits::Place place = place_of(request);
  const auto failed = failed_.empty() ? failed_.end() : failed_.find(key_of(request));
  if (failed != failed_.end() &&
      (is_a_write(request) ? failed->second.any : failed->second.write) < place.number)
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
  if (!can_be_finished(request) || request.region > kMaxRegionId || request.page > kMaxRegionPages) {
    if (place.mark != 0) permits_.cancel(place.mark);
    return;
  }
  Lowest& lowest = failed_[key_of(request)];
  lowest.any = std::min(lowest.any, place.number);
  if (is_a_write(request)) lowest.write = std::min(lowest.write, place.number);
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
