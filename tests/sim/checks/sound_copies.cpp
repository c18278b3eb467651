#include "checks/sound_copies.h"

namespace pagepool::sim {

void SoundCopies::on_flip(PageKey key, const Server& server) {
  Page& page = pages_.try_emplace(key, Page{server.name()}).first->second;
  if (page.bad_server != server.name()) page.has_two_bad_servers = true;
}

bool SoundCopies::may_have_none(const Page& page) const {
  return page.has_two_bad_servers || std::ranges::any_of(pool_.servers(), [&](const Server& server) {
           return server.state == Server::State::kCrashed && server.name() != page.bad_server;
         });
}

void SoundCopies::on_shard_step(ShardProcess& shard) {
  for (auto& [key, page] : pages_) {
    if (!may_have_none(page)) check(key, page, shard);
  }
}

void SoundCopies::check(PageKey key, Page& page, const ShardProcess& stepped) {
  const Placement& run = table_.placement(key);
  const ShardProcess* primary = pool_.shard(run.primary);
  // Until it hears of its role, it may have a write from an earlier one that the pool has dropped.
  const Placement* believed = primary != nullptr ? primary->placement(key) : nullptr;
  if (believed == nullptr || believed->primary != run.primary || believed->primary_since != run.primary_since)
    return;
  const Version due = primary->find(key).stamp.version;
  if (due == Version{}) return;
  if (page.keeper != nullptr && page.keeper != &stepped && page.keeper->alive() && page.kept == due) return;

  const auto keeps_it = [&](const ShardProcess& shard) {
    const Server& server = shard.server();
    const bool has_memory =
        shard.alive() || (server.state == Server::State::kKilled && server.later == nullptr);
    return has_memory && server.name() != page.bad_server && shard.has_sound(key, due);
  };
  const auto keeper = std::ranges::find_if(pool_.shards(), keeps_it);
  POOL_CHECK(keeper != pool_.shards().end(),
             "P2: {} has version {} of page {}, and no sound copy is left except on {}, whose memory is bad",
             primary->name(), due.count, describe_page(key), page.bad_server);
  page.keeper = &*keeper;
  page.kept = due;
}

}  // namespace pagepool::sim
