#include "server/store/frame_pool.h"

#include <numeric>

#include "base/check.h"

namespace pagepool {
namespace {

// A whole block goes back for next to nothing, while a hole splits a huge page and interrupts every core.
// So holes wait until freeing has stopped, and then go back gently.
constexpr Duration kQuietBeforeDiscard = 1s;
constexpr Duration kBetweenDiscards = 20us;

}  // namespace

FramePool::~FramePool() {
  for (std::byte* data : memory_) {
    if (data != nullptr) source_.release(data);
  }
}

std::optional<FrameId> FramePool::take() {
  while (open_.empty() && !returned_.empty()) free_some();
  if (open_.empty() && !add_block()) return std::nullopt;
  const uint32_t index = *open_.begin();
  Block& block = blocks_[index];
  const uint16_t slot = block.free.back();
  block.free.pop_back();
  block.idle.reset(slot);
  if (block.free.empty()) {
    block.free.shrink_to_fit();
    open_.erase(index);
  }
  ++used_;
  return index * kBlockPages + slot;
}

bool FramePool::add_block() {
  std::byte* data = source_.acquire();
  if (data == nullptr) return false;
  if (vacant_.empty()) {
    vacant_.push_back(static_cast<uint32_t>(blocks_.size()));
    blocks_.emplace_back();
    memory_.emplace_back();
    sector_sums_.emplace_back();
  }
  memory_[vacant_.back()] = data;
  Block& block = blocks_[vacant_.back()];
  block.free.resize(kBlockPages);
  std::iota(block.free.rbegin(), block.free.rend(), 0);
  open_.insert(vacant_.back());
  vacant_.pop_back();
  return true;
}

void FramePool::give_back(std::vector<FramedPage> pages) {
  used_ -= pages.size();
  returned_.push_back(std::move(pages));
}

Instant FramePool::tidy(Instant now) {
  if (!returned_.empty()) {
    free_some();
    discard_at_ = now + kQuietBeforeDiscard;
    return now;
  }
  if (holed_.empty()) return kNever;
  if (now >= discard_at_) {
    discard_one_stretch();
    discard_at_ = now + kBetweenDiscards;
  }
  return discard_at_;
}

void FramePool::free_some() {
  for (const FramedPage& page : returned_.front()) free_frame(page.frame);
  returned_.pop_front();
}

void FramePool::free_frame(FrameId frame) {
  const uint32_t index = frame / kBlockPages;
  Block& block = blocks_[index];
  // Two pages would come to share it.
  POOL_CHECK(memory_[index] != nullptr && !block.idle[frame % kBlockPages], "frame {} is freed twice", frame);
  if (block.free.empty()) open_.insert(index);
  if (block.idle.none()) holed_.insert(index);
  block.free.push_back(frame % kBlockPages);
  block.idle.set(frame % kBlockPages);
  if (block.free.size() < kBlockPages) return;
  source_.release(std::exchange(memory_[index], nullptr));
  sector_sums_[index].reset();
  block = {};
  open_.erase(index);
  holed_.erase(index);
  vacant_.push_back(index);
}

void FramePool::discard_one_stretch() {
  const uint32_t index = *holed_.rbegin();
  Block& block = blocks_[index];
  size_t first = 0;
  while (first < kBlockPages && !block.idle[first]) ++first;
  size_t end = first;
  while (end < kBlockPages && block.idle[end]) block.idle.reset(end++);
  if (first < end) source_.discard({memory_[index] + first * kPageSize, (end - first) * kPageSize});
  if (block.idle.none()) holed_.erase(index);
}

}  // namespace pagepool
