#include "runtime/schedule.h"

#include "runtime/system.h"

namespace pagepool {

size_t Schedule::add_seat() {
  if (vacant_.empty()) {
    seats_.emplace_back();
    vacant_.reserve(seats_.capacity());  // A seat is removed in a destructor, which must need no memory.
    return seats_.size() - 1;
  }
  const size_t seat = vacant_.back();
  vacant_.pop_back();
  return seat;
}

void Schedule::remove_seat(size_t seat) {
  seats_[seat].machine = nullptr;
  seats_[seat].due = kNever;
  set_background(seat, {});
  vacant_.push_back(seat);
}

void Schedule::attach(size_t seat, Machine& machine) {
  seats_[seat].machine = &machine;
  touch(seat);
}

void Schedule::touch_due(Instant now) {
  earliest_ = kNever;
  for (size_t seat = 0; seat < seats_.size(); ++seat) {
    if (seats_[seat].due <= now) {
      touch(seat);
    } else {
      earliest_ = std::min(earliest_, seats_[seat].due);
    }
  }
}

void Schedule::run_turns() {
  const trace::Scope scope(trace::kTurn);
  if (const Instant now = clock_now(); now >= earliest_) touch_due(now);
  running_.swap(touched_);
  for (const size_t seat : running_) {
    seats_[seat].touched = false;
    if (seats_[seat].machine == nullptr) continue;
    const Instant due = seats_[seat].machine->on_turn(clock_now());
    seats_[seat].due = due;
    earliest_ = std::min(earliest_, due);
    set_background(seat, seats_[seat].machine->background());
  }
  running_.clear();
}

void Schedule::run_turns(Leeway leeway) {
  for (const size_t seat : reserving_) {
    if (seats_[seat].background.is_ready) touch(seat);
  }
  leeway_ = leeway;
  run_turns();
  leeway_ = Leeway::kNone;
}

void Schedule::set_background(size_t seat, const Background& background) {
  const bool had = std::exchange(seats_[seat].background, background).reservation.share > 0;
  const bool has = background.reservation.share > 0;
  if (has && !had) reserving_.push_back(seat);
  if (had && !has) std::erase(reserving_, seat);
}

Background Schedule::background() const {
  Background all;
  for (const size_t seat : reserving_) {
    const Background& one = seats_[seat].background;
    if (one.reservation.share > all.reservation.share) all.reservation = one.reservation;
    all.is_ready = all.is_ready || one.is_ready;
  }
  return all;
}

}  // namespace pagepool
