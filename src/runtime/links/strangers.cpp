#include "runtime/links/strangers.h"

#include <algorithm>

namespace pagepool {

void Strangers::add(LinkId id, const std::string& source, Instant deadline) {
  const auto entry = sources_.try_emplace(source).first;
  entry->second.insert(id);
  arrivals_.emplace(id, Arrival{entry, deadline});
}

void Strangers::remove(LinkId id) {
  const auto arrival = arrivals_.extract(id);
  if (arrival.empty()) return;
  const auto source = arrival.mapped().source;
  source->second.erase(id);
  if (source->second.empty()) sources_.erase(source);
}

LinkId Strangers::first_to_drop() const {
  const auto count_and_age = [](const Sources::value_type& source) {
    return std::pair(source.second.size(), ~raw(*source.second.begin()));
  };
  return *std::ranges::max_element(sources_, {}, count_and_age)->second.begin();
}

}  // namespace pagepool
