#pragma once

#include "pool/blocks.h"
#include "pool/tape.h"
#include "server/shard.h"
#include "world/actor.h"

namespace pagepool::sim {

struct Server;

/// One shard of one start of a server, with a view of what it stores. That view outlasts its death.
class ShardProcess final : public Actor {
 public:
  ShardProcess(Wire& wire, Computer& computer, const Server& server, const ShardConfig& config);

  /// After that many more stores whose order matters, it stores and sends nothing that lasts. `on_death` is
  /// then called, and must stop its server.
  void die_after_stores(uint32_t stores, const std::function<void()>& on_death);
  void copy_memory() { copy_.emplace(&blocks_); }
  /// Whether there is such a copy, and it lacks a change.
  [[nodiscard]] bool has_old_copy() const {
    return copy_ && *copy_->counterfoil != *memory_left()->counterfoil;
  }
  /// The next process gets that copy.
  void put_copy_back();
  /// The same with all that the kernel knows of it, as in a virtual machine that goes back to a snapshot.
  void go_back_to_image() { left_.emplace(&copy_.value()); }
  void take_running_image() { tape_.end(); }
  /// It stops now.
  void resume_running_image(Time when, bool links_survive, bool clock_goes_back);
  void note(std::string_view event) override;
  MutableBytes append(LinkId link, size_t size) override;

  [[nodiscard]] const Server& server() const { return server_; }
  [[nodiscard]] const Shard& shard() const { return shard_; }
  void leave(const Evicted& told) { shard_.leave(told, clock()); }
  Blocks& blocks() { return blocks_; }
  /// Leaves it memory for `pages` more, and for whatever it frees, until `end`.
  void run_short_of_memory(uint32_t pages, Time end);
  [[nodiscard]] bool has_run_short() const { return has_run_short_; }

  /// The member that it is now, if any.
  [[nodiscard]] ShardId id() const { return shard_.context() != nullptr ? shard_.context()->self : kNoShard; }
  [[nodiscard]] bool has_been(ShardId id) const { return std::ranges::count(ids_, id) > 0; }
  /// What it believes, if it believes that it has a copy.
  [[nodiscard]] const Placement* placement(PageKey key) const;
  /// The present member's copy, or null.
  [[nodiscard]] std::byte* stored(PageKey key) const;
  [[nodiscard]] uint64_t stored_count(PageKey key) const;
  /// The same, with no data if there is none.
  [[nodiscard]] StoredPage find(PageKey key) const;
  /// That one and the retained ones.
  [[nodiscard]] std::vector<StoredPage> copies_of(PageKey key) const;
  /// The highest version that it has of the page, retained copies included.
  [[nodiscard]] uint64_t newest_count(PageKey key) const;
  /// Whether it still has all that it needs to make `version` from the writes that it ordered as `primary`.
  [[nodiscard]] bool can_finish(ShardId primary, PageKey key, Version version) const;
  /// Whether it has the page sound at `version` or later, or can make that version.
  [[nodiscard]] bool has_sound(PageKey key, Version version) const;

 private:
  void on_step() override;
  [[nodiscard]] const Blocks* memory_left() const { return left_ ? &*left_ : &blocks_; }

  const Server& server_;
  Blocks blocks_;
  std::optional<Blocks> left_;  ///< Its memory as it was when it died in the middle of a handler.
  std::optional<Blocks> copy_;
  std::vector<std::byte> unsent_;
  ShardConfig config_;
  Tape tape_{*this};
  Shard shard_;
  std::vector<ShardId> ids_;
  bool has_run_short_ = false;
  bool died_before_it_served_ = false;  ///< By the end of the handler that first admitted it.
  bool leaves_old_copy_ = false;
  bool has_resumed_image_ = false;
};

[[nodiscard]] inline ShardProcess* as_shard(Actor& actor) {
  return actor.job() == Job::kShard ? static_cast<ShardProcess*>(&actor) : nullptr;
}

}  // namespace pagepool::sim
