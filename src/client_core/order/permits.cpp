#include "client_core/order/permits.h"

#include "client_core/order/reruns.h"
#include "protocol/operations.h"

namespace pagepool {

Permits::Shape Permits::Shape::of(const Request& write) {
  if (!is_small_write(write.operation)) return {write.operation, 0, kPageSize};
  const size_t size = is_on_word(write.operation) ? kWordSize : write.length;
  return {write.operation, static_cast<uint16_t>(write.offset), static_cast<uint16_t>(write.offset + size)};
}

bool Permits::Shape::clashes_with(Shape other) const {
  const bool commute =
      operation == other.operation && (is_on_word(operation) || operation == Operation::tally);
  return first < other.end && other.first < end && !commute;
}

// A client's marks follow on from its nonce.
bool Permits::is_own(uint64_t mark) const {
  return mark != 0 && (mark - 1 + kLargestMark - nonce_ % kLargestMark) % kLargestMark < marks_given_;
}

Permits::Place Permits::claim(uint64_t mark, Place fresh) {
  if (!is_own(mark)) return fresh;  // Another client's failure is new to this one.
  const auto found = by_mark_.find(mark);
  if (found == by_mark_.end()) return {fresh.number, mark};
  Permit& permit = found->second;
  permit.latest_turn = fresh.number;
  return {permit.number, mark, permit.failed_at, permit.turn};
}

Status Permits::on_turn(const Request& request, Place place) {
  if (is_write(request.operation) && has_cancelled(place.mark)) return Status::ambiguous;
  const auto page = place.since == 0 ? by_page_.end() : by_page_.find(page_key(request.region, request.page));
  if (page != by_page_.end()) {
    const auto& marks = is_write(request.operation) ? page->second.marks : page->second.writes;
    const auto later = marks.lower_bound(place.number);
    const Permit* earlier = later == marks.begin() ? nullptr : &by_mark_.at(std::prev(later)->second);
    if (earlier != nullptr && (earlier->failed_at > place.since || earlier->latest_turn > place.turn))
      return Status::retry;
  }
  if (place.mark != 0) cancel(place.mark);
  return Status::ok;
}

void Permits::on_written(const Request& write, uint64_t number) {
  const auto page = by_page_.empty() ? by_page_.end() : by_page_.find(page_key(write.region, write.page));
  if (page == by_page_.end()) return;
  const auto& [marks, writes, unsent] = page->second;
  // So failures that are run again in order cost no search, however many of them a page has.
  if (writes.empty() || writes.begin()->first > number) return;
  std::vector<uint64_t> overtaken;
  for (auto each = unsent.begin(); each != unsent.end();) {
    const auto [shape, its_number] = *each++;
    if (its_number < number && shape.clashes_with(Shape::of(write))) {
      overtaken.push_back(marks.at(its_number));
    } else {
      each = unsent.upper_bound({shape, UINT64_MAX});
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
                                           .shape = Shape::of(request)};
  Page& page = by_page_[permit.page];
  page.marks.emplace(permit.number, place.mark);
  if (is_write(request.operation)) page.writes.emplace(permit.number, place.mark);
  if (is_write(request.operation) && !request.in_doubt) page.unsent.emplace(permit.shape, permit.number);
  set_failed_now(place.mark, permit, request.in_doubt);
  return place.mark;
}

void Permits::on_handed_back(uint64_t mark) {
  const auto found = by_mark_.find(mark);
  if (found == by_mark_.end()) return;
  by_age_.erase(found->second.failed_at);
  set_failed_now(mark, found->second, doubts_.erase(found->second.failed_at) > 0);
}

void Permits::set_failed_now(uint64_t mark, Permit& permit, bool is_doubt) {
  permit.failed_at = take_numbers(1);
  by_age_.emplace(permit.failed_at, mark);
  if (is_doubt) doubts_.insert(permit.failed_at);
}

void Permits::cancel(uint64_t mark) {
  const auto node = by_mark_.extract(mark);
  if (!node) return;
  const Permit& permit = node.mapped();
  by_age_.erase(permit.failed_at);
  doubts_.erase(permit.failed_at);
  const auto page = by_page_.find(permit.page);
  page->second.marks.erase(permit.number);
  page->second.writes.erase(permit.number);
  page->second.unsent.erase({permit.shape, permit.number});
  if (page->second.marks.empty()) by_page_.erase(page);
}

size_t Permits::doubts_since(uint64_t since, size_t most) const {
  size_t count = 0;
  for (auto each = doubts_.upper_bound(since); each != doubts_.end() && count < most; ++each) ++count;
  return count;
}

}  // namespace pagepool
