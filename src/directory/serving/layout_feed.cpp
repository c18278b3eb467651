#include "directory/serving/layout_feed.h"

#include "base/slices.h"

namespace pagepool::directory {
namespace {

constexpr int kHeartbeatsInNewsRound = 5;
/// A round is longer if it could otherwise bring over 2,000 messages a second.
constexpr Duration kRoundForEachFollower = 500us;
/// A client whose layouts stand still hears how far the table has come. Otherwise a later leader, which knows
/// no changes from before its snapshot, would have to send them whole.
constexpr Duration kPositionInterval = 1min;
// The pace within a round. It takes about a tenth of the leader's time, and of a link of 1 Gbit/s.
constexpr Duration kTimeForFollower = 30us;
constexpr Duration kTimeForRun = 2us;
constexpr Duration kTimeForLookup = 200ns;
constexpr Duration kLongestNewsBurst = 5ms;
/// Nothing is added to this for a client that has stopped reading.
constexpr size_t kMostUnreadNews = 1 << 20;

}  // namespace

bool LayoutFeed::on_follow(LinkId link, const FollowLayouts& follow) {
  if (term_.outbox.peer(link)->carrier != kNoLink) return false;
  Follower& follower = followers_[link];
  follower.mark = follow.mark;
  for (const auto& [region, index] : follow.layouts) follower.added[region] = index;
  return true;
}

// They are about to be called safe to switch off, so that news waits for no round.
uint64_t LayoutFeed::emptied_servers() {
  if (count_.fires(term_.now(), kPositionInterval, term_.table.totals().index)) {
    emptied_ = std::ranges::count_if(
        term_.table.servers() | std::views::values,
        [](const ServerEntry& server) { return server.is_emptying() && server.usage.copies == 0; });
  }
  return emptied_;
}

void LayoutFeed::begin_round() {
  std::erase_if(followers_, [&](const auto& entry) { return term_.outbox.peer(entry.first) == nullptr; });
  const bool sends_positions = positions_.fires(term_.now(), kPositionInterval);
  for (auto& [link, follower] : followers_) {
    if (sends_positions && follower.told < term_.table.totals().index) follower.needs_position = true;
    const bool is_behind = !follower.added.empty() || follower.index < term_.table.layout_changes().latest();
    if (is_behind || follower.needs_position) line_.push_back(link);
  }
}

Instant LayoutFeed::run() {
  if (followers_.empty()) return kNever;
  const Instant now = term_.now();
  const Duration round = std::max(kHeartbeatsInNewsRound * term_.settings.heartbeat,
                                  std::ssize(followers_) * kRoundForEachFollower);
  // A growth waits for no round, since a client that has not heard of it cannot save the region by itself.
  if (line_.empty() && round_.fires(now, round, emptied_servers() + term_.table.layout_changes().growths()))
    begin_round();
  paid_to_ = std::max(paid_to_, now - kLongestNewsBurst);
  for (; !line_.empty() && paid_to_ <= now; line_.pop_front()) {
    const LinkId link = line_.front();
    if (term_.outbox.peer(link) != nullptr &&
        term_.outbox.backlog(link) <= capped(Pass::kBacklog, kMostUnreadNews))
      tell(link, followers_.at(link));
  }
  return line_.empty() ? kNever : paid_to_;
}

LayoutFeed::Changed LayoutFeed::catch_up(Follower& follower) {
  const Table& table = term_.table;
  const LayoutChanges& changes = table.layout_changes();
  Changed changed;
  if (!changes.goes_back_to(follower.index)) {
    for (const uint32_t region : std::exchange(follower.regions, {})) follower.added.try_emplace(region, 0);
  }
  uint64_t oldest = follower.regions.empty() ? table.totals().index : follower.index;
  for (const auto& [region, index] : follower.added) {
    const RegionRecord* record = table.ready_region(region);
    if (record == nullptr) {
      changed.dropped.insert(region);
    } else if (changes.goes_back_to(index)) {
      oldest = std::min(oldest, index);
    } else {
      changed.pages.assign(keys_of(record->region), {});
      changed.grown.insert(region);
    }
  }
  const auto entries = changes.after(oldest);
  for (const auto& [index, range, is_growth] : entries) {
    const uint32_t region = region_of(range.first);
    const auto added = follower.added.find(region);
    const bool is_news = added != follower.added.end()
                             ? index > added->second
                             : index > follower.index && follower.regions.contains(region);
    if (!is_news) continue;
    if (table.ready_region(region) == nullptr) {
      changed.dropped.insert(region);
      continue;
    }
    changed.pages.assign(range, {});
    if (is_growth) changed.grown.insert(region);
  }
  paid_to_ += (std::ssize(follower.added) + std::ssize(entries)) * kTimeForLookup;

  for (const auto& [region, index] : std::exchange(follower.added, {})) follower.regions.insert(region);
  for (const uint32_t region : changed.dropped) follower.regions.erase(region);
  follower.index = table.totals().index;
  return changed;
}

void LayoutFeed::tell(LinkId link, Follower& follower) {
  const Changed changed = catch_up(follower);
  LayoutNews news{.position = term_.table.position(),
                  .mark = follower.mark,
                  .dropped = {changed.dropped.begin(), changed.dropped.end()}};
  changed.pages.for_each(kEverything, [&](Range pages, std::monostate /*in*/) {
    term_.table.runs().for_each(pages, [&](Range range, const Placement& run) {
      news.runs.push_back({range, location_of(run)});
    });
  });
  for (const uint32_t region : changed.grown)
    news.last_pages.push_back(keys_of(term_.table.regions().at(region).region).end - 1);
  paid_to_ += kTimeForFollower + std::ssize(news.runs) * kTimeForRun;
  if (!std::exchange(follower.needs_position, false) && news.runs.empty() && news.dropped.empty()) return;
  term_.views.flush();  // Clients must know of the shards that a run names, and shards of the run.
  follower.told = news.position.index;
  term_.outbox.send(link, news);
}

}  // namespace pagepool::directory
