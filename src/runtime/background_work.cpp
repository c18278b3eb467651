#include "runtime/background_work.h"

#include "base/trial.h"
namespace pagepool {

ReservedShare BackgroundWork::reservation() const {
  const ReservedShare claimed = schedule_.background().reservation;
  return claimed.share == 0 && links_.has_bulk_input() ? kUrgent : claimed;
}

void BackgroundWork::use_lull() {
  if (reservation().share > 0 && !links_.has_ring_input()) step(Leeway::kLull);
}

void BackgroundWork::take_owed() {
  const ReservedShare reserved = reservation();
  if (reserved.share == 0) return;
  debt_.on_foreground(take_span(), reserved);
  if (!debt_.is_due(reserved)) return;
  // Answers that are ready go first.
  links_.deliver_group();
  links_.flush();
  debt_.on_foreground(take_span(), reserved);
  // A round of other events may last far longer than the credit that bulk links have.
  links_.look_for_bulk_input();
  while (debt_.is_due(reserved)) step(Leeway::kReserved);
}

void BackgroundWork::step(Leeway leeway) {
  static thread_local bool has_read = false;
  const bool splits = trial::option(6) != 0 && leeway == Leeway::kLull;
  const bool reads = !splits || (!has_read && links_.has_bulk_input());
  has_read = reads;
  if (reads) links_.read_bulk_chunk();
  if (!splits || !reads) schedule_.run_turns(leeway);
  links_.flush();
  if (leeway == Leeway::kReserved && !is_ready()) links_.look_for_bulk_input();
  debt_.on_step(leeway, take_span(), is_ready());
}

Duration BackgroundWork::take_span() {
  const Instant now = clock_now();
  return now - std::min(std::exchange(counted_to_, now), now);
}

}  // namespace pagepool
