#include "agent/confirmer.h"

#include "protocol/agent_messages.h"

namespace pagepool::agent {
namespace {

/// More than a client keeps open, as doubts and stragglers. A message ends once it lists as many, which keeps
/// it within what a shard takes.
constexpr size_t kMostOpen = 16384;

}  // namespace

bool Confirmer::on_confirmation(Guest& guest, Confirmation news) {
  absorb(guest.confirmed, std::move(news));
  return guest.confirmed.open.size() <= kMostOpen;
}

void Confirmer::on_write(Guest& guest, const Location& location, uint64_t sequence) {
  for (const ShardId shard : {location.primary, location.backup}) {
    uint64_t& written = guest.told[shard].written;
    written = std::max(written, sequence);
  }
}

void Confirmer::tell(const ShardLink& link, uint64_t turn) {
  GuestConfirmations news;
  size_t listed = 0;
  uint64_t place = 0;
  guests_.for_each([&](Guest& guest) {
    const bool is_next = place++ == turn % guests_.size();
    if (guest.confirmed.floor <= 1 || listed >= kMostOpen) return;
    Guest::Told& told = guest.told[link.shard];
    const bool has_turn = is_next && std::exchange(told.turn, turn) != turn;
    // Its turn repeats everything, in case the shard had not yet heard of the guest the first time.
    if (std::exchange(told.link, link.id) != link.id || has_turn) told.confirmation = {};
    const bool is_owed =
        told.written >= std::max<uint64_t>(told.confirmation.floor, 1) || !told.confirmation.open.empty();
    if (!is_owed && !has_turn) return;
    Confirmation fresh = catch_up(told.confirmation, guest.confirmed);
    listed += fresh.open.size();
    if (fresh.floor != 0) news.guests.push_back({guest.client, guest.proof, std::move(fresh)});
  });
  if (news.guests.empty()) return;
  news.pass_on = !shards_.all_ready();
  network_.send(link.id, news);
}

}  // namespace pagepool::agent
