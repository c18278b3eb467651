#include "server/store/frame_pool.h"

#include <numeric>

#include "base/check.h"

namespace pagepool {
namespace {

// A whole block goes back for next to nothing, while a hole splits a huge page and interrupts every core.
// So holes wait until freeing has stopped, and then go back gently.
constexpr Duration kQuietBeforeDiscard = 1s;
constexpr Duration kBetweenDiscards = 20us;
constexpr Duration kRestForEachPage = 2us;

}  // namespace

std::optional<FrameId> FramePool::take() {
  const auto frame = take_for_notes();
  if (frame) ++used_;
  return frame;
}

void FramePool::prefetch_free(size_t ahead) const {
  if (open_.empty()) return;
  const uint32_t index = *open_.begin();
  const auto& free = blocks_[index].free;
  if (ahead >= free.size()) return;
  const FrameId frame = index * kBlockPages + free[free.size() - 1 - ahead] % kBlockPages;
  prefetch_bytes({data(frame), kPageSize});
}

std::optional<FrameId> FramePool::take_for_notes() {
  // Only one, since more could empty a block, which would go back to the system just as it is needed.
  if (open_.empty() && !returned_.empty()) free_some(returned_.begin(), 1);
  if (open_.empty() && !add_block()) return std::nullopt;
  const uint32_t index = *open_.begin();
  Block& block = blocks_[index];
  if (!is_free(index, block.free.back())) relist_free(index);
  const uint16_t slot = block.free.back();
  const FrameId frame = index * kBlockPages + slot;
  if (block.bare[slot] && !source_.refill({data(frame), kPageSize})) return std::nullopt;
  block.free.pop_back();
  block.idle.reset(slot);
  block.bare.reset(slot);
  if (block.free.empty()) {
    block.free.shrink_to_fit();
    open_.erase(index);
  }
  --spare_;
  return frame;
}

bool FramePool::is_free(uint32_t index, uint16_t slot) const {
  return slot >= kStampPages && slot < kBlockPages && stamp(index * kBlockPages + slot) == Stamp{};
}

void FramePool::relist_free(uint32_t index) {
  blocks_[index].free.clear();
  for (uint16_t slot = kStampPages; slot < kBlockPages; ++slot) {
    if (is_free(index, slot)) blocks_[index].free.push_back(slot);
  }
}

bool FramePool::add_block() {
  std::byte* data = source_.acquire();
  if (data == nullptr) return false;
  if (vacant_.empty()) {
    vacant_.push_back(static_cast<uint32_t>(blocks_.size()));
    blocks_.emplace_back();
    sector_sums_.emplace_back();
  }
  const uint32_t index = vacant_.back();
  vacant_.pop_back();
  std::memset(data, 0, kStampPages * kPageSize);
  BlockLabel unused = BlockLabel::of(index);
  unused.complement = 0;
  MemoryMap::label(data) = unused;
  redo_.fence();
  MemoryMap::label(data).complement = ~index;
  map_.add_block(index, data);
  Block& block = blocks_[index];
  block.free.resize(kBlockFrames);
  std::iota(block.free.rbegin(), block.free.rend(), kStampPages);
  open_.insert(index);
  spare_ += kBlockFrames;
  return true;
}

void FramePool::release_block(uint32_t index) {
  MemoryMap::label(map_.blocks[index]).complement = 0;
  redo_.fence();
  source_.release(map_.remove_block(index));
  sector_sums_[index].reset();
  spare_ -= blocks_[index].free.size();
  blocks_[index] = {};
  open_.erase(index);
  holed_.erase(index);
  vacant_.push_back(index);
}

void FramePool::give_back(std::vector<FramedPage> pages, ShardId owner, Range keys) {
  if (pages.empty()) return;
  begin_wipe();
  used_ -= pages.size();
  spare_ += pages.size();
  returned_.emplace(std::pair(owner, keys.first), Batch{std::move(pages), keys});
}

void FramePool::finish_freeing(ShardId owner, Range range) {
  auto next = returned_.lower_bound({owner, range.first - std::min<PageKey>(range.first, kBlockPages - 1)});
  while (next != returned_.end() && next->first < std::pair(owner, range.end)) next = free_some(next);
}

Instant FramePool::tidy(Instant now) {
  const bool frees = !returned_.empty();
  if (frees) free_some(returned_.begin());
  if (frees || ledger_.shrink(now) || drafts_.shrink(now)) {
    discard_at_ = now + kQuietBeforeDiscard;
    return now;
  }
  if (holed_.empty()) return kNever;
  if (now >= discard_at_) {
    const auto pages = static_cast<int64_t>(discard_one_stretch());
    discard_at_ = now + std::max(kBetweenDiscards, pages * kRestForEachPage);
  }
  return discard_at_;
}

FramePool::Returned::iterator FramePool::free_some(Returned::iterator batch, size_t most) {
  const ShardId owner = batch->first.first;
  auto& [pages, keys] = batch->second;
  size_t left = pages.size() - std::min(most, pages.size());
  const auto going = std::span(pages).subspan(left);
  for (const FramedPage& page : going) {
    if (map_.has(FrameId{page.frame})) __builtin_prefetch(&map_.stamp(page.frame));
  }
  for (const FramedPage& page : going) {
    // A damaged entry would free another page.
    if (owner != kNoShard && !map_.holds(page.frame, owner, keys)) {
      for (const FrameId frame : map_.frames_that_hold(owner, keys)) free_frame(frame);
      left = 0;
      break;
    }
    free_frame(page.frame);
  }
  pages.resize(left);
  return left > 0 ? batch : returned_.erase(batch);
}

void FramePool::free_frame(FrameId frame) {
  const uint32_t index = frame / kBlockPages;
  Block& block = blocks_[index];
  // Two pages would come to share it.
  POOL_CHECK(map_.has(frame) && !block.idle[frame % kBlockPages], "frame {} is freed twice", frame);
  clear_stamp(frame);
  if (block.free.empty()) open_.insert(index);
  if (block.idle.none()) holed_.insert(index);
  block.free.push_back(frame % kBlockPages);
  block.idle.set(frame % kBlockPages);
  if (block.free.size() == kBlockFrames) release_block(index);
}

void FramePool::clear_stamp(FrameId frame) {
  if (stamp(frame) == Stamp{}) return;
  redo_.set_stamp(frame, {});
  redo_.commit();
}

size_t FramePool::discard_one_stretch() {
  const uint32_t index = *holed_.rbegin();
  Block& block = blocks_[index];
  size_t first = 0;
  while (first < kBlockPages && !block.idle[first]) ++first;
  size_t end = first;
  for (; end < kBlockPages && block.idle[end]; ++end) {
    block.idle.reset(end);
    block.bare.set(end);
  }
  if (first < end) source_.discard({map_.blocks[index] + first * kPageSize, (end - first) * kPageSize});
  if (block.idle.none()) holed_.erase(index);
  return end - first;
}

void FramePool::begin_wipe() {
  is_wiping_ = true;
  ledger_.begin_wipe();
}

void FramePool::patrol() {
  if (is_wiping_) {
    redo_.wipe();
    const bool has_more_sheets = drafts_.wipe_some();
    is_wiping_ = ledger_.wipe_some() || has_more_sheets;
  }
  ledger_.patrol();
  if (patrolled_ / kBlockPages >= map_.blocks.size()) patrolled_ = 0;
  if (const uint32_t number = patrolled_ / kBlockPages; !is_vacant(number))
    MemoryMap::label(map_.blocks[number]) = BlockLabel::of(number);
  for (const FrameId end = patrolled_ + 64; patrolled_ < end; ++patrolled_) {
    if (map_.has(patrolled_)) std::ignore = stamp(patrolled_);
  }
}

bool FramePool::is_vacant(uint32_t number) const {
  constexpr uint32_t kMostBlocks = (1U << 31U) / kBlockPages;
  return number < kMostBlocks && !map_.has(number * kBlockPages + kStampPages);
}

void FramePool::undo_flips_in_label(std::byte* block) const {
  auto& [number, complement, again, hash] = MemoryMap::label(block);
  if (std::popcount(complement) <= kMostFlips) return;  // It is not in use.
  for (const uint32_t meant : {number, ~complement, static_cast<uint32_t>(again)}) {
    if (std::popcount(hash ^ BlockLabel::of(meant).hash) > kMostFlips) continue;
    MemoryMap::label(block) = BlockLabel::of(meant);
    return;
  }
  // In the memory of release 0.4.0 only drafts and the redo slot name a frame, so for most blocks any vacant
  // number will do.
  if (!std::has_single_bit(number ^ ~complement)) return;
  const auto stamps = std::span(reinterpret_cast<const Stamp*>(block), kBlockPages).subspan(kStampPages);
  const bool may_be_named =
      map_.root().redo.change.shape.armed != 0 ||
      std::ranges::any_of(stamps, [](const Stamp& each) { return each.owner == Stamp::kSheet; });
  if (!is_vacant(number)) {
    number = ~complement;
  } else if (!is_vacant(~complement)) {
    complement = ~number;
  } else if (!may_be_named) {
    number = std::min(number, ~complement);
    complement = ~number;
  }
}

// The digest shows it if a block is left out for a damaged label.
void FramePool::inherit_blocks() {
  std::vector<std::byte*> inherited = source_.inherit();
  std::ranges::stable_partition(inherited, [](std::byte* data) {
    return MemoryMap::label(data).complement == ~MemoryMap::label(data).number;
  });
  for (std::byte* data : inherited) {
    undo_flips_in_label(data);
    BlockLabel& label = MemoryMap::label(data);
    if (label.complement != ~label.number || !is_vacant(label.number)) {
      label.complement = 0;
      source_.release(data);
      continue;
    }
    label = BlockLabel::of(label.number);
    map_.add_block(label.number, data);
  }
  blocks_.resize(map_.blocks.size());
  sector_sums_.resize(map_.blocks.size());
  for (uint32_t index = 0; index < blocks_.size(); ++index) {
    if (map_.blocks[index] == nullptr) vacant_.push_back(index);
  }
}

void FramePool::count_frames(std::span<const ShardId> owners) {
  map_.for_each_frame([&](FrameId frame, const Stamp& stamp) {
    if (std::ranges::find(owners, ShardId{stamp.owner}) != owners.end()) {
      ++used_;
    } else if (stamp.owner == Stamp::kSheet) {
      drafts_.inherit(frame);
    } else if (stamp.owner != Stamp::kLedger) {
      clear_stamp(frame);
      blocks_[frame / kBlockPages].free.push_back(frame % kBlockPages);
      blocks_[frame / kBlockPages].bare.set(frame % kBlockPages);
      // The last process may have been killed before it had discarded the frame.
      blocks_[frame / kBlockPages].idle.set(frame % kBlockPages);
      ++spare_;
    }
  });
  begin_wipe();
  for (uint32_t index = 0; index < blocks_.size(); ++index) {
    if (blocks_[index].free.empty()) continue;
    open_.insert(index);
    holed_.insert(index);
    if (blocks_[index].free.size() == kBlockFrames) release_block(index);
  }
}

void FramePool::wipe() {
  map_.root().magic = 0;
  redo_.fence();
  for (uint32_t index = 0; index < blocks_.size(); ++index) {
    if (map_.blocks[index] != nullptr) release_block(index);
  }
  std::memset(source_.root().data(), 0, source_.root().size());
  if (!redo_.matches_counterfoil()) *source_.counterfoil = 0;
  redo_.resume({});
  ledger_.reset();
}

}  // namespace pagepool
