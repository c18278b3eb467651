#include "client_core/routing/layout_follower.h"

#include "base/slices.h"

namespace pagepool {
namespace {

/// A client's frames are small.
constexpr size_t kMostLayoutsInMessage = 512;

}  // namespace

void LayoutFollower::on_turn() {
  const LinkId link = directory_.enrolled_link();
  if (std::exchange(link_, link) != link) openings_ = 0;
  if (openings_ == mappings_.openings() || link == kNoLink) return;
  const auto opened = mappings_.opened_after(std::exchange(openings_, mappings_.openings()));
  FollowLayouts follow;
  for (const auto& [opening, layout] : opened) {
    follow.mark = opening;
    follow.layouts.push_back(layout);
    if (follow.layouts.size() == capped(Pass::kLists, kMostLayoutsInMessage))
      network_.send(link, std::exchange(follow, {}));
  }
  if (!follow.layouts.empty()) network_.send(link, follow);
}

bool LayoutFollower::on_news(const LayoutNews& news) {
  if (news.mark > openings_ || !MappingCache::is_valid(news.runs)) return false;
  directory_.on_told(news.position);
  for (const uint32_t region : news.dropped) mappings_.forget(region);
  for (const PageKey last : news.last_pages) mappings_.extend_to(last);
  for (const auto& [range, location] : news.runs) mappings_.learn(range, location);
  mappings_.on_caught_up(news.mark, news.position);
  return true;
}

}  // namespace pagepool
