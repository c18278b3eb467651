#include "directory/term/watch.h"

namespace pagepool::directory {
namespace {

// In multiples of Settings::grace(). A rift that keeps coming back stays fresh twice as long each time.
constexpr int kShortestRift = 4;
constexpr int kLongestRift = 32;
/// How many times as long as it was fresh a rift takes to heal.
constexpr int kHealing = 16;

}  // namespace

Watch::Watch(const Table& table, const Settings& settings, Instant now)
    : settings_(settings), now_(now), began_(now), fresh_start_(now) {
  for (const auto& [id, node] : table.nodes()) {
    if (!node.evicted()) contacts_[id] = {.heard = now, .examined = node.server->usage.copies > 0};
  }
  unseen_ = contacts_.size();
}

void Watch::observe(Instant now) {
  if (now - now_ > tick() + settings_.grace() / 3) fresh_start_ = now;
  now_ = now;
}

void Watch::on_admission(NodeId node) { contacts_[node] = {.heard = now_, .seen = true}; }

void Watch::on_join(NodeId node, LinkId link, bool proven) {
  Contact& contact = contacts_.at(node);
  if (!contact.seen) --unseen_;
  contact.link = link;
  contact.heard = now_;
  contact.seen = true;
  contact.proven = proven;
  set_suspects(node, contact, {});
  ++revision_;
}

void Watch::on_report(NodeId node, const Report& report) {
  Contact& contact = contacts_.at(node);
  if (!contact.proven || !is_in_touch(node)) ++revision_;
  contact.heard = now_;
  contact.proven = true;
  contact.settled = report.settled;
  pages_held_ += report.pages_held - std::exchange(contact.pages_held, report.pages_held);
  pages_sent_ +=
      report.pages_sent - std::min(contact.pages_sent.value_or(report.pages_sent), report.pages_sent);
  contact.pages_sent = report.pages_sent;
  contact.sending = report.sending;
  contact.receiving = report.receiving;

  std::vector<NodeId> suspects = report.suspects;
  std::erase_if(suspects, [&](NodeId suspect) { return suspect == node || !contacts_.contains(suspect); });
  std::ranges::sort(suspects);
  set_suspects(node, contact, std::move(suspects));
}

void Watch::on_close(NodeId node) {
  Contact& contact = contacts_.at(node);
  contact.link = kNoLink;
  set_suspects(node, contact, {});
  ++revision_;
}

void Watch::on_eviction(NodeId node) {
  pages_held_ -= contact(node).pages_held;
  on_close(node);
  if (!contacts_.at(node).seen) --unseen_;
  contacts_.erase(node);
  accused_.erase(node);
}

void Watch::on_examined(const ServerEntry& server) {
  for (const NodeEntry* node : server.members) contacts_.at(node->id()).examined = true;
  ++revision_;
}

bool Watch::is_examined(const ServerEntry& server) const {
  return std::ranges::all_of(server.members,
                             [&](const NodeEntry* node) { return contact(node->id()).examined; });
}

void Watch::set_suspects(NodeId node, Contact& contact, std::vector<NodeId> suspects) {
  if (suspects == contact.suspects) return;
  for (const NodeId former : contact.suspects) {
    const auto accusers = accused_.find(former);
    if (accusers == accused_.end() || std::ranges::binary_search(suspects, former)) continue;
    accusers->second.erase(node);
    if (accusers->second.empty()) accused_.erase(accusers);
  }
  for (const NodeId suspect : suspects) accused_[suspect].try_emplace(node, now_);
  contact.suspects = std::move(suspects);
  ++revision_;
}

bool Watch::is_in_touch(NodeId node) const {
  const auto found = contacts_.find(node);
  return found != contacts_.end() && found->second.link != kNoLink &&
         since(found->second.heard) <= settings_.grace();
}

bool Watch::is_in_touch(const ServerEntry& server) const {
  return std::ranges::any_of(server.members, [&](const NodeEntry* node) { return is_in_touch(node->id()); });
}

bool Watch::has_lost_touch(NodeId node) const {
  const Contact& found = contact(node);
  return (found.seen && found.link == kNoLink) || since(found.heard) > settings_.grace();
}

bool Watch::is_ready(NodeId node) const {
  if (!is_in_touch(node) || !contact(node).proven) return false;
  const auto accusers = accused_.find(node);
  return accusers == accused_.end() || std::ranges::none_of(accusers->second, [&](const auto& accuser) {
           return is_in_touch(accuser.first);
         });
}

void Watch::avoid(NodeId node, Duration span) {
  if (const auto found = contacts_.find(node); found != contacts_.end())
    found->second.avoided_until = now_ + span;
}

void Watch::record_rift(ServerId one, ServerId other) {
  absl::erase_if(rifts_,
                 [&](const auto& old) { return rift(old.first.first, old.first.second) == Rift::kNone; });
  RiftRecord& record = rifts_[std::minmax(one, other)];
  if (record.found == now_) return;
  record = {now_, std::clamp(record.fresh_for * 2, settings_.grace() * kShortestRift,
                             settings_.grace() * kLongestRift)};
}

Watch::Rift Watch::rift(ServerId one, ServerId other) const {
  const auto found = rifts_.find(std::minmax(one, other));
  if (found == rifts_.end()) return Rift::kNone;
  const auto [when, fresh_for] = found->second;
  if (now_ < when + fresh_for) return Rift::kFresh;
  return now_ < when + fresh_for * kHealing ? Rift::kHealing : Rift::kNone;
}

}  // namespace pagepool::directory
