#include "directory/log/key_history.h"

#include <algorithm>

namespace pagepool {
namespace {

template <typename T>
void remember(std::vector<T>& list, const T& item) {
  if (std::ranges::count(list, item) > 0) return;
  if (list.size() >= KeyHistory::kLongest) list.erase(list.begin());
  list.push_back(item);
}

bool accepts(const OwnKeys& keys, uint64_t print) { return std::ranges::count(keys.accepted, print) > 0; }

}  // namespace

void KeyHistory::on_leader(const OwnKeys& keys) {
  for (const KeySuccession& step : keys.rotating) remember(rotating, step);
  const auto is_over = [&](const KeySuccession& step) {
    return accepts(keys, step.later) && !accepts(keys, step.earlier);
  };
  for (const KeySuccession& step : rotating) {
    if (is_over(step)) remember(withdrawn, step.earlier);
  }
  std::erase_if(rotating, is_over);
}

bool KeyHistory::bars(const OwnKeys& keys) const {
  return std::ranges::any_of(withdrawn, [&](uint64_t print) { return accepts(keys, print); });
}

}  // namespace pagepool
