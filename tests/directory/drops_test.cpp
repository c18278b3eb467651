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

class ExpiredTables : public Drops {
 protected:
  Status make(const std::string& job, bool unless_expired = true) {
    return call_as(job, {.tag = 1, .name = "t", .pages = 1, .unless_expired = unless_expired});
  }

  Status call_as(const std::string& job, const RegionCall& call) {
    const LinkId link = leader().connect(Role::kClient, now);
    std::ignore = ask<Enrolled>(link, Enrol{.name = "task", .nonce = ++nonces_, .job = job});
    return ask<RegionReply>(link, call).status;
  }

  void expire() {
    RegionCall call = drop_of("t");
    call.verb = RegionVerb::kSetExpiry;
    call.expiry_s = 1;
    ASSERT_EQ(ask<RegionReply>(leader().connect(Role::kOperator, now), call).status, Status::ok);
    run_for(5s);
    ASSERT_EQ(table().region_named("t"), nullptr);
  }

 private:
  uint64_t nonces_ = 0;
};

TEST_F(ExpiredTables, NoJobMakesOneAgain) {
  ASSERT_EQ(make("17/count"), Status::ok);
  ASSERT_EQ(make("18"), Status::exists);
  expire();
  add_directory();
  kill_leader();
  for (const char* job : {"17/count", "17/again", "17", "18", "19", ""})
    EXPECT_EQ(make(job), Status::no_region) << job;
  Table copy;
  table().describe([&](const Change& change) { copy.restore(change); });
  EXPECT_NE(copy.expired_region("t"), nullptr);
}

TEST_F(ExpiredTables, ADropBarsEachJobThatHasUsedItButTheDroppers) {
  ASSERT_EQ(make("17/count"), Status::ok);
  for (const char* job : {"18", "19", ""}) ASSERT_EQ(make(job), Status::exists);
  add_directory();
  kill_leader();
  ASSERT_EQ(call_as("19/end", drop_of("t")), Status::ok);
  for (const char* job : {"17/count", "17", "18"}) EXPECT_EQ(make(job), Status::no_region) << job;
  ASSERT_EQ(make("19"), Status::ok);
  for (const char* newcomer : {"20", ""}) {
    ASSERT_EQ(make("19"), Status::exists);
    ASSERT_EQ(ask<RegionReply>(leader().connect(Role::kOperator, now), drop_of("t")).status, Status::ok);
    EXPECT_EQ(make("19"), Status::no_region);
    EXPECT_EQ(make(newcomer), Status::ok);
  }
}

TEST(ExpiredRegions, DropsDoNotCrowdThemOut) {
  Table table;
  table.restore(ExpiredRegion{"expired"});
  for (int drop = 0; drop <= 4096; ++drop) table.restore(ExpiredRegion{std::to_string(drop), {"17"}});
  EXPECT_NE(table.expired_region("expired"), nullptr);
  EXPECT_EQ(table.expired_region("0"), nullptr);
  EXPECT_NE(table.expired_region("1"), nullptr);
}

TEST_F(ExpiredTables, OneWithNoJobIsMadeAgainOnlyOnPurposeAndADropBarsNothing) {
  ASSERT_EQ(make(""), Status::ok);
  expire();
  for (const char* job : {"17", ""}) EXPECT_EQ(make(job), Status::no_region) << job;
  ASSERT_EQ(make("", false), Status::ok);
  ASSERT_EQ(ask<RegionReply>(leader().connect(Role::kOperator, now), drop_of("t")).status, Status::ok);
  EXPECT_EQ(make(""), Status::ok);
}

TEST_F(ExpiredTables, OnlyARestoreThatEndsLiftsTheBar) {
  ASSERT_EQ(make(""), Status::ok);
  expire();
  const auto call = [&](const RegionCall& request) {
    return ask<RegionReply>(leader().connect(Role::kOperator, now), request).status;
  };
  for (const bool ends : {false, true}) {
    ASSERT_EQ(
        call({.tag = 1, .verb = RegionVerb::kRestore, .name = "t", .pages = 1, .checkpoint = ends ? 8U : 7U}),
        Status::ok);
    const auto key = page_key(table().region_named("t")->id, 0);
    if (ends) {
      ASSERT_EQ(call({.tag = 1, .verb = RegionVerb::kFinishRestore, .name = "t", .key = key}), Status::ok);
    }
    ASSERT_EQ(call(drop_of("t")), Status::ok);
    EXPECT_EQ(make(""), ends ? Status::ok : Status::no_region);
  }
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
