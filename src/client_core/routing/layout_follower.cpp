#include "client_core/routing/layout_follower.h"

namespace pagepool {

void LayoutFollower::on_turn() {
  const LinkId link = directory_.enrolled_link();
  if (link == kNoLink || link == asked_on_ || directory_.format_level() < kLevelOfLayoutNews ||
      mappings_.empty())
    return;
  asked_ = {mappings_.known_layouts()};
  asked_on_ = link;
  network_.send(link, asked_);
}

void LayoutFollower::on_news(const LayoutNews& news) {
  for (const uint32_t region : news.dropped) mappings_.forget(region);
  for (const auto& [range, location] : news.runs) {
    // A new epoch alone is of no use, and accesses that named it would wait until the primary had heard of it.
    const MappingCache::Entry* known = mappings_.find(range.first);
    if (known == nullptr || !known->range.covers(range) ||
        known->value != Location{known->value.epoch, location.primary, location.backup, location.condition})
      mappings_.learn(range, location);
  }
  if (std::exchange(asked_on_, kNoLink) != directory_.enrolled_link()) return;
  for (const KnownLayout& layout : asked_.layouts) mappings_.on_caught_up(layout, news.position);
}

}  // namespace pagepool
