#include "client/laps.h"

#include <algorithm>
#include <atomic>

#include "client/reruns.h"

namespace pagepool {
namespace {

constexpr uint64_t kLargestName = (uint64_t{1} << 28U) - 1;

// A mark is its batch's name, its lap and a serial number. All wrap round. A batch with no laps has no name.
constexpr uint64_t kSerialsInMark = 65536;
constexpr uint64_t kLapsInMark = 16;
constexpr uint64_t kMarksOfName = kLapsInMark * kSerialsInMark;

uint64_t new_name() {
  static std::atomic<uint64_t> given = 0;
  return given++ % kLargestName + 1;
}

uint64_t new_mark_in(uint64_t name, size_t lap) {
  return (name % (kLargestMark / kMarksOfName) + 1) * kMarksOfName + lap % kLapsInMark * kSerialsInMark +
         new_mark() % kSerialsInMark;
}

bool is_of_next_lap(uint64_t mark, uint64_t before) {
  return mark >= kMarksOfName && mark / kMarksOfName == before / kMarksOfName &&
         (mark / kSerialsInMark - before / kSerialsInMark) % kLapsInMark == 1;
}

}  // namespace

std::vector<Marked> find_overtaken(std::span<const Request> batch) {
  std::vector<Marked> overtaken;
  absl::flat_hash_map<PageKey, uint64_t> latest;
  for (const Request& request : batch) {
    const uint64_t mark = mark_in(request);
    if (mark == 0 || request.finished()) continue;
    const PageKey page = page_key(request.region, request.page);
    if (is_of_next_lap(mark, std::exchange(latest[page], mark))) overtaken.emplace_back(page, mark);
  }
  return overtaken;
}

uint64_t new_mark() {
  static std::atomic<uint64_t> given = 0;
  return given++ % (kMarksOfName - 1) + 1;
}

uint64_t Laps::name() {
  if (name_ == 0) name_ = new_name();
  return name_;
}

void Laps::await(std::span<const Marked> overtaken) {
  for (const Marked& failure : overtaken) {
    if (failures_.contains(failure)) continue;
    const size_t lap = current_lap(failure.first);
    laps_[lap].failed.insert(failure.first);
    failures_.emplace(failure, Failure{lap});
  }
}

std::vector<Marked> Laps::holding() const {
  std::vector<Marked> found;
  for (const auto& [marked, failure] : failures_) {
    if (failure.lap == current_lap(marked.first)) found.push_back(marked);
  }
  return found;
}

size_t Laps::current_lap(PageKey page) const {
  const auto current = current_.find(page);
  return current == current_.end() ? 0 : current->second;
}

size_t Laps::enter(const Request& request, Rank rank) {
  const PageKey page = page_key(request.region, request.page);
  const Marked marked{page, mark_in(request)};
  const auto failure = failures_.lower_bound(marked);
  if (failure != failures_.end() && failure->first == marked) {
    size_t& lap = current_[page];
    Rank& opener = openers_[page];
    // A later one that is a lap ahead would fail each lap for its sake, before it came.
    if (lap == failure->second.lap || rank.precedes(opener)) {
      ++lap;
      opener = rank;
    }
    doubts_.erase(doubts_.begin(), doubts_.upper_bound(failure->second.turn));
    failures_.erase(failure);
  }
  return current_lap(page);
}

void Laps::on_failed(Request& request, size_t lap, bool is_doubt) {
  // One that a sibling has held back must not ask the next batch to let it go first.
  const bool was_held = laps_[lap].held.contains(page_key(request.region, request.page));
  const uint64_t mark = was_held ? new_mark() : new_mark_in(name(), lap);
  set_mark(request, mark);
  failures_.emplace(Marked{page_key(request.region, request.page), mark}, Failure{lap, ++turns_});
  if (is_doubt) doubts_.insert(turns_);
}

}  // namespace pagepool
