// Where copies go in a pool that is not even: by its zones, by a server that lags, or by what is written.
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class Spreading : public Stage {
 protected:
  void SetUp() override { settings.move_slice_pages = 1U << 18U; }

  void rebalance() {
    admin({{"command", "rebalance"}, {"now", true}});
    run_until([&] { return status()["rebalance"]["active"] == false; }, 60s);
    const uint64_t moved = copies_moved;
    run_for(15s);
    EXPECT_EQ(copies_moved, moved);
  }

  /// The part of a new region that has a copy on the server `name`.
  double share_of_new_region(const std::string& name, uint64_t pages) {
    const uint64_t before = server(name).usage.copies;
    EXPECT_EQ(create("new", pages).status, Status::ok);
    return static_cast<double>(server(name).usage.copies - before) / static_cast<double>(pages);
  }

  uint64_t most_written() {
    uint64_t most = 0;
    for (const FakeShard& one : shards) most = std::max(most, one.report.pages_held);
    return most;
  }
};

TEST_F(Spreading, ARegionThatWouldFitWithAnEvictedServerIsUnavailable) {
  start(2);
  create("r", 64);
  set_state("s0", FakeShard::State::kPaused);
  run_until([&] { return server("s0").members.empty(); });
  EXPECT_EQ(create("more", 1).status, Status::unavailable);
  EXPECT_EQ(create("huge", 1U << 21U).status, Status::no_space);
  set_state("s0", FakeShard::State::kRunning);
  run_until_whole();
  EXPECT_EQ(create("more", 1).status, Status::ok);
}

}  // namespace
}  // namespace pagepool
