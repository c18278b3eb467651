#include "directory/planning/detector.h"

namespace pagepool::directory {
namespace {

// In multiples of Settings::grace().
constexpr int kDoubtfulAccusation = 2;
constexpr int kLongSilence = 4;

}  // namespace

Instant Detector::run() {
  const Watch& watch = term_.watch;
  const Duration period = watch.accused().empty() ? watch.tick() : watch.tick() / 5;
  if (suspicion_.fires(term_.now(), period, watch.revision())) {
    stalls_.sample();
    count_quorum();
    evict_convicted();
  }
  if (patrol_.fires(term_.now(), watch.tick())) {
    evict_unwitnessed();
    settle_disputes();
  }
  return term_.now() + period;
}

bool Detector::is_long_gone(const ServerEntry& server) const {
  return std::ranges::all_of(server.members, [&](const NodeEntry* node) {
    return term_.watch.since(term_.watch.contact(node->id()).heard) > term_.settings.grace() * kLongSilence;
  });
}

bool Detector::is_heard_by_partners(const ServerEntry& server) const {
  return std::ranges::any_of(server.members, [&](const NodeEntry* node) {
    return has_witness(*node) && !term_.watch.accused().contains(node->id());
  });
}

void Detector::count_quorum() {
  size_t in_touch = 0;
  servers_ = 0;
  for (const auto& [id, server] : term_.table.servers()) {
    const bool heard = term_.watch.is_in_touch(server);
    in_touch += heard ? 1 : 0;
    // An empty server may well have been switched off.
    servers_ += heard || (!server.members.empty() && server.usage.copies > 0) ? 1 : 0;
  }
  if (in_touch == 0 || 2 * in_touch < servers_) {
    quorum_since_.reset();
  } else if (!quorum_since_) {
    quorum_since_ = term_.now();
  }
}

bool Detector::has_had_quorum_for(Duration span) const {
  return quorum_since_ && term_.now() - *quorum_since_ >= span;
}

void Detector::evict_convicted() {
  std::vector<const ServerEntry*> convicted;
  for (const auto& [id, accusers] : term_.watch.accused()) {
    const NodeEntry& node = term_.table.node(id);
    // While other shards of its server are heard, a silent one is more likely short of CPU than gone.
    const bool is_lost = term_.watch.has_lost_touch(id) || stalls_.is_unusually_silent(*node.server);
    if (is_lost && is_convicted(node, accusers)) convicted.push_back(node.server);
  }
  for (const ServerEntry* server : convicted)
    term_.evict(*server, "neither the directory nor its partners hear from it");
}

bool Detector::is_convicted(const NodeEntry& node, const Accusers& accusers) const {
  const Watch& watch = term_.watch;
  // After a stall of the whole pool, the first node to wake suspects everyone, and is the only one to vote.
  const bool trusting = has_had_quorum_for(term_.settings.grace());
  size_t votes = 0;
  size_t voters = 0;
  for (const auto& [accuser, since] : accusers) {
    if (!watch.is_in_touch(accuser)) continue;
    ++voters;
    if (trusting || watch.since(since) >= term_.settings.grace() * kDoubtfulAccusation) ++votes;
  }
  for (const auto& [partner, pages] : node.partners) {
    if (watch.is_in_touch(partner) && !accusers.contains(partner)) ++voters;
  }
  return 2 * votes > voters;
}

void Detector::evict_unwitnessed() {
  const Watch& watch = term_.watch;
  // Without a quorum, it is more likely the directory that is cut off.
  if (!has_had_quorum_for(term_.settings.grace() * kLongSilence)) return;
  for (const auto& [id, server] : term_.table.servers()) {
    const auto is_gone = [&](const NodeEntry* node) {
      return watch.since(watch.contact(node->id()).heard) > term_.settings.grace() * kLongSilence &&
             !has_witness(*node);
    };
    if (std::ranges::all_of(server.members, is_gone)) {
      term_.evict(server, "it has long been silent, and has no partner in touch to speak for it");
      continue;
    }
    for (const NodeEntry* node : std::vector(server.members)) {
      if (node->runs.empty() && is_gone(node)) term_.evict(*node);
    }
  }
}

bool Detector::has_witness(const NodeEntry& node) const {
  return std::ranges::any_of(node.partners,
                             [&](const auto& partner) { return term_.watch.is_in_touch(partner.first); });
}

}  // namespace pagepool::directory
