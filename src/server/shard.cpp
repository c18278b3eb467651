#include "server/shard.h"

#include <fmt/core.h>

#include "base/overloaded.h"
#include "server/node.h"
#include "server/store/frame_limit.h"

namespace pagepool {

Shard::Shard(Network& network, BlockSource& blocks, ShardConfig config)
    : network_(network),
      config_(std::move(config)),
      frames_(blocks, frame_limit(config_.profile.capacity_pages, config_.profile.overcommit)),
      directory_(network, config_.settings, config_.directories) {}

Shard::~Shard() = default;

Node* Shard::node_at(Instant now) {
  if (node_) node_->set_time(now);
  return node_.get();
}

void Shard::on_accept(LinkId link, Role role, Instant now) {
  if (Node* node = node_at(now)) return node->on_accept(link, role);
  network_.close(link);
}

void Shard::on_frame(LinkId link, const Frame& frame, Instant now) {
  counters_.busy.on_message(now);
  if (frame.type != Pages::kType && frame.type != Versions::kType && frame.type != Echo::kType)
    counters_.foreground_bytes_in += sizeof(FrameHeader) + frame.fields.size() + frame.payload.size();
  if (link != directory_.link()) {
    if (frame.packed) prefetch_pack(frame);
    if (Node* node = node_at(now)) node->on_frame(link, frame);
    return;
  }
  const Overloaded handle{
      [&](const View& view) { on_view(view, now); },
      [&](const Examine& examine) {
        if (Node* node = node_at(now)) node->on_examine(examine);
      },
      [&](const Evicted& /*evicted*/) { on_evicted(now); },
      [&](const Refused& refused) { refusal_ = refused.reason; },
      [&](const Disowned& disowned) { on_disowned(disowned, now); },
  };
  if (!dispatch<View, Examine, Evicted, Refused, Disowned>(frame, handle)) directory_.drop(now);
}

void Shard::on_close(LinkId link, CloseReason reason, Instant now) {
  if (link != directory_.link()) {
    if (Node* node = node_at(now)) node->on_close(link);
    return;
  }
  // A shard that holds pages stays up whatever a directory says.
  if (reason == CloseReason::kDenied && position_.index == 0) {
    refusal_ = "the directory does not accept this server's key, pool id or protocol version";
  }
  directory_.drop(now);
}

Instant Shard::on_turn(Instant now) {
  if (!refusal_.empty()) return kNever;
  if (directory_.redial_if_due(now)) join();
  counters_.busy.on_turn(now);
  meter_.set({.foreground_in = counters_.foreground_bytes_in,
              .foreground_out = network_.bytes_sent() - counters_.copy_bytes_out,
              .copies_in = counters_.pages_received + counters_.pages_echoed,
              .copies_out = counters_.pages_sent + counters_.pages_echoed,
              .accesses = counters_.reads + counters_.writes,
              .busy_ns = static_cast<uint64_t>(counters_.busy.total() / 1ns)});
  Node* node = node_at(now);
  return std::min(directory_.due(), node != nullptr ? node->on_turn() : kNever);
}

void Shard::join() {
  Join join{config_.profile,
            config_.process,
            node_ ? node_->context().self : kNoNode,
            former_,
            {},
            position_,
            life_};
  for (const auto& [node, remnant] : remnants_) join.remnants.push_back(node);
  network_.send(directory_.link(), join);
}

void Shard::on_view(const View& view, Instant now) {
  const bool follows = view.position.index >= position_.index && (view.complete || directory_.joined());
  if (!follows || (node_ && view.self != node_->context().self)) {
    network_.note("outdated_directory_refused");
    return directory_.drop(now);
  }
  const bool evicted = std::ranges::any_of(
      view.members, [&](const Member& member) { return member.id == view.self && member.evicted; });
  if (evicted) return on_evicted(now);

  position_ = view.position;
  life_ = view.life;
  disowned_ = false;
  directory_.heard(now);
  if (!node_) {
    network_.log(fmt::format("shard {} is node {}", config_.profile.shard, raw(view.self)));
    NodeContext context{network_,  config_.settings, frames_,   remnants_,
                        counters_, *config_.budget,  view.self, {PageStore(frames_)}};
    node_ = std::make_unique<Node>(std::move(context), directory_);
  }
  node_at(now)->on_view(view);
  network_.send_packs();
}

void Shard::on_evicted(Instant now) {
  directory_.drop(now);
  if (!node_) return;
  former_ = node_->context().self;
  network_.note("node_learned_of_eviction");
  network_.log(
      fmt::format("node {} was evicted; it keeps its copies for merges and joins again", raw(former_)));
  remnants_[former_] = std::make_unique<Remnant>(node_->take_remnant());
  node_.reset();
}

// It stays up, because its pages may be the only ones left of a pool whose etcd was wiped by mistake.
void Shard::on_disowned(const Disowned& disowned, Instant now) {
  directory_.drop(now + config_.settings.takeover);  // Each try costs the new pool a commit.
  if (std::exchange(disowned_, true)) return;
  network_.note("node_disowned");
  network_.log(fmt::format(
      "shard {} cannot join, because {}. It serves only the old pool's hosts: kill it once they have ended",
      config_.profile.shard, disowned.reason));
}

const NodeContext* Shard::node() const { return node_ ? &node_->context() : nullptr; }

ShardStats Shard::stats() const {
  ShardStats stats{.counters = counters_,
                   .joined = directory_.joined(),
                   .pages_held = frames_.used(),
                   .remnants = remnants_.size(),
                   .disowned = disowned_,
                   .seen = {life_, position_}};
  if (!node_) return stats;
  stats.node = node_->context().self;
  stats.runs = node_->context().table.runs.size();
  stats.hosts = node_->hosts();
  stats.parked_accesses = node_->parked_accesses();
  stats.unfinished_writes = node_->unfinished_writes();
  stats.write_records = node_->context().copies.records.size();
  return stats;
}

}  // namespace pagepool
