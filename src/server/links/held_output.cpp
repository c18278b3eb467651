#include "server/links/held_output.h"

namespace pagepool {

void HeldOutput::on_turn() {
  std::vector<std::function<void()>> due;  // One may hold another.
  for (auto it = held_.begin(); it != held_.end();) {
    auto& [peer, line] = *it;
    for (; !line.empty() && partners_.has_anchored(peer, line.front().pings_before); line.pop_front())
      due.push_back(std::move(line.front().say));
    it = line.empty() ? held_.erase(it) : std::next(it);
  }
  for (const auto& say : due) say();
}

}  // namespace pagepool
