#include "checks/sound_copies.h"

namespace pagepool::sim {

void SoundCopies::on_flip(PageKey key) {
  const auto [entry, is_first] = pages_.try_emplace(key);
  entry->second.flipped_again = !is_first;
  for (const ShardProcess& shard : pool_.shards()) look_at(shard, key, entry->second);
}

bool SoundCopies::has_any_crashed() const {
  return !std::ranges::all_of(pool_.shards(), &ShardProcess::alive);
}

bool SoundCopies::may_have_none(PageKey key) const {
  return pages_.at(key).flipped_again || has_any_crashed();
}

void SoundCopies::on_shard_step(ShardProcess& shard) {
  if (pages_.empty() || has_any_crashed()) return;
  for (auto& [key, page] : pages_) {
    if (page.flipped_again) continue;
    look_at(shard, key, page);
    check_kept(key, page);
  }
}

// The copy of a move that is called off may have a write that the others never finished.
void SoundCopies::look_at(const ShardProcess& shard, PageKey key, Page& page) const {
  const Placement& run = table_.placement(key);
  const bool counts = shard.has_been(run.primary) || shard.has_been(run.backup) ||
                      shard.has_been(run.lineage.former) || shard.has_been(run.lineage.survivor);
  const ShardProcess* primary = pool_.shard(run.primary);
  const Version stored = primary != nullptr ? primary->find(key).stamp.version : Version{};
  for (const StoredPage& copy : shard.copies_of(key)) {
    const bool intact = copy.intact();
    // Until the primary stores a version, its unfinished write is a sound copy that no store shows.
    if (intact && copy.stamp.version > stored) continue;
    std::vector<Version>& seen = intact ? page.sound : page.damaged;
    if ((counts || !intact) && std::ranges::count(seen, copy.stamp.version) == 0)
      seen.push_back(copy.stamp.version);
  }
}

void SoundCopies::check_kept(PageKey key, const Page& page) const {
  const ShardProcess* primary = pool_.shard(table_.placement(key).primary);
  if (primary == nullptr) return;
  const StoredPage held = primary->find(key);
  if (held.data.empty() || std::ranges::count(page.damaged, held.stamp.version) == 0 ||
      std::ranges::count(page.sound, held.stamp.version) == 0)
    return;
  // A write that has reached only a backup has replaced that version there, and the pool may still finish it.
  const auto has_sound_copy = [&](const ShardProcess& shard) {
    return std::ranges::any_of(shard.copies_of(key), [&](const StoredPage& copy) {
      return copy.stamp.version >= held.stamp.version && copy.intact();
    });
  };
  POOL_CHECK(std::ranges::any_of(pool_.shards(), has_sound_copy),
             "P2: the last sound copy of version {} of page {} was freed, and {} has it damaged",
             held.stamp.version.count, describe_page(key), primary->name());
}

}  // namespace pagepool::sim
