#pragma once

#include <sys/mman.h>

#include "server/shard.h"
#include "trunks.h"

namespace pagepool::stand_ins {

/// Takes memory only where it is touched.
class LazyBlocks final : public BlockSource {
 public:
  MutableBytes root() override { return root_; }
  std::vector<std::byte*> inherit() override { return {}; }
  std::byte* acquire() override {
    void* block = mmap(nullptr, kBlockSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (block == MAP_FAILED) return nullptr;
    madvise(block, kBlockSize, MADV_NOHUGEPAGE);
    return static_cast<std::byte*>(block);
  }
  void release(std::byte* block) override { munmap(block, kBlockSize); }
  void discard(MutableBytes /*pages*/) override {}

 private:
  std::vector<std::byte> root_ = std::vector<std::byte>(kLeastRootSize);
};

/// A real shard, whose links to other played machines go through `trunks`.
class PlayedShard final : public Machine {
 public:
  PlayedShard(Loop& loop, const Config& config, Trunks& trunks, const ShardConfig& own)
      : trunks_(trunks), endpoint_(loop, config, Role::kServer, {}), shard_(node_, blocks_, own) {
    node_.machine = &shard_;
    trunks.list(own.profile.address, node_);
    endpoint_.listen(own.profile.address);
    endpoint_.attach(*this);
  }

  void on_accept(LinkId link, Role role, Instant now) override { shard_.on_accept(link, role, now); }
  void on_frame(LinkId link, const Frame& frame, Instant now) override {
    trunks_.count(frame);
    shard_.on_frame(link, frame, now);
  }
  void on_close(LinkId link, CloseReason reason, Instant now) override { shard_.on_close(link, reason, now); }
  Instant on_turn(Instant now) override { return shard_.on_turn(now); }

  [[nodiscard]] ShardStats stats() const { return shard_.stats(); }

 private:
  Trunks& trunks_;
  LazyBlocks blocks_;
  Endpoint endpoint_;
  Node node_{trunks_, endpoint_};
  Shard shard_;
};

}  // namespace pagepool::stand_ins
