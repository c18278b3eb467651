// Two machines run two servers each. Whatever one server does, the loss of a machine must lose no page.
#include <gmock/gmock.h>

#include "tests/directory/stage.h"

namespace pagepool {
namespace {

Json allow_one_zone() { return {{"command", "settings"}, {"set", {{"allow_one_zone", 1U}}}}; }

class TwoMachines : public Stage {
 protected:
  static constexpr uint64_t kServerPages = 4096;

  void SetUp() override {
    keeping = {.outlives_process = true};
    start(0);
    for (const char* name : {"a0", "a1", "b0", "b1"}) add(name);
    run_for(2s);
  }

  void add(const std::string& name) {
    add_server(name, {.capacity_pages = kServerPages, .zone = name.substr(0, 1)});
  }

  /// So that a machine has no room to stand in for one of its servers.
  void fill_into_the_reserve() {
    for (const char* name : {"a2", "b2"}) add(name);
    run_for(2s);
    ASSERT_EQ(create("r", kServerPages * 5 / 4).status, Status::ok);
    ASSERT_EQ(
        admin({{"command", "drain"}, {"servers", Json::array({"a2", "b2"})}, {"use_reserve", true}})["ok"],
        true);
    run_until([&] { return server("a2").usage.copies + server("b2").usage.copies == 0; });
    run_for(2s);
    ASSERT_EQ(status()["pages_in_one_zone"], 0);
  }

  void stall(const std::string& name) {
    set_state(name, FakeShard::State::kPaused);
    run_until([&] { return server(name).members.empty(); });
  }

  /// By the servers' names, and after every step.
  void expect_copies_apart_for(Duration span) {
    for (const Instant end = now + span; now < end; step()) {
      for (const auto& [range, run] : all_runs()) {
        const ShardId second = location_of(run).backup;
        ASSERT_TRUE(second == kNoShard || name_of(run.primary)[0] != name_of(second)[0]) << range.first;
      }
    }
  }
};

TEST_F(TwoMachines, AStallMakesWritesWaitRatherThanShareAMachine) {
  fill_into_the_reserve();
  stall("a0");
  expect_copies_apart_for(10s);
  EXPECT_EQ(status()["pages_short_of_copies"], kServerPages / 4);
  EXPECT_EQ(status()["zone_bound_servers"], Json::array({"a0"}));
  add("a3");
  expect_copies_apart_for(5s);
  EXPECT_EQ(status()["every_page_has_two_copies"], true);
}

TEST_F(TwoMachines, AServerThatComesBackEmptyGetsTheCopiesThatWaited) {
  fill_into_the_reserve();
  kill("a0");
  expect_copies_apart_for(5s);
  add("a0");
  expect_copies_apart_for(5s);
  EXPECT_EQ(status()["every_page_has_two_copies"], true);
}

TEST_F(TwoMachines, GivingTheServerUpLetsCopiesShareAMachineAndFailsTheCheck) {
  fill_into_the_reserve();
  stall("a0");
  run_for(5s);
  copying = false;
  ASSERT_EQ(admin({{"command", "declare_dead"}, {"server", "a0"}})["ok"], true);
  run_for(2s);
  EXPECT_EQ(status()["pages_in_one_zone"], kServerPages / 4);
  copying = true;
  run_until_whole();
  EXPECT_EQ(status()["pages_in_one_zone_unasked"], kServerPages / 4);
}

class OneMachineAway : public TwoMachines {
 protected:
  void SetUp() override {
    TwoMachines::SetUp();
    ASSERT_EQ(create("r", kServerPages / 2).status, Status::ok);
    for (const char* name : {"a0", "a1"}) set_state(name, FakeShard::State::kPaused);
    run_until([&] { return server("a0").members.empty() && server("a1").members.empty(); });
    expect_copies_apart_for(settings.return_wait + 10s);
  }
};

TEST_F(OneMachineAway, ItsPagesAreServedAloneAndStatusNamesItsServers) {
  for (const auto& [range, run] : all_runs()) EXPECT_EQ(run.phase(), Phase::kAlone);
  EXPECT_EQ(status()["pages_unavailable"], 0);
  EXPECT_EQ(status()["zone_bound_servers"], Json::array({"a0", "a1"}));
}

TEST_F(OneMachineAway, NoRegionIsMadeInTheOther) {
  const RegionReply refusal = create("more", 1);
  EXPECT_EQ(refusal.status, Status::unavailable);
  EXPECT_THAT(refusal.message, testing::HasSubstr("Bring back a0"));
}

TEST_F(OneMachineAway, ItsReturnHealsThePool) {
  for (const char* name : {"a0", "a1"}) set_state(name, FakeShard::State::kRunning);
  expect_copies_apart_for(10s);
  EXPECT_EQ(status()["every_page_has_two_copies"], true);
}

TEST_F(OneMachineAway, ThePoolGoesOnOnceEachServerIsDeclaredDead) {
  ASSERT_EQ(admin({{"command", "declare_dead"}, {"server", "a0"}})["ok"], true);
  run_for(5s);
  EXPECT_EQ(status()["zone_bound_servers"], Json::array({"a1"}));
  EXPECT_EQ(create("more", 1).status, Status::unavailable);
  ASSERT_EQ(admin({{"command", "declare_dead"}, {"server", "a1"}})["ok"], true);
  run_until_whole();
  EXPECT_EQ(status()["pages_in_one_zone_unasked"], 0);
  EXPECT_EQ(create("more", 1).status, Status::ok);
}

TEST_F(OneMachineAway, ThePoolGoesOnOnceOneZoneIsAllowed) {
  ASSERT_EQ(admin(allow_one_zone())["ok"], true);
  run_until_whole();
  EXPECT_EQ(create("more", 1).status, Status::ok);
  for (const char* name : {"a0", "a1"}) set_state(name, FakeShard::State::kRunning);
  run_until([&] { return status()["pages_in_one_zone"] == 0; }, 60s);
}

TEST_F(TwoMachines, AServerThatComesBackEmptyAndSmallerIsNoConsent) {
  fill_into_the_reserve();
  kill("a0");
  add_server("a0", {.capacity_pages = kServerPages / 8, .zone = "a"});
  expect_copies_apart_for(10s);
  EXPECT_EQ(status()["pages_short_of_copies"], kServerPages / 8);
  EXPECT_EQ(status()["zone_bound_servers"], Json::array({"a0"}));
  ASSERT_EQ(admin(allow_one_zone())["ok"], true);
  run_until_whole();
}

TEST_F(TwoMachines, ARestartThatWouldShareAMachineNeedsConsent) {
  fill_into_the_reserve();
  Json order{{"command", "restart"}, {"servers", Json::array({"a0"})}};
  EXPECT_THAT(admin(order).dump(), testing::HasSubstr("--allow-same-zone"));
  expect_copies_apart_for(2s);
  order["allow_same_zone"] = true;
  ASSERT_EQ(admin(order)["ok"], true);
  run_until([&] { return server("a0").members.empty(); });
  run_until_whole();
}

TEST_F(TwoMachines, ANewLeaderKnowsOfTheConsentToARestart) {
  fill_into_the_reserve();
  copying = false;
  ASSERT_EQ(
      admin({{"command", "restart"}, {"servers", Json::array({"a0"})}, {"allow_same_zone", true}})["ok"],
      true);
  kill_leader();
  ASSERT_FALSE(server("a0").members.empty());
  copying = true;
  run_until([&] { return server("a0").members.empty(); });
  run_until_whole();
}

TEST_F(TwoMachines, TheReserveLetsAMachineStandInForItsOwnServer) {
  const RegionReply refusal = create("r", kServerPages + 1);
  EXPECT_EQ(refusal.status, Status::no_space);
  EXPECT_THAT(refusal.message, testing::HasSubstr("two zones"));
  ASSERT_EQ(create("r", kServerPages).status, Status::ok);
  stall("a0");
  expect_copies_apart_for(5s);
  EXPECT_EQ(status()["pages_short_of_copies"], 0);
}

using ThreeZones = Stage;

TEST_F(ThreeZones, AFailedZonesCopiesWaitForAThirdThatIsSlowToAnswer) {
  start(0);
  for (const std::string name : {"a0", "b0", "b1"}) add_server(name, {.zone = name.substr(0, 1)});
  run_for(2s);
  ASSERT_EQ(create("r", 4096).status, Status::ok);
  add_server("c0", {.zone = "c"});
  set_state("a0", FakeShard::State::kPaused);
  run_until([&] { return table().server_named("c0") != nullptr && server("c0").is_complete(); });
  set_state("c0", FakeShard::State::kPaused);
  run_until([&] { return server("a0").members.empty(); });
  run_for(20ms);
  ASSERT_TRUE(server("c0").is_complete());
  set_state("c0", FakeShard::State::kRunning);
  run_until_whole();
  EXPECT_EQ(status()["pages_in_one_zone"], 0);
}

TEST_F(ThreeZones, TheReserveStandsInForAZonesOnlyServer) {
  start(4, {.capacity_pages = 4096, .zone = "a"});
  for (const std::string name : {"b0", "c0"}) add_server(name, {.capacity_pages = 4096, .zone = name});
  run_for(3s);
  EXPECT_EQ(create("r", 4097).status, Status::no_space);
  ASSERT_EQ(create("r", 4096).status, Status::ok);
  kill("b0");
  run_until([&] { return server("b0").members.empty(); });
  run_until_whole();
  EXPECT_EQ(status()["pages_in_one_zone"], 0);
}

using SecondZone = Stage;

TEST_F(SecondZone, ASmallOneKeepsItsReserveThroughADrainAndARepair) {
  start(8, {.capacity_pages = 8192, .zone = "a"});
  ASSERT_EQ(create("r", 16'384).status, Status::ok);
  for (const char* name : {"b0", "b1"}) add_server(name, {.capacity_pages = 8192, .zone = "b"});
  run_for(40s);
  ASSERT_EQ(admin({{"command", "drain"}, {"server", "s0"}, {"use_reserve", true}})["ok"], true);
  run_until([&] { return server("s0").usage.copies == 0; });
  EXPECT_EQ(server("b0").usage.copies + server("b1").usage.copies, 8192);
  kill("s1");
  run_until([&] { return server("s1").members.empty(); });
  run_until_whole();
  EXPECT_EQ(server("b0").usage.copies + server("b1").usage.copies, 8192);
}

TEST_F(SecondZone, ASmallOneStopsRegionsUntilOneZoneIsAllowedAndItsServersCrashNoWrite) {
  start(8, {.capacity_pages = 8192, .zone = "a"});
  ASSERT_EQ(create("r", 12'288).status, Status::ok);
  for (const char* name : {"b0", "b1"}) add_server(name, {.capacity_pages = 8192, .zone = "b"});
  run_for(40s);
  EXPECT_EQ(status()["pages_in_one_zone_unasked"], 12'288 - 8192);
  const RegionReply refusal = create("more", 4096);
  EXPECT_EQ(refusal.status, Status::no_space);
  EXPECT_THAT(refusal.message, testing::HasSubstr("allow_one_zone"));
  Json setting = allow_one_zone();
  ASSERT_EQ(admin(setting)["ok"], true);
  EXPECT_EQ(create("more", 4096).status, Status::ok);
  setting["set"]["allow_one_zone"] = 0U;
  ASSERT_EQ(admin(setting)["ok"], true);
  EXPECT_EQ(server("b0").usage.copies + server("b1").usage.copies, 8192);
  kill("b0");
  run_until([&] { return server("b0").members.empty(); });
  run_until_whole();

  for (const char* name : {"b2", "b3"}) add_server(name, {.capacity_pages = 8192, .zone = "b"});
  run_until([&] { return status()["pages_in_one_zone"] == 0; }, 60s);
}

TEST_F(SecondZone, ASmallOneLetsNoRegionExposeAPoolWhoseCopiesAreApart) {
  start(8, {.capacity_pages = 8192, .zone = "a"});
  for (const char* name : {"b0", "b1"}) add_server(name, {.capacity_pages = 8192, .zone = "b"});
  run_for(3s);
  ASSERT_EQ(create("r", 4096).status, Status::ok);
  EXPECT_EQ(create("more", 8192).status, Status::no_space);
}

TEST_F(SecondZone, PartingCopiesDoesNotFillAnOvercommittedServer) {
  start(4, {.capacity_pages = 8192, .zone = "a", .overcommit = true});
  ASSERT_EQ(create("r", 10'000).status, Status::ok);
  add_server("b0", {.capacity_pages = 8192, .zone = "b", .overcommit = true});
  run_for(40s);
  EXPECT_LE(shard("b0").report.pages_held, 8192);
  EXPECT_GT(shard("b0").report.pages_held, 0.85 * 8192);
}

TEST_F(SecondZone, StatusTellsOfWrittenPagesInTheReserveAndOfTheWaitAfterACrash) {
  start(2, {.capacity_pages = 8192, .zone = "a", .overcommit = true});
  for (const char* name : {"b0", "b1"})
    add_server(name, {.capacity_pages = 8192, .zone = "b", .overcommit = true});
  run_for(3s);
  written = {};
  ASSERT_EQ(create("r", 10'000).status, Status::ok);
  run_for(1s);
  EXPECT_EQ(status()["reserve_missing_bytes"], 0);
  written = kEverything;
  run_for(2s);
  EXPECT_EQ(status()["reserve_missing_bytes"], (10'000 - 8192) * kPageSize);
  shard("b1").full = true;
  kill("b0");
  run_for(3s);
  EXPECT_EQ(status()["zone_bound_servers"], Json::array({"b0"}));
}

}  // namespace
}  // namespace pagepool
