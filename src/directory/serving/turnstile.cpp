#include "directory/serving/turnstile.h"

namespace pagepool::directory {
namespace {

constexpr size_t kMostShardsWithoutBatches = 256;
/// Several times what it takes to send one a View.
constexpr Duration kPauseForEachShard = 60us;
constexpr size_t kReturnsPerTurn = 1024;
/// Some, since shards may keep coming.
constexpr size_t kReturnsBesideViews = 64;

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
  const bool returns = term_.table.clients().contains(enrol.client);
  const bool shards_come_first =
      term_.outbox.peer(link)->carrier != kNoLink && (term_.views.has_more_to_send() || !returning_.empty());
  if (!(returns ? shards_come_first : must_wait(link))) return clients_.on_enrol(link, enrol);
  Line& line = returns ? returning_ : joining_;
  if (line.size() == ClientService::kMostClients) return term_.outbox.close(link);
  line.emplace_back(link, enrol);
}

void Turnstile::on_leave(LinkId link, ClientId client) {
  if (!must_wait(link) || leaving_.size() == ClientService::kMostClients) return clients_.on_leave(client);
  leaving_.push_back(client);
}

void Turnstile::admit_first(Line& line) {
  const auto& [link, enrol] = line.front();
  if (const Peer* peer = term_.outbox.peer(link); peer != nullptr && peer->client == ClientId{}) {
    term_.prove_leadership();
    clients_.on_enrol(link, enrol);
  }
  line.pop_front();
}

bool Turnstile::run() {
  admit_shards();
  shards_.run();
  for (; !leaving_.empty() && term_.views.has_room_for_clients(); leaving_.pop_front())
    clients_.on_leave(leaving_.front());
  while (!joining_.empty() && term_.views.has_room_for_clients()) admit_first(joining_);
  const size_t most = term_.views.has_more_to_send() ? kReturnsBesideViews : kReturnsPerTurn;
  for (size_t left = std::min(returning_.size(), most); left > 0; --left) admit_first(returning_);
  return !returning_.empty();
}

}  // namespace pagepool::directory
