#include "server/client_roster.h"

#include "protocol/directory_messages.h"

namespace pagepool {

std::vector<ClientId> ClientRoster::follow(const View& view) {
  std::vector<ClientId> gone;
  const auto retire = [&](ClientId client) {
    if (forget(client)) gone.push_back(client);
  };
  if (view.complete) std::ranges::for_each(outside(view.kept_client_parts), retire);
  newest_ = view.newest_client;
  for (const LiveClient& client : view.enrolled) {
    if (live_.find(client.id) != nullptr) continue;
    live_[client.id] = client.nonce;
    digest_.flip_live(client.id, client.nonce);
  }
  std::ranges::for_each(view.retired, retire);
  for (const ClientId client : view.timed_out) {
    if (!std::exchange(timed_out_[client], true)) digest_.flip_timed_out(client);
  }
  std::erase_if(gone, [&](ClientId client) { return !is_retired(client); });
  return gone;
}

bool ClientRoster::forget(ClientId client) {
  if (has_timed_out(client)) digest_.flip_timed_out(client);
  timed_out_.erase(client);
  const uint64_t* nonce = live_.find(client);
  if (nonce == nullptr) return false;
  digest_.flip_live(client, *nonce);
  live_.erase(client);
  return true;
}

std::vector<ClientId> ClientRoster::outside(uint64_t parts) const {
  static_assert(part_of(ClientId{ClientMap<bool>::kBlockIds - 1}) == 0, "a block lies in one part");
  std::vector<ClientId> others;
  const auto sort_out = [&](const auto& block) {
    if ((parts >> part_of(block.begin()->first) & 1U) != 0) return;
    for (const auto& [client, value] : block) others.push_back(client);
  };
  live_.for_each_block(sort_out);
  timed_out_.for_each_block(sort_out);
  std::ranges::sort(others);  // A hash table's order differs from run to run.
  return others;
}

}  // namespace pagepool
