#include "tests/directory/stage.h"

namespace pagepool {
namespace {

/// After the loss of s3 the pool needs every page, and all its free memory is on the survivor, s2.
class FullRepair : public Stage {
 protected:
  static constexpr uint64_t kPages = 64;

  void SetUp() override {
    start(2, {.capacity_pages = kPages, .overcommit = true});
    admin({{"command", "rebalance"}, {"enabled", false}});
    create("bystander", kPages);
    for (const char* name : {"s2", "s3"})
      add_server(name, {.capacity_pages = 2 * kPages, .overcommit = true});
    run_for(1s);
    // Drains that move nothing keep the second region off the first two servers.
    copying = false;
    order_first_two("drain");
    create("harmed", kPages);
    order_first_two("cancel_drain");
    run_for(1s);
    copying = true;
    for (const char* name : {"s0", "s1", "s2", "s3"}) ASSERT_EQ(server(name).usage.copies, kPages) << name;
  }

  void order_first_two(const char* command) {
    for (const char* name : {"s0", "s1"})
      EXPECT_EQ(admin({{"command", command}, {"server", name}})["ok"], true);
  }

  /// A shard refuses copies while it has been given more than it can hold.
  void apply_limits() {
    for (const char* name : {"s0", "s1", "s2"})
      shard(name).full = server(name).usage.copies > server(name).capacity;
  }
};

TEST_F(FullRepair, AFullShardGivesOtherCopiesToTheSurvivor) {
  kill("s3");
  run_until([&] {
    apply_limits();
    return server("s3").members.empty() && table().damaged_pages() == 0 && table().moves().empty();
  });
  for (const char* name : {"s0", "s1", "s2"}) EXPECT_EQ(server(name).usage.copies, server(name).capacity);
  expect_views_agree();
}

TEST_F(FullRepair, NothingMovesWhileTheFullShardsHoldUpNoRepair) {
  const uint64_t before = copies_moved;
  run_for(5s);
  EXPECT_EQ(copies_moved, before);
}

}  // namespace
}  // namespace pagepool
