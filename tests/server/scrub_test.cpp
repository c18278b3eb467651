#include <gtest/gtest.h>

#include "server/copying/scrubber.h"
#include "tests/server/heap_blocks.h"
#include "tests/support/fake_network.h"

namespace pagepool {
namespace {

constexpr uint64_t kPages = 10'000;
constexpr double kLeastInASecond = 640;
/// With this period, kPages take the pace that a shard of 74 GB needs.
constexpr Duration kShortPeriod = 1s;

class Scrub : public testing::Test {
 protected:
  void SetUp() override {
    const std::vector<std::byte> page(kPageSize);
    for (PageKey key = 0; key < kPages; ++key) {
      const uint32_t damage = key == kPages - 1 ? 1 : 0;
      ASSERT_TRUE(copies_.pages.put(key, {{Epoch{1}, 1}, page_checksum(key, page) ^ damage}, page));
    }
  }

  /// Gives `scrubber` its heartbeats and the turns that it asks for, and returns how many pages it checked.
  /// If `busy`, a message comes before each turn.
  double run(Scrubber& scrubber, Duration span, bool busy = false) {
    const uint64_t before = counters_.pages_scrubbed;
    for (const Instant end = context_.now + span; context_.now < end; ++turns_) {
      if (context_.now >= next_heartbeat_) {
        next_heartbeat_ = context_.now + settings_.heartbeat;
        scrubber.on_heartbeat();
      }
      counters_.foreground_bytes_in += busy ? 1 : 0;
      context_.next_turn = next_heartbeat_;
      const uint64_t checked = counters_.pages_scrubbed;
      scrubber.on_turn();
      most_in_turn_ = std::max(most_in_turn_, counters_.pages_scrubbed - checked);
      context_.now = std::max(context_.next_turn, context_.now + 5us);
    }
    return static_cast<double>(counters_.pages_scrubbed - before);
  }

  const Settings settings_{};
  FakeNetwork network_;
  HeapBlocks blocks_;
  FramePool frames_{blocks_, kPages};
  RetainedCopies retained_copies_;
  ShardCounters counters_;
  CopyBudget budget_;
  LocalTable table_;
  Copies copies_{frames_};
  ShardContext context_{
      {network_, settings_, frames_, retained_copies_, counters_, budget_}, ShardId{1}, table_, copies_};
  Partners partners_{context_, nullptr, {}};
  Replicator replicator_{context_, copies_, partners_};
  Mender mender_{context_, copies_, partners_, replicator_};
  Scrubber hurried_{context_, mender_, kShortPeriod};
  Instant next_heartbeat_{};
  int64_t turns_ = 0;
  uint64_t most_in_turn_ = 0;
};

TEST_F(Scrub, ASmallStoreTakesNoTurnBeyondItsHeartbeats) {
  Scrubber usual(context_, mender_);
  EXPECT_NEAR(run(usual, 1s), kLeastInASecond, 20);
  EXPECT_EQ(turns_, 1s / settings_.heartbeat);
}

TEST_F(Scrub, AnIdleShardSpreadsAPassOverItsPeriodInShortTurns) {
  EXPECT_NEAR(run(hurried_, kShortPeriod / 2), kPages * 0.5, 100);
  EXPECT_EQ(network_.noted("page_beyond_repair"), 0);
  EXPECT_NEAR(run(hurried_, kShortPeriod), kPages, 100);
  EXPECT_EQ(network_.noted("page_beyond_repair"), 1) << "the last page is damaged";
  EXPECT_LE(most_in_turn_, 8);
}

TEST_F(Scrub, ABusyShardDoesTheLeastAndThenCatchesUpByOnePassAtMost) {
  EXPECT_NEAR(run(hurried_, 5s, true), 5 * kLeastInASecond, 100);
  EXPECT_NEAR(run(hurried_, settings_.heartbeat / 2), kPages, 100);
}

TEST_F(Scrub, ItGoesOnFromWhereAnEvictionStoppedItOnceThePagesAreBack) {
  Scrubber before(context_, mender_);
  run(before, 1s);
  const PageKey stopped_at = before.next();
  ASSERT_GT(stopped_at, kLeastInASecond / 2);
  const std::vector<PageVersion> versions = copies_.pages.versions_in(kEverything);
  Copies kept{frames_};
  kept.pages.take_matching(copies_.pages, versions);
  retained_copies_.keep_scrubbers_place(stopped_at);
  retained_copies_.retain(ShardId{1}, std::move(kept), {}, {});

  Scrubber after(context_, mender_);
  run(after, 1s);
  retained_copies_.reuse(kEverything, {.lineage = {.former = ShardId{1}}}, false, versions, copies_);
  const double checked = run(after, 100ms);
  EXPECT_EQ(after.next(), stopped_at + static_cast<uint64_t>(checked));
}

}  // namespace
}  // namespace pagepool
