#include "client_core/order/cut_batch.h"

#include <algorithm>

#include "client_core/order/misplaced.h"

namespace pagepool {

CutBatch::CutBatch(Permits& permits, std::span<Request> batch, bool is_whole)
    : permits_(permits), batch_(batch), cut_(batch.empty() ? Cut() : cut_in(batch.front())) {
  cut_.signs.has_open = cut_.signs.has_open || !is_whole;
  if (cut_.at == 0) cut_.at = permits.take_numbers(1);
  permits.on_cut(batch.size());
}

void CutBatch::judge() {
  const std::span<Request> added(std::ranges::find_if_not(batch_, is_judged), batch_.end());
  const RerunSigns signs = judge_submitted(added, cut_.signs);
  reopen_cut(added);
  misplaced_ = misplaced_failures(added, permits_);
  set_cut(added, cut_.at, signs);
  for (const Request& request : added) {
    if (request.ticket != 0 && mark_in(request) != 0) failures_.push_back(mark_in(request));
  }
}

void CutBatch::claim_next() {
  if (misplaced_.empty()) {
    std::ignore = permits_.claim(failures_[claimed_++], {.number = permits_.take_numbers(1)});
  } else {
    permits_.cancel(misplaced_.back());
    misplaced_.pop_back();
  }
}

}  // namespace pagepool
