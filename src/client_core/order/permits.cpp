#include "client_core/order/permits.h"

#include "client_core/order/reruns.h"
#include "protocol/operations.h"

namespace pagepool {

// A client's marks follow on from its nonce.
bool Permits::is_own(uint64_t mark) const {
  return mark != 0 && (mark - 1 + kLargestMark - nonce_ % kLargestMark) % kLargestMark < marks_given_;
}

Permits::Place Permits::claim(uint64_t mark, Place fresh) {
  if (!is_own(mark)) return fresh;  // Another client's failure is new to this one.
  const auto found = by_mark_.find(mark);
  if (found == by_mark_.end()) return {fresh.number, mark};
  Permit& permit = found->second;
  use_again(mark, permit);
  permit.latest_turn = fresh.number;
  return {permit.number, mark, permit.failed_at, permit.turn};
}

void Permits::use_again(uint64_t mark, Permit& permit) {
  if (!permit.is_passed) return;
  Line& line = by_page_.at(permit.page)->line_of(permit);
  line.marks.emplace(permit.rank(), mark);
  line.passed_by_failure.erase(permit.failed_at);
  line.passed_by_turn.erase(permit.latest_turn);
  permit.is_passed = false;
}

bool Permits::holds_back(const Line& line, Place place) const {
  const uint64_t rank = rank_of(place.number, false);
  const auto has_earlier = [&](const Marks& passed, uint64_t after) {
    return std::any_of(passed.upper_bound(after), passed.end(),
                       [&](const auto& entry) { return entry.second < rank; });
  };
  const auto is_recent = [&](const auto& entry) {
    const Permit& earlier = by_mark_.at(entry.second);
    return earlier.failed_at > place.since || earlier.latest_turn > place.turn;
  };
  return std::any_of(std::reverse_iterator(line.marks.lower_bound(rank)), line.marks.rend(), is_recent) ||
         has_earlier(line.passed_by_failure, place.since) || has_earlier(line.passed_by_turn, place.turn);
}

void Permits::pass(Line& line, Place place) {
  const auto later = line.marks.lower_bound(rank_of(place.number, false));
  for (auto each = line.marks.begin(); each != later; ++each) {
    Permit& earlier = by_mark_.at(each->second);
    earlier.is_passed = true;
    line.lowest_passed = std::min(line.lowest_passed, each->first);
    line.passed_by_failure.emplace(earlier.failed_at, each->first);
    line.passed_by_turn.emplace(earlier.latest_turn, each->first);
  }
  line.marks.erase(line.marks.begin(), later);
}

Status Permits::on_turn(const Request& request, Place place) {
  const bool writes = is_write(request.operation);
  if (writes && has_cancelled(place.mark)) return Status::ambiguous;
  const auto found =
      place.since == 0 ? by_page_.end() : by_page_.find(page_key(request.region, request.page));
  if (found != by_page_.end()) {
    Page& page = *found->second;
    if (holds_back(page.writes, place) || (writes && holds_back(page.reads, place))) return Status::retry;
    pass(page.writes, place);
    if (writes) pass(page.reads, place);
  }
  if (place.mark != 0) cancel(place.mark);
  return Status::ok;
}

void Permits::on_written(const Request& write, uint64_t number) {
  const auto found = by_page_.empty() ? by_page_.end() : by_page_.find(page_key(write.region, write.page));
  if (found == by_page_.end()) return;
  const Page& page = *found->second;
  // So failures that are run again in order cost no search, however many of them a page has.
  if (page.writes.lowest_rank() > rank_of(number, false)) return;
  std::vector<uint64_t> overtaken;
  for (auto each = page.unsent.begin(); each != page.unsent.end();) {
    const auto [shape, its_number] = each->first;
    if (its_number < number && shape.clashes_with(Shape::of(write))) {
      overtaken.push_back((each++)->second);
    } else {
      each = page.unsent.upper_bound({shape, UINT64_MAX});
    }
  }
  for (const uint64_t mark : overtaken) cancel(mark);
}

uint64_t Permits::on_failed(const Request& request, Place place, uint64_t turn, bool has_passed) {
  // A write that may have landed has used up its mark, which copies of its earlier failure still carry.
  if (place.mark == 0 || (has_passed && request.in_doubt)) {
    place.mark = (nonce_ % kLargestMark + marks_given_++) % kLargestMark + 1;
  } else if (!has_passed && !by_mark_.contains(place.mark)) {
    return place.mark;
  }
  cancel(place.mark);
  while (by_mark_.size() >= kSpare + most_in_calls_) cancel(by_age_.begin()->second);
  Permit& permit = by_mark_[place.mark] = {.page = page_key(request.region, request.page),
                                           .number = place.number,
                                           .turn = turn,
                                           .latest_turn = turn,
                                           .shape = Shape::of(request),
                                           .is_doubt = request.in_doubt};
  std::unique_ptr<Page>& held = by_page_[permit.page];
  if (!held) held = std::make_unique<Page>();
  Page& page = *held;
  ++page.permits;
  page.line_of(permit).marks.emplace(permit.rank(), place.mark);
  if (is_write(request.operation) && !request.in_doubt)
    page.unsent.emplace(std::pair(permit.shape, permit.number), place.mark);
  set_failed_now(place.mark, permit);
  return place.mark;
}

void Permits::on_handed_back(uint64_t mark) {
  const auto found = by_mark_.find(mark);
  if (found == by_mark_.end()) return;
  use_again(mark, found->second);
  by_age_.erase(found->second.failed_at);
  doubts_.erase(found->second.failed_at);
  set_failed_now(mark, found->second);
}

void Permits::set_failed_now(uint64_t mark, Permit& permit) {
  permit.failed_at = take_numbers(1);
  by_age_.emplace(permit.failed_at, mark);
  if (permit.is_doubt) doubts_.insert(permit.failed_at);
}

void Permits::cancel(uint64_t mark) {
  const auto node = by_mark_.extract(mark);
  if (!node) return;
  const Permit& permit = node.mapped();
  by_age_.erase(permit.failed_at);
  doubts_.erase(permit.failed_at);
  const auto page = by_page_.find(permit.page);
  Line& line = page->second->line_of(permit);
  line.marks.erase(permit.rank());
  line.passed_by_failure.erase(permit.failed_at);
  line.passed_by_turn.erase(permit.latest_turn);
  if (!permit.is_doubt) page->second->unsent.erase({permit.shape, permit.number});
  if (--page->second->permits == 0) by_page_.erase(page);
}

size_t Permits::doubts_since(uint64_t since, size_t most) const {
  size_t count = 0;
  for (auto each = doubts_.upper_bound(since); each != doubts_.end() && count < most; ++each) ++count;
  return count;
}

}  // namespace pagepool
