#include "server/store/retained_copies.h"

#include <ranges>

namespace pagepool {
namespace {

template <typename ByPage>
auto pages_in(ByPage& pages, Range range) {
  return std::ranges::subrange(pages.lower_bound(range.first), pages.lower_bound(range.end));
}

}  // namespace

void RetainedCopies::retain(ShardId shard, Copies copies, Instant usable_at,
                            std::vector<UnfinishedWrite> unfinished) {
  Retained& retained = retained_[shard] = {std::make_shared<Copies>(std::move(copies)), usable_at};
  for (UnfinishedWrite& write : unfinished) add(retained, std::move(write));
  make_whole(shard, retained, kEverything);
}

// A kill can leave a small write's draft beside the whole one that was to replace it.
void RetainedCopies::inherit(ShardId shard, Copies copies, std::vector<UnfinishedWrite> unfinished) {
  std::ranges::sort(unfinished, {},
                    [](const UnfinishedWrite& write) { return std::pair(write.id, write.page == nullptr); });
  retain(shard, std::move(copies), kNever, std::move(unfinished));
  retained_[shard].is_inherited = true;
}

// A retained copy gives its pages away, so it could not apply patches later.
void RetainedCopies::add(Retained& retained, UnfinishedWrite unfinished) {
  Write write{std::move(unfinished)};
  const PageKey key = write.record.key;
  std::vector<Write>& writes = retained.unfinished[key];
  if (write.page != nullptr) {
    write.result.assign(write.page->begin(), write.page->end());
  } else if (!write.record.conflict) {
    StoredPage before = retained.copies->pages.find(key).value_or(StoredPage::unwritten(key));
    const auto last =
        std::find_if(writes.rbegin(), writes.rend(), [](const Write& each) { return !each.record.conflict; });
    if (last != writes.rend()) before = {key, last->stamp, last->result};
    // Either an earlier process has made this version already, or the page has passed to a successor.
    if (before.stamp.version != write.base) return retained.copies->drafts.erase(write);
    write.result.assign(before.data.begin(), before.data.end());
    apply_patches(write.patches, write.result);
  }
  writes.push_back(std::move(write));
}

void RetainedCopies::make_whole(ShardId shard, Retained& retained, Range range) {
  for (auto& [key, writes] : pages_in(retained.unfinished, range)) {
    for (Write& write : writes) {
      if (!write.patches.empty() && !retained.copies->drafts.make_whole(shard, write, write.result)) return;
    }
  }
}

bool RetainedCopies::store(Copies& copies, const Write& write) {
  if (write.record.conflict) return copies.keep(write.record);
  return copies.put_unchecked(write.record.key, write.stamp, write.result, {&write.record, 1});
}

void RetainedCopies::set_inherited_usable_at(Instant usable_at) {
  for (auto& [shard, retained] : retained_) {
    if (retained.is_inherited) retained.usable_at = usable_at;
  }
}

void RetainedCopies::follow(const Run& run) {
  for (auto& [shard, retained] : retained_) {
    if (run.placement.lineage.former == shard) {
      adopt(retained, run);
    } else if (!run.placement.has_copy_on(shard) && !run.placement.lineage.names(shard)) {
      free(retained, run.range);
    }
  }
}

void RetainedCopies::free_unlisted(const RangeMap<bool>& ranges,
                                   const absl::btree_map<ShardId, Member>& members, ShardId reader) {
  for (auto& [shard, retained] : retained_) {
    const auto member = members.find(shard);
    if (member == members.end() || member->second.successor != reader) continue;
    ranges.for_each(kEverything, [&](Range range, bool /*in*/) { free(retained, range); });
  }
}

void RetainedCopies::free(Retained& retained, Range range) {
  retained.copies->erase(range);
  const auto writes = pages_in(retained.unfinished, range);
  for (auto& [key, of_page] : writes) {
    for (Write& write : of_page) retained.copies->drafts.erase(write);
  }
  retained.unfinished.erase(writes.begin(), writes.end());
}

// A backup takes a page's writes in order, so the survivor has the earlier ones too.
void RetainedCopies::adopt(Retained& retained, const Run& run) {
  if (run.placement.lineage.adopted_writes.empty()) return;
  for (auto& [key, writes] : pages_in(retained.unfinished, run.range)) {
    bool is_adopted = false;
    for (Write& write : std::views::reverse(writes)) {
      is_adopted = is_adopted || run.placement.lineage.adopts(write.id);
      if (is_adopted) write.adopted = true;
    }
  }
  store_adopted(retained, run.range);
}

void RetainedCopies::store_adopted(Retained& retained, Range range) {
  for (auto& [key, writes] : pages_in(retained.unfinished, range)) {
    auto left = writes.begin();
    while (left != writes.end() && left->adopted && store(*retained.copies, *left))
      retained.copies->drafts.erase(*left++);
    writes.erase(writes.begin(), left);
  }
}

bool RetainedCopies::catch_up(ShardId shard, Range range, bool is_current) {
  const auto it = retained_.find(shard);
  if (it == retained_.end()) return true;
  store_adopted(it->second, range);
  return std::ranges::all_of(pages_in(it->second.unfinished, range), [&](const auto& page) {
    return page.second.empty() || (is_current && !page.second.front().adopted);
  });
}

void RetainedCopies::keep_only(const absl::btree_map<ShardId, Member>& listed) {
  absl::erase_if(retained_, [&](auto& entry) {
    auto& [shard, retained] = entry;
    const auto member = listed.find(shard);
    if (member != listed.end() && !(retained.is_inherited && member->second.dead)) return false;
    retained.copies->notes.erase();
    free(retained, kEverything);
    return true;
  });
}

const std::shared_ptr<Copies>& RetainedCopies::vouched_for(Retained& retained, Range range, ShardId former) {
  if (former == kNoShard) return retained.copies;
  for (const Range part : retained.copies->notes.not_under(former, range)) retained.copies->erase(part);
  return retained.copies;
}

std::optional<RetainedCopies::Loan> RetainedCopies::lend(ShardId shard, Range range, ShardId former) {
  const auto it = retained_.find(shard);
  if (it == retained_.end()) return std::nullopt;
  return Loan{vouched_for(it->second, range, former), it->second.usable_at};
}

std::optional<std::shared_ptr<const Copies>> RetainedCopies::draft(ShardId shard, PageKey key,
                                                                   Version version, FramePool& frames) const {
  const auto it = retained_.find(shard);
  if (it == retained_.end()) return nullptr;
  const auto writes = it->second.unfinished.find(key);
  if (writes == it->second.unfinished.end()) return nullptr;
  for (const Write& write : writes->second) {
    if (write.record.conflict || write.stamp.version != version) continue;
    auto draft = std::make_shared<Copies>(frames);
    if (!draft->pages.put(key, write.stamp, write.result)) return std::nullopt;
    return draft;
  }
  return nullptr;
}

bool RetainedCopies::thin_out(Range range) {
  return std::ranges::any_of(retained_,
                             [&](auto& each) { return each.second.copies->records.thin_out(range); });
}

void RetainedCopies::reuse(Range range, const Placement& run, bool is_primary,
                           std::span<const PageVersion> wanted, Copies& own, bool are_stored) {
  const Lineage& lineage = run.lineage;
  // The backup of a merge must end with no record that its primary lacks, so it uses only what that has
  // pulled. The rest only makes room.
  const bool only_sources = run.condition == Condition::kMerging && !is_primary;
  for (auto& [shard, retained] : retained_) {
    const bool is_usable = !only_sources || std::ranges::count(run.sources, shard) > 0;
    if (!lineage.names(shard) || (!is_usable && !are_stored)) continue;
    make_whole(shard, retained, range);
    Copies& old = *vouched_for(retained, range, lineage.was_whole(shard) ? kNoShard : lineage.former);
    own.take_matching(old, range, wanted, is_usable);
  }
}

std::vector<StoredPage> RetainedCopies::find(PageKey key) const {
  std::vector<StoredPage> pages;
  for (const auto& [shard, retained] : retained_) {
    if (const auto page = retained.copies->pages.find(key)) pages.push_back(*page);
  }
  return pages;
}

bool RetainedCopies::has_trace_of(PageKey key) const {
  return std::ranges::any_of(retained_, [&](const auto& entry) {
    return entry.second.copies->pages.find(key) || entry.second.unfinished.contains(key);
  });
}

std::vector<ShardId> RetainedCopies::spent(Instant now) const {
  std::vector<ShardId> shards;
  for (const auto& [shard, retained] : retained_) {
    const Copies& copies = *retained.copies;
    const bool is_empty = copies.records.size() == 0 && !copies.pages.first_in(kEverything);
    if (is_empty && retained.unfinished.empty() && now >= retained.usable_at) shards.push_back(shard);
  }
  return shards;
}

std::optional<PageKey> RetainedCopies::take_scrubbers_place() {
  const auto has_pages = [](const auto& entry) {
    return entry.second.copies->pages.first_in(kEverything).has_value();
  };
  if (!scrubbers_place_ || std::ranges::any_of(retained_, has_pages)) return std::nullopt;
  return std::exchange(scrubbers_place_, std::nullopt);
}

std::vector<ShardId> RetainedCopies::shards() const {
  std::vector<ShardId> shards;
  for (const auto& [shard, retained] : retained_) shards.push_back(shard);
  return shards;
}

}  // namespace pagepool
