#include "server/links/holders.h"

namespace pagepool {
namespace {

// Each costs a system call, so hundreds in one turn would hold up accesses for milliseconds.
constexpr int kMessagesPerTurn = 2;
/// A host that has missed more is redirected to the older ones.
constexpr size_t kMostNews = 16;

}  // namespace

std::vector<LinkId> Holders::live_holders(PageKey extent) {
  const auto it = by_extent_.find(extent);
  if (it == by_extent_.end()) return {};
  absl::erase_if(it->second, [&](LinkId link) { return sessions_.find(link) == nullptr; });
  return {it->second.begin(), it->second.end()};
}

bool Holders::grant(PageKey extent, Session& session) {
  if (all_revoked_) return false;
  by_extent_[extent].insert(session.link);
  session.holds = true;
  return true;
}

Holders::RevocationId Holders::revoke(PageKey extent, Range range, Duration interval) {
  const RevocationId id = ++last_id_;
  std::vector<LinkId> links;
  if (context_.table.elective_priority != Priority::kDrain) {
    links = live_holders(extent);
  } else if (!std::exchange(all_revoked_, true)) {
    links = sessions_.take_holders();
    range = kEverything;
    by_extent_.clear();
  }
  if (links.empty()) return id;
  revocations_[id].awaited.insert(links.begin(), links.end());
  broadcasts_.push_back({Revoke{id, range}, std::move(links), interval});
  context_.turn_by(context_.now);
  return id;
}

void Holders::announce(const Mapping& mapping) {
  if (news_.size() == kMostNews) news_.pop_front();
  news_.push_back(mapping);
  ++announced_;
}

void Holders::send_news(Session& session) {
  const uint64_t missed = announced_ - std::exchange(session.announcements_told, announced_);
  for (size_t index = news_.size() - std::min<uint64_t>(missed, news_.size()); index < news_.size(); ++index)
    context_.network.send(session.link, news_[index]);
}

void Holders::on_revoked(Session& session, const Revoked& revoked) {
  if (session.fence == revoked.id) session.fence = 0;
  strike_off(revoked.id, session.link);
}

void Holders::strike_off(RevocationId id, LinkId link) {
  const auto it = revocations_.find(id);
  if (it == revocations_.end()) return;
  it->second.awaited.erase(link);
  if (!it->second.awaited.empty()) return;
  revocations_.erase(it);
  context_.turn_by(context_.now);
}

void Holders::on_turn() {
  if (!broadcasts_.empty()) send_some();
  std::vector<LinkId> late;
  for (const auto& [id, revocation] : revocations_) {
    if (context_.reached(revocation.deadline))
      late.insert(late.end(), revocation.awaited.begin(), revocation.awaited.end());
  }
  for (const LinkId link : late) fence(link);
}

void Holders::send_some() {
  Broadcast& broadcast = broadcasts_.front();
  for (int count = 0; count < kMessagesPerTurn && !broadcast.unsent.empty(); ++count) {
    if (!context_.reached(next_send_)) return;
    next_send_ = std::max(next_send_, context_.now - broadcast.interval) + broadcast.interval;
    context_.network.send(broadcast.unsent.back(), broadcast.message);
    broadcast.unsent.pop_back();
  }
  context_.turn_by(context_.now);
  if (!broadcast.unsent.empty()) return;
  if (const auto it = revocations_.find(broadcast.message.id); it != revocations_.end()) {
    it->second.deadline = context_.now + context_.settings.revoke_deadline;
  }
  broadcasts_.pop_front();
}

void Holders::fence(LinkId link) {
  // With all its mappings cancelled, a paused host costs this one deadline and is not waited for again.
  for (auto& [extent, links] : by_extent_) links.erase(link);
  std::vector<RevocationId> ids;
  for (const auto& [id, revocation] : revocations_) ids.push_back(id);
  for (const RevocationId id : ids) strike_off(id, link);

  Session* session = sessions_.find(link);
  if (session == nullptr || session->fence != 0) return;
  context_.network.note("holder_fenced");
  session->holds = false;
  session->fence = ++last_id_;
  context_.network.send(link, Revoke{session->fence, kEverything});
}

void Holders::keep_only(const absl::btree_set<PageKey>& extents) {
  if (context_.table.elective_priority != Priority::kDrain) all_revoked_ = false;
  absl::erase_if(by_extent_, [&](const auto& entry) { return !extents.contains(entry.first); });
  const auto next = by_extent_.lower_bound(pruned_to_);
  pruned_to_ = next != by_extent_.end() ? next->first + 1 : 0;
  if (next != by_extent_.end() && live_holders(next->first).empty()) by_extent_.erase(next);
}

}  // namespace pagepool
