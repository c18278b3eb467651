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
  const Page& page = pages_.at(key);
  const auto was_never_sound = [&](Version version) { return std::ranges::count(page.sound, version) == 0; };
  return page.flipped_again || has_any_crashed() || !page.overwritten.empty() ||
         std::ranges::any_of(page.damaged, was_never_sound);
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
  for (const StoredPage& copy : shard.copies_of(key)) {
    const bool intact = copy.intact();
    std::vector<Version>& seen = intact ? page.sound : page.damaged;
    if ((counts || !intact) && std::ranges::count(seen, copy.stamp.version) == 0)
      seen.push_back(copy.stamp.version);
  }
}

void SoundCopies::check_kept(PageKey key, Page& page) const {
  const ShardProcess* primary = pool_.shard(table_.placement(key).primary);
  if (primary == nullptr) return;
  const StoredPage held = primary->find(key);
  if (held.data.empty() || std::ranges::count(page.damaged, held.stamp.version) == 0 ||
      std::ranges::count(page.sound, held.stamp.version) == 0)
    return;
  const Version version = held.stamp.version;
  const auto any_copy = [&](auto test) {
    return std::ranges::any_of(pool_.shards(), [&](const ShardProcess& shard) {
      return std::ranges::any_of(shard.copies_of(key), test);
    });
  };
  if (any_copy([&](const StoredPage& copy) { return copy.stamp.version == version && copy.intact(); }))
    return;
  if (any_copy([&](const StoredPage& copy) { return copy.stamp.version > version; }))
    page.overwritten.insert(version);
  POOL_CHECK(page.overwritten.contains(version),
             "P2: the last sound copy of version {} of page {} was freed, and {} has it damaged",
             held.stamp.version.count, describe_page(key), primary->name());
}

}  // namespace pagepool::sim
