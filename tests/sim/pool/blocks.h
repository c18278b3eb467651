#pragma once

#include <vector>

#include "server/block_source.h"

namespace pagepool::sim {

/// A shard's memory. Blocks are reused from seed to seed, since mapping fresh ones would take most of a run.
class Blocks final : public BlockSource {
 public:
  /// Starts as a copy of what `earlier` has left, if there is one.
  explicit Blocks(const Blocks* earlier = nullptr);
  Blocks(const Blocks&) = delete;
  Blocks& operator=(const Blocks&) = delete;
  ~Blocks() override;

  MutableBytes root() override { return root_; }
  std::vector<std::byte*> inherit() override { return held_; }
  std::byte* acquire() override;
  void release(std::byte* block) override;
  void discard(MutableBytes pages) override;

  /// While set, the system has no memory to give.
  void set_exhausted(bool exhausted) { exhausted_ = exhausted; }

 private:
  std::vector<std::byte> root_ = std::vector<std::byte>(kLeastRootSize);
  std::vector<std::byte*> held_;
  bool exhausted_ = false;
};

}  // namespace pagepool::sim
