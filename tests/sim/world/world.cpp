#include "world/world.h"

#include <algorithm>
#include <cstdio>

namespace pagepool::sim {

void World::at(Time when, std::function<void()> action) {
  if (free_slots_.empty()) {
    free_slots_.push_back(actions_.size());
    actions_.emplace_back();
  }
  const size_t slot = free_slots_.back();
  free_slots_.pop_back();
  actions_[slot] = std::move(action);
  heap_.push_back({std::max(when, now_), scheduled_++, slot});
  std::push_heap(heap_.begin(), heap_.end());
}

void World::run_for(Duration span) {
  const Time end = now_ + span;
  while (!heap_.empty() && heap_.front().when <= end) {
    std::pop_heap(heap_.begin(), heap_.end());
    const Event event = heap_.back();
    heap_.pop_back();
    now_ = event.when;
    const std::function<void()> action = std::move(actions_[event.slot]);
    free_slots_.push_back(event.slot);
    action();
  }
  now_ = end;
}

bool World::run_until(const std::function<bool()>& done, Duration limit, Duration interval) {
  const Time end = now_ + limit;
  while (!done()) {
    if (now_ >= end) return false;
    run_for(interval);
  }
  return true;
}

void World::count(std::string_view event) {
  auto found = tally_.find(event);
  if (found == tally_.end()) found = tally_.emplace(event, 0).first;
  ++found->second;
}

void World::print(std::string_view line) const {
  fmt::print("{:11.6f} {}\n", seconds(now_), line);
  std::fflush(stdout);  // A failed check aborts.
}

}  // namespace pagepool::sim
