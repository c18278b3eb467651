#include "directory/planning/chooser.h"

#include <array>
#include <cmath>

namespace pagepool::directory {
namespace {

/// Keeps a rounding error from parting two servers that are level.
constexpr double kHalfLevel = 0.5;

constexpr size_t kFewPartners = 8;
constexpr size_t kEnoughPartners = 12;
constexpr size_t kMostPartners = 16;
/// So that a new server finds partners even when all others have their fill.
constexpr size_t kMostPartnersOfNewcomer = 20;

/// Breaks ties in no pattern. Going by the order of the servers would form closed groups, each of which would
/// bear alone the drain or the loss of one of its members.
uint32_t scatter(const ServerEntry& server, const NodeEntry* beside) {
  if (beside == nullptr) return 0;
  const std::array pair{uint64_t{raw(server.record.id)} * raw(beside->record.server), beside->usage.copies};
  return crc32c(std::as_bytes(std::span(pair)));
}

double fullness_with(const Usage& usage, uint64_t pages, uint64_t capacity) {
  return static_cast<double>(usage.planned_copies() + pages) / static_cast<double>(capacity);
}

double fullness_with(const NodeEntry& node, uint64_t pages) {
  return fullness_with(node.usage, pages, node.record.capacity_pages);
}

uint64_t left_of(uint64_t capacity, uint64_t used) { return capacity - std::min(capacity, used); }

}  // namespace

bool may_pair(const ServerEntry& one, const ServerEntry& other) {
  const size_t fewer = std::min(one.partners.size(), other.partners.size());
  const size_t more = std::max(one.partners.size(), other.partners.size());
  return (fewer < kEnoughPartners && more < kMostPartners) ||
         (fewer < kFewPartners && more < kMostPartnersOfNewcomer) || one.partners.contains(other.record.id);
}

uint64_t unreserved_pages(const NodeEntry& node) {
  return left_of(node.record.capacity_pages, node.usage.copies);
}

uint64_t free_pages(const NodeEntry& node) {
  uint64_t used = node.usage.copies + node.remnant;
  for (const NodeEntry* former : node.server->evicted) {
    if (former->record.member.heir == node.id()) used += former->remnant;
  }
  return left_of(node.record.capacity_pages, used);
}

const std::vector<const ServerEntry*>& Chooser::ready_servers() {
  if (!refresh_.fires(term_.now(), term_.watch.tick(), term_.watch.revision())) return ready_;
  ready_.clear();
  largest_capacity_ = 1;
  for (const auto& [id, server] : term_.table.servers()) {
    const auto is_ready = [&](const NodeEntry* node) { return term_.watch.is_ready(node->id()); };
    if (!server.is_complete() || !std::ranges::all_of(server.members, is_ready)) continue;
    ready_.push_back(&server);
    largest_capacity_ = std::max(largest_capacity_, server.capacity);
  }
  return ready_;
}

bool Chooser::is_on_trial(const ServerEntry& server) const {
  return !term_.watch.is_examined(server) &&
         std::ranges::any_of(term_.table.servers(), [&](const auto& other) {
           return &other.second != &server && !other.second.members.empty();
         });
}

std::vector<const ServerEntry*> Chooser::takers() {
  std::vector<const ServerEntry*> servers = ready_servers();
  std::erase_if(servers,
                [&](const ServerEntry* server) { return server->is_draining() || !is_fit(*server); });
  return servers;
}

const NodeEntry* Chooser::choose(const Need& need) {
  const std::vector<const ServerEntry*>& servers = ready_servers();
  // Servers within one copy of each other count as level, so that pairs vary and a repair has many senders.
  const double levels = static_cast<double>(largest_capacity_) / static_cast<double>(need.pages);
  const NodeEntry* best = nullptr;
  std::tuple<Drawbacks, int64_t, uint64_t, uint32_t> best_rank;
  for (const ServerEntry* server : servers) {
    const auto level = static_cast<int64_t>(
        fullness_with(server->usage, need.pages, server->capacity) * levels + kHalfLevel);
    if (best != nullptr) {
      // Most servers of a large pool can be ruled out without a look at their shards.
      const Drawbacks least{.new_partner =
                                need.beside != nullptr && !may_pair(*need.beside->server, *server)};
      const auto hope = std::tie(least, level);
      const auto to_beat = std::tie(std::get<0>(best_rank), std::get<1>(best_rank));
      if (hope > to_beat || (hope == to_beat && need.beside == nullptr)) continue;
    }
    const auto next = offer(*server, need);
    if (!next) continue;
    const std::tuple rank{next->drawbacks, level, next->shared, scatter(*server, need.beside)};
    if (best == nullptr || rank < best_rank) {
      best = next->node;
      best_rank = rank;
    }
  }
  return best;
}

std::optional<Offer> Chooser::offer(const ServerEntry& server, const Need& need) const {
  Offer offer;
  Drawbacks& drawbacks = offer.drawbacks;
  drawbacks.unfit = !is_fit(server);
  // A page with no backup takes no writes, so any backup that its primary can reach is better than none.
  if (drawbacks.unfit && (!need.urgent || server.record.health.ailment == Ailment::kCutFromServers))
    return std::nullopt;
  drawbacks.draining = server.is_draining();
  // A server that may have been called safe to switch off is never refilled.
  if (drawbacks.draining && (!need.urgent || server.usage.copies == 0)) return std::nullopt;

  for (const NodeEntry* other : {need.beside, need.replacing}) {
    if (other == nullptr) continue;
    const Watch::Rift rift = term_.watch.rift(server.record.id, other->record.server);
    if (other->server == &server || rift == Watch::Rift::kFresh) return std::nullopt;
    drawbacks.rift = drawbacks.rift || rift == Watch::Rift::kHealing;
  }
  offer.node = choose_shard(server, need, true);
  drawbacks.crowded = offer.node == nullptr;
  if (drawbacks.crowded && need.urgent) offer.node = choose_shard(server, need, false);
  if (offer.node == nullptr) return std::nullopt;

  drawbacks.unwanted = need.preferred != nullptr && need.preferred != &server;
  if (need.beside != nullptr) {
    const ServerEntry& mate = *need.beside->server;
    const auto shared = mate.partners.find(server.record.id);
    if (shared != mate.partners.end()) offer.shared = shared->second;
    drawbacks.same_zone = mate.zone() == server.zone();
    if (drawbacks.same_zone && need.keep_zones_apart) return std::nullopt;
    drawbacks.new_partner = !may_pair(mate, server);
  }
  return offer;
}

bool Chooser::accepts(const NodeEntry& node, uint64_t pages) const {
  return !node.evicted() && !node.server->is_draining() && is_fit(*node.server) &&
         term_.watch.is_ready(node.id()) && has_room(node, {.pages = pages}, true);
}

const NodeEntry* Chooser::choose_shard(const ServerEntry& server, const Need& need, bool at_once) const {
  const NodeEntry* emptiest = nullptr;
  const NodeEntry* counterpart = nullptr;
  for (const NodeEntry* node : server.members) {
    if (!has_room(*node, need, at_once)) continue;
    if (emptiest == nullptr || fullness_with(*node, need.pages) < fullness_with(*emptiest, need.pages))
      emptiest = node;
    if (need.beside != nullptr && node->record.shard == need.beside->record.shard % server.members.size()) {
      counterpart = node;
    }
  }
  // Pairing like with like bounds a shard's partners, and is worth a little unevenness.
  constexpr double kUnevenness = 1.05;
  const bool is_close = counterpart != nullptr && fullness_with(*counterpart, 0) <=
                                                      fullness_with(*emptiest, 2 * need.pages) * kUnevenness;
  return is_close ? counterpart : emptiest;
}

bool Chooser::has_room(const NodeEntry& node, const Need& need, bool at_once) const {
  const Contact& contact = term_.watch.contact(node.id());
  if (term_.now() < contact.avoided_until) return false;
  if (node.server->record.profile.overcommit)
    return !at_once || !need.repairs || contact.pages_held < node.record.capacity_pages;
  return need.pages <= (at_once ? free_pages(node) : unreserved_pages(node));
}

}  // namespace pagepool::directory
