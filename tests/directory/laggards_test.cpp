// A drain onto the others does not wait for one slow server.
#include "directory/planning/move_planner.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class Laggards : public Stage {
 protected:
  static constexpr uint64_t kExtent = 1U << 18U;
  static constexpr uint64_t kSpeed = 10 * kExtent;

  /// Each server has about `extents` copies, and sends ten of them a second.
  void start_with(size_t servers, uint64_t extents) {
    settings.move_slice_pages = kExtent / 8;
    start(servers, {.capacity_pages = 2 * extents * kExtent});
    create("r", servers * extents * kExtent / 2);
    run_for(settings.heartbeat * 2);
    for (FakeShard& one : shards) {
      one.most_per_second = kSpeed;
      one.sending = Bottleneck::kLink;
    }
  }
  void drain(const std::string& name) {
    admin({{"command", "drain"}, {"server", name}, {"rate", 100 * kSpeed * kPageSize}});
  }
  /// Over the time that seven partners at full speed would need.
  double time_to_drain() {
    const auto limit = static_cast<double>(server("s0").usage.copies) / (7 * kSpeed);
    drain("s0");
    const Duration took = run_until([&] { return server("s0").usage.copies == 0; }, 120s);
    return seconds(took) / limit;
  }
};

TEST_F(Laggards, TheDrainedServerSendsItsPrimariesInPlaceOfASlowPartner) {
  start_with(8, 256);
  shard("s1").most_per_second = kSpeed * 2 / 3;
  EXPECT_LT(time_to_drain(), 1.3);
}

TEST_F(Laggards, AndItsBackupsInPlaceOfAVerySlowOne) {
  start_with(8, 256);
  shard("s1").most_per_second = kSpeed / 10;
  EXPECT_LT(time_to_drain(), 2);
}

TEST_F(Laggards, NotInPlaceOfOneThatIsDrainedToo) {
  start_with(8, 256);
  shard("s1").most_per_second = kSpeed / 10;
  drain("s0");
  drain("s1");
  size_t swaps_between = 0;
  run_until(
      [&] {
        table().moves().for_each(kEverything, [&](Range /*range*/, const Move& move) {
          swaps_between += name_of(move.from) == "s1" && name_of(move.to) == "s0" ? 1 : 0;
        });
        return server("s0").usage.copies + server("s1").usage.copies == 0;
      },
      120s);
  EXPECT_EQ(swaps_between, 0);
}

TEST_F(Laggards, ASlowReceiverDoesNotGatherTheSendersMoves) {
  start_with(24, 256);
  shard("s23").takes_pages = false;
  const uint64_t before = server("s23").usage.copies;
  drain("s0");
  uint64_t most = 0;
  run_until([&] {
    most = std::max(most, server("s23").usage.copies - before);
    return server("s0").usage.copies == 0;
  });
  EXPECT_GT(most, 0);
  EXPECT_LE(most, 3 * kExtent);
}

TEST_F(Laggards, MovesThatCrawlAtTheEndAreBegunAgainByTheDrainedServer) {
  start_with(8, 256);
  shard("s1").most_per_second = kSpeed / 1000;  // One move would take 27 times that.
  EXPECT_LT(time_to_drain(), 3);
}

TEST_F(Laggards, ButNotThoseThatARateHoldsBack) {
  start_with(8, 256);
  drain("s0");
  const Usage& usage = server("s0").usage;
  run_until([&] { return usage.leaving == usage.copies; });
  for (FakeShard& one : shards) one.sending = Bottleneck::kCeiling;
  copying = false;
  run_for(100ms);
  const auto [range, move] = table().moves().entries(kEverything).at(0);
  run_for(5s);
  EXPECT_EQ(table().moves().find(range.first)->value, move);
}

TEST_F(Laggards, ThePartnersOfAReplacedServerEndTogether) {
  start_with(8, 256);
  add_server("new", {.capacity_pages = 512 * kExtent});
  run_for(1s);
  admin({{"command", "drain"}, {"server", "s0"}, {"replacement", "new"}});
  const ShardEntry& shard = *server("s0").members.front();
  run_until([&] { return shard.usage.copies - shard.usage.primaries <= 32 * kExtent; });
  for (const auto& [id, partner] : table().shards()) {
    if (partner.server->name() == "s0" || partner.server->name() == "new") continue;
    EXPECT_TRUE(partner.idle.contains(shard.id())) << partner.server->name();
  }
}

}  // namespace
}  // namespace pagepool
