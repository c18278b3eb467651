#include "client/laps.h"

#include <algorithm>

#include "client/reruns.h"

namespace pagepool {

size_t Laps::enter(const Request& request) {
  const PageKey page = page_key(request.region, request.page);
  const auto failure = failures_.find(mark_in(request));
  if (failure != failures_.end() && failure->second.page == page) {
    size_t& lap = current_[page];
    lap = std::max(lap, failure->second.lap + 1);
    doubts_.erase(doubts_.begin(), doubts_.upper_bound(failure->second.turn));
    failures_.erase(failure);
  }
  const auto current = current_.find(page);
  return current == current_.end() ? 0 : current->second;
}

void Laps::on_failed(Request& request, size_t lap, bool is_doubt) {
  failures_[give_mark(request)] = {page_key(request.region, request.page), lap, ++turns_};
  if (is_doubt) doubts_.insert(turns_);
}

}  // namespace pagepool
