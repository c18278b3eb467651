#include "server/links/detours.h"

namespace pagepool {
namespace {

/// The leader sends a whole table as fast as this shard reads it, however slow the other end is.
constexpr size_t kMostDetourBacklog = size_t{64} << 20U;

}  // namespace

Detours::~Detours() {
  for (const auto& [link, end] : ends_) context_.network.close(link);
}

void Detours::open(LinkId link) {
  const Address* leader = directory_.direct_leader();
  if (leader == nullptr) return context_.network.close(link);
  context_.network.note("detour_opened");
  const LinkId onward = context_.network.dial(*leader);
  ends_[link] = {onward, context_.now};
  ends_[onward] = {link, context_.now};
}

bool Detours::pass_on(LinkId link, const Frame& frame) {
  const auto end = ends_.find(link);
  if (end == ends_.end()) return false;
  Network& network = context_.network;
  if (frame.packed || !frame.payload.empty() || network.backlog(end->second.other) > kMostDetourBacklog) {
    close(link);
    return true;
  }
  const MutableBytes room = network.append(end->second.other, sizeof(FrameHeader) + frame.fields.size());
  copy_bytes(room.subspan(sizeof(FrameHeader)), frame.fields);
  seal_frame(room.data(), network.pool(), frame.type, frame.fields.size(), 0);
  return true;
}

void Detours::close(LinkId link) {
  const auto end = ends_.extract(link);
  if (!end) return;
  ends_.erase(end.mapped().other);
  context_.network.close(link);
  context_.network.close(end.mapped().other);
}

void Detours::prune() {
  absl::erase_if(ends_, [&](const auto& end) {
    const bool is_overdue = context_.now - end.second.opened > 2 * kLongestDetour;
    if (is_overdue) context_.network.close(end.first);
    return is_overdue;
  });
}

}  // namespace pagepool
