#include "server/store/recovery.h"

#include <fmt/core.h>

#include <map>

#include "server/store/digest_search.h"

namespace pagepool {
namespace {

Nameplate nameplate_of(const ShardProfile& profile) {
  Nameplate plate{profile.shard_index, profile.shards};
  profile.server.copy(plate.server.data(), kLongestName);
  return plate;
}

uint32_t checksum_of(const Nameplate& plate) { return crc32c(std::as_bytes(std::span(&plate, 1))); }

std::string describe(const Nameplate& plate) {
  return fmt::format("shard {} of {} with --shards {}", plate.shard_index, plate.server.data(), plate.shards);
}

/// The checksum keeps any two sound nameplates at least six bits apart.
void undo_flips_in_root(Root& root, const Nameplate& own) {
  if (std::popcount(root.magic ^ kMemoryMagic) > kMostFlips) return;
  root.magic = kMemoryMagic;
  if (std::popcount(root.version ^ kMemoryVersion) > 1) return;
  root.version = kMemoryVersion;
  using Words = std::array<uint64_t, sizeof(Nameplate) / kWordSize>;
  const auto found = std::bit_cast<Words>(root.nameplate);
  int flips = std::popcount(root.nameplate_checksum ^ checksum_of(own));
  for (size_t at = 0; const uint64_t word : std::bit_cast<Words>(own))
    flips += std::popcount(word ^ found[at++]);
  if (flips > kMostFlips) return;
  root.nameplate = own;
  root.nameplate_checksum = checksum_of(own);
}

/// A page whose stamp is missing would read as zeros, and a write whose record is missing could land twice.
/// No page's checksum shows either. Returns the number of pages, if all stamps and cells fit the digest.
std::optional<uint64_t> check_digest(FramePool& frames) {
  uint64_t digest = 0;
  uint64_t stamped = 0;
  std::vector<FrameId> of_ledger;
  frames.map().for_each_frame([&](FrameId frame, const Stamp& stamp) {
    digest += digest_of(stamp);
    stamped += stamp.owner != 0 && stamp.owner != Stamp::kSheet ? 1 : 0;
    if (stamp.owner == Stamp::kLedger) of_ledger.push_back(frame);
  });
  std::ranges::sort(of_ledger, {}, [&](FrameId frame) { return frames.stamp(frame).key; });
  digest += frames.ledger().reopen(of_ledger);
  frames.redo().undo_flips_in_digest(digest);
  if (digest != frames.map().root().totals.digest) {
    const uint64_t shortfall = frames.map().root().totals.digest - digest;
    if (frames.map().has_annex() || !frames.redo().matches_counterfoil() ||
        !undo_flip_by_digest(frames.map(), shortfall))
      return std::nullopt;
    return check_digest(frames);
  }
  return stamped - of_ledger.size();
}

struct SoundMemory {
  uint64_t pages = 0;
  Parities parities;
};

/// Empty unless all stamps and cells are as they were left, or can be made so.
std::optional<SoundMemory> check_memory(FramePool& frames) {
  const MemoryMap& map = frames.map();
  frames.redo().undo_flips_in_digest(map.annexes().present.digest);
  if (!map.has_annex() || !frames.redo().matches_counterfoil()) {
    const auto pages = check_digest(frames);
    if (!pages || (!map.has_annex() && has_flipped_key(map, frames.ledger().members()))) return std::nullopt;
    return SoundMemory{*pages, parities_of(map)};
  }
  const auto stamps = restore_stamps(map);
  if (!stamps) return std::nullopt;
  const auto cells = restore_cells(map);
  if (!cells) return std::nullopt;
  const auto pages = check_digest(frames);
  return pages ? std::optional(SoundMemory{*pages, {*stamps, *cells}}) : std::nullopt;
}

MemberNotes::Standing retain_all(FramePool& frames, RetainedCopies& retained) {
  const std::vector<ShardId> members = frames.ledger().members();
  frames.count_frames(members);
  std::map<ShardId, Copies> found;
  for (const ShardId member : members) found.try_emplace(member, frames, member);
  std::map<ShardId, std::vector<UnfinishedWrite>> unfinished;
  frames.ledger().recover([&](CellId cell, const Ledger::Note& note) {
    const auto owner = found.find(note.owner);
    if (owner == found.end()) return false;
    if (note.kind == NoteKind::kWrite || note.kind == NoteKind::kConflict) {
      owner->second.records.recover(cell, note);
    } else if (note.kind == NoteKind::kDraft) {
      unfinished[note.owner].push_back(frames.drafts().recover(cell, note));
    } else {
      owner->second.notes.recover(cell, note);
    }
    return true;
  });
  std::vector<PageStore*> stores;
  for (auto& [id, copies] : found) stores.push_back(&copies.pages);
  PageStore::recover(frames, stores);

  MemberNotes::Standing latest;
  for (auto& [id, copies] : found) {
    const MemberNotes::Standing& standing = copies.notes.standing();
    latest = {standing.seen, std::max(latest.longest_lease, standing.longest_lease), 0, standing.heartbeats};
    if (copies.pages.first_in(kEverything)) retained.keep_scrubbers_place(standing.scrubbers_place);
    retained.inherit(id, std::move(copies), std::move(unfinished[id]));
  }
  return latest;
}

}  // namespace

void start_empty(FramePool& frames, const ShardProfile& profile) {
  const Nameplate plate = nameplate_of(profile);
  frames.wipe();
  Root& root = frames.map().root();
  root.version = kMemoryVersion;
  root.nameplate = plate;
  root.nameplate_checksum = checksum_of(plate);
  frames.redo().fence();
  root.magic = kMemoryMagic;
}

Recovered recover_memory(FramePool& frames, RetainedCopies& retained, const ShardProfile& profile,
                         bool is_put_back) {
  const Nameplate own = nameplate_of(profile);
  undo_flips_in_root(frames.map().root(), own);
  const Root& root = frames.map().root();
  if (root.magic != 0 && root.magic != kMemoryMagic) return {"is not the memory of a pagepool server"};
  if (root.magic != 0 && root.version != kMemoryVersion) {
    return {fmt::format("has version {} of the memory format, and this release reads only version {}",
                        root.version, kMemoryVersion)};
  }
  frames.inherit_blocks();
  const bool is_new = root.magic == 0 && root.totals.digest == 0 && frames.map().blocks.empty();
  const bool has_root = root.magic != 0 && root.nameplate_checksum == checksum_of(root.nameplate);
  const auto sound = has_root && frames.redo().recover() ? check_memory(frames) : std::nullopt;
  const bool is_own = sound && root.nameplate == own;
  if (!is_put_back && is_own && frames.redo().matches_counterfoil()) {
    frames.redo().resume(sound->parities);
    return {.standing = retain_all(frames, retained)};
  }

  std::string loss = is_new ? "" : "is damaged";
  if (is_own) {
    loss = "was put back from a copy, and may be old";
  } else if (sound) {
    loss = fmt::format("belongs to {}, and not to {}", describe(root.nameplate), describe(own));
    if (sound->pages > 0) return {loss};
  }
  if (is_new) start_empty(frames, profile);
  return {.loss = loss};
}

}  // namespace pagepool
