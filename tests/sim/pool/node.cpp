#include "pool/node.h"

#include "base/check.h"

namespace pagepool::sim {
namespace {

std::string name_of(const NodeProfile& profile) {
  return profile.shards == 1 ? profile.server : fmt::format("{}.{}", profile.server, profile.shard);
}

}  // namespace

Node::Node(Wire& wire, Computer& computer, const Server& server, const ShardConfig& config)
    : Actor(wire, computer, Job::kNode, name_of(config.profile)),
      server_(server),
      shard_(*this, blocks_, config) {
  wire.listen(*this, config.profile.address.port);
  run(shard_);
}

void Node::on_step() {
  if (id() != kNoNode && (ids_.empty() || ids_.back() != id())) ids_.push_back(id());
  POOL_CHECK(shard_.refusal().empty(), "{} is refused: {}", name(), shard_.refusal());
}

void Node::run_short_of_memory(uint32_t pages, Time end) {
  if (shard_.node() == nullptr) return;
  FramePool& frames = shard_.node()->frames;
  std::vector<FramedPage> taken;
  const auto take = [&] {
    const auto frame = frames.take();
    if (frame) taken.push_back({.frame = *frame});
    return frame.has_value();
  };
  for (uint32_t page = 0; page < pages; ++page) take();
  std::vector<FramedPage> spared = std::exchange(taken, {});
  blocks_.set_exhausted(true);
  while (take()) {
  }
  frames.give_back(std::move(spared));
  world().at(end, [this, &frames, taken] {
    blocks_.set_exhausted(false);
    frames.give_back(taken);
  });
}

const Placement* Node::placement(PageKey key) const {
  return shard_.node() != nullptr ? shard_.node()->table.placement_of(key) : nullptr;
}

StoredPage Node::find(PageKey key) const {
  return shard_.node() != nullptr ? shard_.node()->copies.pages.find(key).value_or(StoredPage{})
                                  : StoredPage{};
}

// The bytes are in one of this object's own blocks, which it may damage.
std::byte* Node::stored(PageKey key) const { return const_cast<std::byte*>(find(key).data.data()); }

uint64_t Node::stored_count(PageKey key) const { return find(key).stamp.version.count; }

uint64_t Node::newest_count(PageKey key) const {
  uint64_t count = stored_count(key);
  for (const auto& [id, remnant] : shard_.remnants()) {
    count = std::max(count, remnant->copies.pages.find(key).value_or(StoredPage{}).stamp.version.count);
  }
  return count;
}

}  // namespace pagepool::sim
