#include "directory/serving/turnstile.h"

namespace pagepool::directory {
namespace {

constexpr size_t kMostShardsWithoutBatches = 256;
/// Several times what it takes to send one a View.
constexpr Duration kPauseForEachShard = 60us;

}  // namespace

void Turnstile::on_join(LinkId link, const Join& join) {
  if (join.shard != kNoShard || term_.table.shards().size() <= kMostShardsWithoutBatches)
    return shards_.on_join(link, join);
  new_shards_.try_emplace(link, join);
}

void Turnstile::admit_shards() {
  if (new_shards_.empty() || term_.now() < next_batch_) return;
  for (const auto& [link, join] : std::exchange(new_shards_, {})) {
    const Peer* peer = term_.outbox.peer(link);
    if (peer == nullptr || peer->shard != kNoShard) continue;
    term_.prove_leadership();
    shards_.on_join(link, join);
  }
  // A shard that has had no answer for `takeover` tries the standbys.
  next_batch_ = term_.now() +
                std::min(std::ssize(term_.table.shards()) * kPauseForEachShard, term_.settings.takeover / 4);
}

bool Turnstile::must_wait(LinkId link) const {
  return term_.outbox.peer(link)->carrier != kNoLink &&
         (!term_.views.has_room_for_clients() || !joining_.empty() || !leaving_.empty());
}

void Turnstile::on_enrol(LinkId link, const Enrol& enrol) {
  if (!must_wait(link) || term_.table.clients().contains(enrol.client)) return clients_.on_enrol(link, enrol);
  if (joining_.size() == ClientService::kMostClients) return term_.outbox.close(link);
  joining_.emplace_back(link, enrol);
}

void Turnstile::on_leave(LinkId link, ClientId client) {
  if (!must_wait(link) || leaving_.size() == ClientService::kMostClients) return clients_.on_leave(client);
  leaving_.push_back(client);
}

void Turnstile::run() {
  admit_shards();
  shards_.run();
  for (; !leaving_.empty() && term_.views.has_room_for_clients(); leaving_.pop_front())
    clients_.on_leave(leaving_.front());
  for (; !joining_.empty() && term_.views.has_room_for_clients(); joining_.pop_front()) {
    const auto& [link, enrol] = joining_.front();
    const Peer* peer = term_.outbox.peer(link);
    if (peer == nullptr || peer->client != ClientId{}) continue;
    term_.prove_leadership();
    clients_.on_enrol(link, enrol);
  }
}

}  // namespace pagepool::directory
