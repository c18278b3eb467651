#include "server/snapshots.h"

namespace pagepool {

void Snapshots::on_news(const std::vector<SnapshotOrder>& all) {
  for (auto known = all_.begin(); known != all_.end();) {
    const bool has_ended = std::ranges::count(all, known->first, &SnapshotOrder::id) == 0;
    if (has_ended) drop_pre_images(known->second);
    known = has_ended ? all_.erase(known) : std::next(known);
  }
  for (const SnapshotOrder& order : all) learn(order);
  context_.turn_by(context_.now);
}

void Snapshots::learn(const SnapshotOrder& order) {
  const auto [place, is_new] = all_.try_emplace(order.id);
  Snapshot& snapshot = place->second;
  if (is_new) {
    snapshot.id = order.id;
    snapshot.pre_images = std::make_unique<PreImages>(context_.frames);
  }
  RangeMap<bool> released = std::exchange(snapshot.kept, {});
  for (const Range keys : order.kept) {
    snapshot.kept.assign(keys, true);
    released.erase(keys);
  }
  if (snapshot.pre_images)
    released.for_each(kEverything, [&](Range keys, bool /*in*/) { snapshot.pre_images->erase(keys); });

  if (is_new && order.is_closed) {
    closed_ = &snapshot;
    reopens_at_ = context_.now + kLongestCut;
    awaits_writes_ = true;
  } else if (!order.is_closed && !std::exchange(snapshot.is_open, true)) {
    if (closed_ == &snapshot) closed_ = nullptr;
    has_news_ = true;
  }
}

void Snapshots::forget(Range range) {
  for (auto& [id, snapshot] : all_) {
    if (snapshot.pre_images) snapshot.pre_images->erase(range);
  }
}

void Snapshots::on_turn() {
  if (closed_ != nullptr && context_.reached(reopens_at_)) spoil(*closed_, Spoil::kLateCut);
  make_room();
  if (dropped_.empty()) return;
  erase_some();
  context_.turn_by(context_.now);
}

void Snapshots::erase_some() {
  if (!dropped_.back()->erase_some()) dropped_.pop_back();
}

// The oldest has the most pre-images.
void Snapshots::give_back_memory() {
  const auto erase_enough = [&] {
    while (!dropped_.empty() && context_.frames.nearly_full()) erase_some();
  };
  erase_enough();
  for (auto& [id, snapshot] : all_) {
    if (!context_.frames.nearly_full() || !snapshot.pre_images || snapshot.pre_images->size() == 0) continue;
    spoil(snapshot, Spoil::kNoRoom);
    erase_enough();
  }
}

void Snapshots::spoil(Snapshot& snapshot, Spoil cause) {
  if (!snapshot.pre_images) return;
  context_.network.note(cause == Spoil::kLateCut ? "snapshot_cut_late" : "snapshot_spoiled");
  snapshot.spoil = cause;
  has_news_ = true;
  drop_pre_images(snapshot);
}

void Snapshots::drop_pre_images(Snapshot& snapshot) {
  if (snapshot.pre_images) dropped_.push_back(std::exchange(snapshot.pre_images, nullptr));
  if (closed_ == &snapshot) closed_ = nullptr;
  context_.wake_parked();
}

bool Snapshots::delays_cut() const {
  if (closed_ == nullptr) return false;
  return std::ranges::any_of(closed_->kept.entries(kEverything),
                             [&](const auto& kept) { return replicator_.any_in(kept.range); });
}

// Any unfinished write to the page was ordered after the cut, and so has left a pre-image already.
void Snapshots::keep_pre_images(PageKey key) {
  for (auto& [id, snapshot] : all_) {
    if (snapshot.pre_images && snapshot.keeps(key)) add(snapshot, key, context_.copies.pages.find(key));
  }
}

void Snapshots::add(Snapshot& snapshot, PageKey key, const std::optional<StoredPage>& page) {
  if (!snapshot.pre_images || snapshot.pre_images->has(key)) return;
  if ((page && context_.frames.nearly_full()) || !snapshot.pre_images->add(key, page))
    spoil(snapshot, Spoil::kNoRoom);
}

const Snapshots::Snapshot* Snapshots::find_sound(uint64_t id) const {
  const auto found = all_.find(id);
  return found != all_.end() && found->second.pre_images ? &found->second : nullptr;
}

std::optional<StoredPage> Snapshots::read(uint64_t id, PageKey key, bool verify) {
  const std::optional<StoredPage> now = context_.copies.pages.find(key);
  const Snapshot* snapshot = find_sound(id);
  if (snapshot == nullptr || !snapshot->pre_images->has(key)) return now;
  const std::optional<StoredPage> then = snapshot->pre_images->at_cut(key, now);
  if (!verify || !then || then->intact()) return then;
  spoil(all_.at(id), Spoil::kDamage);
  return now;
}

std::optional<Scan> Snapshots::scan(uint64_t id, Range range) const {
  const Snapshot* snapshot = find_sound(id);
  const auto* kept = snapshot != nullptr && snapshot->is_open ? snapshot->kept.find(range.first) : nullptr;
  if (kept == nullptr) return std::nullopt;
  return snapshot->pre_images->describe(context_.copies.pages, range.clipped_to(kept->range));
}

PageStore::Prefix Snapshots::limit(PageStore::Prefix chunk, uint32_t pages) const {
  for (const auto& [id, snapshot] : all_) {
    if (!snapshot.pre_images) continue;
    const PageStore::Prefix own = snapshot.pre_images->prefix(chunk.range, pages);
    chunk = {own.range, std::max(chunk.pages, own.pages)};
  }
  return chunk;
}

void Snapshots::append_to(Pages& chunk, std::vector<Bytes>& data) const {
  for (const auto& [id, snapshot] : all_) {
    const auto* kept = snapshot.kept.first_from(chunk.range.first);
    if (kept == nullptr || !kept->range.overlaps(chunk.range)) continue;
    MovedPreImages moved{.snapshot = id, .is_spoiled = !snapshot.pre_images};
    if (snapshot.pre_images) snapshot.pre_images->append_to(moved, data, chunk.range);
    if (moved.is_spoiled || !moved.pages.empty() || !moved.unwritten.empty())
      chunk.pre_images.push_back(std::move(moved));
  }
}

// The cut waited for this shard too. So one that it does not know has ended, or is spoiled before its cut.
// The saver checks the bytes.
void Snapshots::take_from(const Pages& chunk, Bytes payload) {
  for (const MovedPreImages& moved : chunk.pre_images) {
    const Bytes data = payload.first(moved.pages.size() * kPageSize);
    payload = payload.subspan(data.size());
    const auto known = all_.find(moved.snapshot);
    if (known == all_.end()) continue;
    Snapshot& snapshot = known->second;
    if (moved.is_spoiled) spoil(snapshot, Spoil::kByMove);
    if (!moved.pages.empty()) context_.network.note("pre_images_moved");
    for (const PageKey key : moved.unwritten) {
      if (snapshot.keeps(key)) add(snapshot, key, std::nullopt);
    }
    for (size_t index = 0; const PageHeader& page : moved.pages) {
      const Bytes bytes = data.subspan(kPageSize * index++, kPageSize);
      if (snapshot.keeps(page.key))
        add(snapshot, page.key, StoredPage{page.key, {page.version, page.checksum}, bytes});
    }
  }
}

bool Snapshots::take_news() {
  if (awaits_writes_ && !delays_cut()) {
    awaits_writes_ = false;
    has_news_ = true;
  }
  return std::exchange(has_news_, false);
}

// A count that changed at each heartbeat would keep a server's shards from sharing one Report.
std::vector<SnapshotState> Snapshots::states() {
  const bool counts = context_.now >= next_count_;
  if (counts) next_count_ = context_.now + 1s;
  std::vector<SnapshotState> states;
  for (auto& [id, snapshot] : all_) {
    if (counts) snapshot.counted = snapshot.pre_images ? snapshot.pre_images->size() : 0;
    states.push_back({id, snapshot.is_open, snapshot.spoil, snapshot.counted});
  }
  return states;
}

uint64_t Snapshots::frames() const {
  uint64_t frames = 0;
  for (const auto& [id, snapshot] : all_) frames += snapshot.pre_images ? snapshot.pre_images->size() : 0;
  for (const auto& pre_images : dropped_) frames += pre_images->size();
  return frames;
}

}  // namespace pagepool
