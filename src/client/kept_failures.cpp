#include "client/kept_failures.h"

#include "client/reruns.h"
#include "client_core/writes/doubts.h"
#include "protocol/operations.h"

namespace pagepool {
namespace {

/// Empty unless it could be sent, given a timeout.
std::optional<uint64_t> fingerprint_if_valid(Request request) {
  request.timeout = {};
  if (!has_valid_fields(request)) return std::nullopt;
  return Doubts::fingerprint_of(request);
}

}  // namespace

void KeptFailures::keep(const Request& failure, Place place) {
  const auto fingerprint = fingerprint_if_valid(failure);
  if (!fingerprint) return;
  const Name name{mark_in(failure), *fingerprint};
  if (const auto namesake = by_name_.find(name); namesake != by_name_.end()) remove(namesake);
  if (by_name_.size() == kMost) remove(by_name_.find(by_latest_turn_.begin()->second));
  // One that is refused will never land, and so holds nothing back.
  if (failure.status != Status::ambiguous) place.siblings->on_failed(failure, place.turns);
  by_latest_turn_.emplace(place.turns.latest, name);
  by_name_.emplace(name, std::move(place));
}

KeptFailures::ByName::iterator KeptFailures::find(const Request& request) {
  const uint64_t mark = mark_in(request);
  const auto first = mark == 0 ? by_name_.end() : by_name_.lower_bound({mark, 0});
  if (first == by_name_.end() || first->first.first != mark) return by_name_.end();
  const auto fingerprint = fingerprint_if_valid(request);
  return fingerprint ? by_name_.find({mark, *fingerprint}) : by_name_.end();
}

KeptFailures::Place KeptFailures::remove(ByName::iterator entry) {
  Place place = std::move(entry->second);
  by_name_.erase(entry);
  by_latest_turn_.erase(place.turns.latest);
  place.siblings->forget(place.turns);
  return place;
}

void KeptFailures::expect(const Request& request, uint64_t call) {
  if (const auto entry = find(request); entry != by_name_.end())
    entry->second.siblings->on_called(entry->second.turns, call);
}

Rank KeptFailures::rank_of(const Request& request) {
  const auto entry = find(request);
  return entry == by_name_.end() ? Rank{} : Rank{entry->second.siblings.get(), entry->second.turns.first};
}

std::optional<KeptFailures::Place> KeptFailures::take(const Request& request) {
  const auto entry = find(request);
  if (entry == by_name_.end()) return std::nullopt;
  return remove(entry);
}

}  // namespace pagepool
