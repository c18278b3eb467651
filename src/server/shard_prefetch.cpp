#include "base/overloaded.h"
#include "protocol/host_messages.h"
#include "server/shard.h"

namespace pagepool {

void Shard::prefetch(std::span<const Frame> frames) const {
  const NodeContext* context = node();
  if (context == nullptr) return;
  PageStore::KeyGroup keys;
  const Overloaded collect{
      [&](const Access& access) { keys.push_back({access.key}); },
      [&](const Replicate& write) { keys.push_back({write.record.key}); },
      [&](const Replicated& confirmation) { keys.push_back({confirmation.key}); },
  };
  for (const Frame& frame : frames) {
    // Packed frames may name more pages than the cache holds, so each waits for its turn.
    if (frame.packed || keys.size() == keys.capacity()) continue;
    std::ignore = dispatch<Access, Replicate, Replicated>(frame, collect);
  }
  context->copies.pages.prefetch(keys);
}

void Shard::prefetch_pack(const Frame& frame) const {
  // With only a message or two, there are no waits to overlap.
  constexpr size_t kLeastSize = 160;
  const NodeContext* context = node();
  if (context == nullptr || frame.fields.size() < kLeastSize) return;
  PageStore::KeyGroup keys;
  const auto add = [&](PageKey key, uint32_t offset, Bytes steps, bool checked) {
    if (steps.size() > Step::kHeaderSize) offset = Step::take(steps).offset;
    keys.push_back({key, static_cast<uint32_t>(offset % kPageSize), checked});
    if (keys.size() < keys.capacity()) return;
    context->copies.pages.prefetch(keys);
    keys.clear();
  };
  const Overloaded collect{
      [&](const Access& access, Bytes steps) { add(access.key, access.offset, steps, true); },
      [&](const Replicate& write, Bytes patches) { add(write.record.key, 0, patches, false); },
  };
  std::ignore = dispatch<Access, Replicate>(frame, collect);
  context->copies.pages.prefetch(keys);
}

}  // namespace pagepool
