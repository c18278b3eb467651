#include "base/overloaded.h"
#include "protocol/host_messages.h"
#include "server/shard.h"

namespace pagepool {

void Shard::prefetch(std::span<const Frame> frames) const {
  const NodeContext* context = node();
  if (context == nullptr) return;
  PageStore::KeyGroup keys;
  const Overloaded collect{
      [&](const Access& access) { keys.push_back(access.key); },
      [&](const Replicate& write) { keys.push_back(write.record.key); },
      [&](const Replicated& confirmation) { keys.push_back(confirmation.key); },
  };
  for (const Frame& frame : frames) {
    // A packed frame may name more pages than the cache holds.
    if (frame.packed || keys.size() == keys.capacity()) continue;
    std::ignore = dispatch<Access, Replicate, Replicated>(frame, collect);
  }
  context->copies.pages.prefetch(keys);
}

}  // namespace pagepool
