#include "pool/shard_process.h"

#include "base/check.h"
#include "pool/pool.h"
#include "server/replication/replicator.h"

namespace pagepool::sim {
namespace {

std::string name_of(const ShardProfile& profile) {
  return profile.shards == 1 ? profile.server : fmt::format("{}.{}", profile.server, profile.shard_index);
}

}  // namespace

ShardProcess::ShardProcess(Wire& wire, Computer& computer, const Server& server, const ShardConfig& config)
    : Actor(wire, computer, Job::kShard, name_of(config.profile)),
      server_(server),
      blocks_(server.earlier != nullptr ? server.earlier->shards[config.profile.shard_index]->memory_left()
                                        : nullptr),
      config_(config),
      shard_(server.is_taped ? tape_.new_network() : *this, blocks_, config) {
  const ShardProcess* last =
      server.earlier != nullptr ? server.earlier->shards[config.profile.shard_index] : nullptr;
  const bool was_distrusted = last != nullptr && !last->shard_.memory_loss().empty();
  const bool is_old = last != nullptr && (last->leaves_old_copy_ || (was_distrusted && last->ids_.empty()));
  // Such memory may count as damaged or as empty, but must yield nothing that it held.
  const bool may_be_half_wiped = !is_old && was_distrusted && last->died_before_it_served_;
  for (const ShardId id : shard_.retained_copies().shards()) {
    POOL_CHECK(!may_be_half_wiped || last->has_been(id), "{} offers a copy that was distrusted", name());
  }
  POOL_CHECK(may_be_half_wiped || shard_.memory_loss().empty() != is_old, "the memory of {} {}", name(),
             is_old ? "is an old copy, and passes" : shard_.memory_loss());
  wire.listen(*this, config.profile.address.port);
  tape_.insert(shard_);
  server.is_taped ? run(tape_) : run(shard_);
}

void ShardProcess::resume_running_image(Time when, bool links_survive, bool clock_goes_back) {
  world().trace("== {} goes back to an image in which it runs", name());
  has_resumed_image_ = true;
  const auto remake = [this] {
    std::destroy_at(&shard_);
    std::destroy_at(&blocks_);
    config_.budget = std::make_shared<CopyBudget>();
    std::construct_at(&shard_, tape_.new_network(), *std::construct_at(&blocks_), config_);
  };
  post([this, remake, when, links_survive, clock_goes_back] {
    tape_.go_back(remake, links_survive, clock_goes_back);
    stall(when);
  });
}

void ShardProcess::note(std::string_view event) {
  POOL_CHECK(event != "left_as_an_old_image" || has_resumed_image_, "{} takes itself for an old image",
             name());
  Actor::note(event);
}

void ShardProcess::die_after_stores(uint32_t stores, const std::function<void()>& on_death) {
  if (left_) return;
  blocks_.between_stores = [this, stores, on_death]() mutable {
    if (left_ || !alive() || --stores > 0) return;
    world().trace("== {} dies here", name());
    left_.emplace(&blocks_);
    died_before_it_served_ = ids_.empty();
    world().after(0ns, on_death);
  };
}

void ShardProcess::put_copy_back() {
  *copy_.value().counterfoil = *memory_left()->counterfoil;
  left_.emplace(&*copy_);
  leaves_old_copy_ = true;
}

MutableBytes ShardProcess::append(LinkId link, size_t size) {
  const auto has_died = [](const ShardProcess* shard) { return shard->left_.has_value(); };
  if (std::ranges::none_of(server_.shards, has_died)) return Actor::append(link, size);
  unsent_.resize(size);
  return unsent_;
}

void ShardProcess::on_step() {
  if (id() != kNoShard && (ids_.empty() || ids_.back() != id())) ids_.push_back(id());
  POOL_CHECK(shard_.refusal().empty(), "{} is refused: {}", name(), shard_.refusal());
}

void ShardProcess::run_short_of_memory(uint32_t pages, Time end) {
  if (shard_.context() == nullptr) return;
  has_run_short_ = true;
  FramePool& frames = shard_.context()->frames;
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

const Placement* ShardProcess::placement(PageKey key) const {
  return shard_.context() != nullptr ? shard_.context()->table.placement_of(key) : nullptr;
}

StoredPage ShardProcess::find(PageKey key) const {
  return shard_.context() != nullptr ? shard_.context()->copies.pages.find(key).value_or(StoredPage{})
                                     : StoredPage{};
}

// The bytes are in one of this object's own blocks, which it may damage.
std::byte* ShardProcess::stored(PageKey key) const { return const_cast<std::byte*>(find(key).data.data()); }

uint64_t ShardProcess::stored_count(PageKey key) const { return find(key).stamp.version.count; }

std::vector<StoredPage> ShardProcess::copies_of(PageKey key) const {
  std::vector<StoredPage> copies = shard_.retained_copies().find(key);
  if (const StoredPage own = find(key); !own.data.empty()) copies.push_back(own);
  return copies;
}

uint64_t ShardProcess::newest_count(PageKey key) const {
  uint64_t count = stored_count(key);
  for (const StoredPage& old : shard_.retained_copies().find(key))
    count = std::max(count, old.stamp.version.count);
  return count;
}

bool ShardProcess::can_finish(ShardId primary, PageKey key, Version version) const {
  if (id() == primary) {
    for (const auto* write = shard_.replicator()->first_to(key); write != nullptr;
         write = write->next.get()) {
      if (!write->record.conflict && write->stamp.version == version) return true;
    }
    return false;
  }
  Blocks blocks;
  FramePool frames(blocks, 1);
  const auto draft = shard_.retained_copies().draft(primary, key, version, frames).value_or(nullptr);
  return draft && draft->pages.find(key).value_or(StoredPage{}).stamp.version == version;
}

bool ShardProcess::has_sound(PageKey key, Version version) const {
  const auto will_do = [&](const StoredPage& copy) { return copy.stamp.version >= version && copy.intact(); };
  return std::ranges::any_of(copies_of(key), will_do) ||
         (id() != kNoShard && can_finish(id(), key, version)) ||
         std::ranges::any_of(shard_.retained_copies().shards(),
                             [&](ShardId primary) { return can_finish(primary, key, version); });
}

}  // namespace pagepool::sim
