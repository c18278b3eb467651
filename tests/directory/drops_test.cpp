#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class Drops : public Stage {
 protected:
  void SetUp() override {
    start(4);
    create("r", 100);
  }

  Status drop() {
    const RegionCall call = drop_of("r");
    return ask<RegionReply>(leader().connect(Role::kOperator, now), call).status;
  }

  /// Pauses both servers of the region's first page.
  std::array<std::string, 2> pause_a_pair() {
    const Placement run = all_runs().front().value;
    std::array<std::string, 2> pair{name_of(run.primary), name_of(run.backup)};
    for (const std::string& name : pair) set_state(name, FakeShard::State::kPaused);
    return pair;
  }
};

TEST_F(Drops, AnExpiryDoesNotRunWhileTheDirectoryIsCutOff) {
  const RegionCall call{.tag = 1,
                        .verb = RegionVerb::kSetExpiry,
                        .name = "r",
                        .key = all_runs().front().range.first,
                        .expiry_s = 10};
  ASSERT_EQ(ask<RegionReply>(leader().connect(Role::kOperator, now), call).status, Status::ok);
  for (FakeShard& one : shards) one.reaches_directory = false;
  run_for(20s);
  for (FakeShard& one : shards) one.reaches_directory = true;
  run_for(5s);
  EXPECT_NE(table().region_named("r"), nullptr);
  run_for(10s);
  EXPECT_EQ(table().region_named("r"), nullptr);
}

TEST_F(Drops, NothingIsDroppedWhileAMemberCannotHearOfIt) {
  shard("s0").reaches_directory = false;
  EXPECT_EQ(drop(), Status::unavailable);
  EXPECT_NE(table().region_named("r"), nullptr);
  shard("s0").reaches_directory = true;
  EXPECT_EQ(drop(), Status::ok);
  expect_views_agree();
}

TEST_F(Drops, AGoneClientsUnfinishedWriteHoldsUpItsFenceAndNoDrop) {
  std::ignore = ask<Enrolled>(leader().connect(Role::kClient, now), Enrol{"task", 7});
  shard("s0").settles_to = table().position().index;
  const Json fence{{"command", "fence"}, {"host", 1}};
  admin(fence);
  EXPECT_EQ(drop(), Status::ok);
  EXPECT_EQ(admin(fence)["done"], false);
  shard("s0").settles_to = UINT64_MAX;
  run_until([&] { return admin(fence)["done"] == true; });
}

TEST_F(Drops, OneSilentServerOnlyDelaysADropUntilItsEviction) {
  set_state("s0", FakeShard::State::kPaused);
  EXPECT_EQ(drop(), Status::ok);
  EXPECT_EQ(evictions(), 1);
}

TEST_F(Drops, APairThatWasEvictedTogetherMustComeBackFirst) {
  const auto pair = pause_a_pair();
  EXPECT_EQ(drop(), Status::unavailable);
  EXPECT_EQ(evictions(), 2);
  copying = false;
  for (const std::string& name : pair) set_state(name, FakeShard::State::kRunning);
  EXPECT_EQ(drop(), Status::ok) << "a merge that has its sources need not finish";
}

TEST_F(Drops, LostPagesAreDroppedOnceTheirReadLeasesHaveRunOut) {
  const auto pair = pause_a_pair();
  run_until([&] { return evictions() == 2; });
  for (const std::string& name : pair) admin({{"command", "declare_dead"}, {"server", name}});
  const Instant declared = now;
  EXPECT_EQ(drop(), Status::ok);
  EXPECT_GT(now - declared, settings.read_lease);
}

TEST_F(Drops, OneThatNamesNoIdIsRefused) {
  const RegionCall by_name{1, RegionVerb::kDrop, "r"};
  EXPECT_EQ(ask<RegionReply>(leader().connect(Role::kOperator, now), by_name).status, Status::no_region);
  EXPECT_NE(table().region_named("r"), nullptr);
}

TEST_F(Drops, ALateDropLeavesALaterRegionOfThatName) {
  const RegionCall late{.tag = 1, .verb = RegionVerb::kDrop, .name = "r", .key = all_runs()[0].range.first};
  ASSERT_EQ(drop(), Status::ok);
  ASSERT_EQ(create("r", 100).status, Status::ok);
  EXPECT_EQ(ask<RegionReply>(leader().connect(Role::kOperator, now), late).status, Status::no_region);
  EXPECT_NE(table().region_named("r"), nullptr);
}

TEST_F(Drops, ARestoreIsAbandonedOnlyWhileItIsUnfinished) {
  const auto call = [&](const RegionCall& message) {
    return ask<RegionReply>(leader().connect(Role::kOperator, now), message);
  };
  for (const bool finishes : {false, true}) {
    const RegionReply made =
        call({.tag = 1, .verb = RegionVerb::kRestore, .name = "copy", .pages = 10, .checkpoint = 7});
    const PageKey key = page_key(made.regions.at(0).id, 0);
    if (finishes) call({.tag = 1, .verb = RegionVerb::kFinishRestore, .name = "copy", .key = key});
    EXPECT_EQ(call({.tag = 1, .verb = RegionVerb::kDrop, .name = "copy", .key = key, .only_restoring = true})
                  .status,
              finishes ? Status::conflict : Status::ok);
    EXPECT_EQ(table().region_named("copy") != nullptr, finishes);
  }
}

TEST_F(Drops, OneThatWasHeldUpForALeaseCountsOnlyIfItIsSentAgain) {
  const RegionCall call{.tag = 1, .verb = RegionVerb::kDrop, .name = "r", .key = all_runs()[0].range.first};
  const LinkId held = leader().connect(Role::kClient, now);
  const ClientId client = ask<Enrolled>(held, Enrol{"task", 7}).client;
  run_for(settings.host_lease + 1s);
  deliver(leader().directory, held, Presence{}, now);
  deliver(leader().directory, held, call, now);
  run_for(2s);
  ASSERT_NE(table().region_named("r"), nullptr);
  EXPECT_FALSE(leader().network.is_open(held));

  const LinkId fresh = leader().connect(Role::kClient, now);
  ask<Enrolled>(fresh, Enrol{"task", 7, client});
  EXPECT_EQ(ask<RegionReply>(fresh, call).status, Status::ok);
}

TEST_F(Drops, KeepAlivesThatTrickleInAheadOfOneDoNotMakeItFresh) {
  const RegionCall call{.tag = 1, .verb = RegionVerb::kDrop, .name = "r", .key = all_runs()[0].range.first};
  for (const bool is_paused : {true, false}) {
    const LinkId link = leader().connect(Role::kClient, now);
    Instant stamp = ask<Enrolled>(link, Enrol{"task", is_paused ? 7U : 8U}).stamp;
    for (int beat = 0; beat < 4; ++beat) {
      run_for(settings.host_lease / 2);
      if (!is_paused) stamp += settings.host_lease / 2;
      deliver(leader().directory, link, Presence{.stamp = stamp}, now);
    }
    deliver(leader().directory, link, call, now);
    run_for(2s);
    ASSERT_EQ(table().region_named("r") != nullptr, is_paused);
  }
}

TEST_F(Drops, AnExpiryGivesWayOnlyToCallsOnItsOwnRegion) {
  const Region kept = create("kept", 1).regions.at(0);
  const LinkId link = leader().connect(Role::kOperator, now);
  const auto expire = [&](const Region& region, uint64_t seconds) {
    const RegionCall call{.tag = 1,
                          .verb = RegionVerb::kSetExpiry,
                          .name = region.name,
                          .key = page_key(region.id, 0),
                          .expiry_s = seconds};
    deliver(leader().directory, link, call, now);
  };
  expire(*table().region_named("r"), 1);
  for (const Instant end = now + 5s; now < end; step()) expire(kept, 1);
  EXPECT_EQ(table().region_named("r"), nullptr);
  EXPECT_NE(table().region_named("kept"), nullptr);
}

}  // namespace
}  // namespace pagepool
