// Servers in containers have hostnames of their own, and fail with their machine all the same.
#include <gmock/gmock.h>

#include "protocol/setting_entries.h"
#include "tests/directory/mixed_stage.h"

namespace pagepool {
namespace {

class Containers : public Stage {
 protected:
  void SetUp() override { start(0); }

  /// With no `zone` it names its hostname, as a server does.
  void add(const std::string& name, uint64_t boot, const std::string& zone = "") {
    add_server(name, {.zone = zone.empty() ? name : zone});
    shard(name).join.boot = boot;
    shard(name).join.zone_is_default = zone.empty();
    run_for(1s);
  }
};

class VirtualMachines : public MixedStage {
 protected:
  /// Why it is refused. Empty if it joins.
  std::string refusal_of(const std::string& name, bool has_zone, bool is_virtual = true) {
    add_server(name, {.zone = name});
    shard(name).join.zone_is_default = !has_zone;
    shard(name).join.machine.may_be_virtual = is_virtual;
    run_for(1s);
    return shard(name).refusal;
  }
};

TEST_F(VirtualMachines, JoinANewPoolOnlyWithAZoneUnderEveryLeader) {
  start(0);
  EXPECT_THAT(refusal_of("first", false), testing::HasSubstr("Give it --zone"));
  EXPECT_EQ(table().server_named("first"), nullptr);
  EXPECT_EQ(refusal_of("told", true), "");
  EXPECT_EQ(refusal_of("metal", false, false), "");
  kill_leader();
  run_for(5s);
  EXPECT_THAT(refusal_of("late", false), testing::HasSubstr("Give it --zone"));
}

TEST_F(VirtualMachines, WithoutZonesAreNamedByEveryLeaderOnceZonesAreRequired) {
  settings.require_zones = false;
  start(3);
  ASSERT_EQ(refusal_of("early", false), "");
  ASSERT_EQ(refusal_of("told", true), "");
  EXPECT_EQ(status()["servers_without_zones"], Json::array());
  ASSERT_EQ(admin({{"command", "settings"}, {"set", {{"require_zones", 1}}}}).at("ok"), true);
  EXPECT_EQ(status()["servers_without_zones"], Json({"early"}));
  kill_leader();
  run_for(5s);
  EXPECT_EQ(status()["servers_without_zones"], Json({"early"}));
}

TEST_F(VirtualMachines, ThatHaveBeenMembersOutlastAnEvictionOnceZonesAreRequired) {
  settings.require_zones = false;
  start(3);
  ASSERT_EQ(refusal_of("early", false), "");
  ASSERT_EQ(admin({{"command", "settings"}, {"set", {{"require_zones", 1}}}}).at("ok"), true);
  set_state("early", FakeShard::State::kPaused);
  run_until([&] { return server("early").members.empty(); });
  set_state("early", FakeShard::State::kRunning);
  run_until([&] { return !server("early").members.empty(); });
  EXPECT_THAT(refusal_of("late", false), testing::HasSubstr("Give it --zone"));
}

TEST_F(VirtualMachines, NeedNoZoneInAPoolThatIsOlderThanTheSettingWhateverTheFileSays) {
  std::vector<SettingValue> stored = pool_values(settings);
  ASSERT_EQ(std::erase(stored, SettingValue{"require_zones", 1}), 1);
  adopt(settings, stored);
  add_directory_with(kLevels);
  run_until([&] { return find_leader() != nullptr; });
  EXPECT_EQ(refusal_of("old", false), "");
}

TEST_F(Containers, OfOneMachineNeverHoldBothCopiesOfAPage) {
  for (const char* name : {"a0", "a1"}) add(name, 1);
  add("b0", 2);
  kill_leader();
  add("b1", 2);
  kill("a0");
  add("a0", 1);
  run_for(5s);
  ASSERT_EQ(create("r", 1U << 16U).status, Status::ok);
  for (const auto& [range, run] : all_runs()) EXPECT_NE(name_of(run.primary)[0], name_of(run.backup)[0]);
  EXPECT_EQ(server("a1").zone(), "a0");
  EXPECT_EQ(server("b1").zone(), "b0");
}

TEST_F(Containers, KeepAChosenZoneAndOtherwiseTakeOneWhicheverCameFirst) {
  add("early", 1);
  add("told", 1, "rack1");
  add("apart", 1, "rack2");
  add("late", 1);
  EXPECT_EQ(server("early").zone(), "rack1");
  EXPECT_EQ(server("late").zone(), "rack1");
  EXPECT_EQ(server("apart").zone(), "rack2");
}

TEST_F(Containers, ThatMoveTakeTheZoneOfTheirNewMachine) {
  for (const char* name : {"a0", "a1"}) add(name, 1);
  for (const char* name : {"b0", "b1"}) add(name, 2);
  kill("a0");
  add("a0", 2);
  run_for(5s);
  EXPECT_EQ(server("a0").zone(), server("b1").zone());
  EXPECT_NE(server("a1").zone(), server("b1").zone());
}

TEST_F(Containers, OfTwoMachinesWithOneHostnameGetTwoZonesUnderEveryLeader) {
  for (const auto& [name, boot] : {std::pair("a0", 1), {"b0", 2}, {"a1", 1}, {"b1", 2}}) {
    add_server(name, {.zone = "localhost"});
    shard(name).join.boot = boot;
    shard(name).join.zone_is_default = true;
    run_for(1s);
  }
  for (int leaders = 0; leaders < 2; ++leaders) {
    EXPECT_EQ(server("a0").zone(), server("a1").zone());
    EXPECT_EQ(server("b0").zone(), server("b1").zone());
    EXPECT_NE(server("a0").zone(), server("b0").zone());
    add_directory();
    kill_leader();
    run_for(2s);
  }
}

TEST_F(Containers, ThatDoNotKnowTheirMachineKeepTheirZones) {
  for (const char* name : {"a", "b"}) add(name, 0);
  EXPECT_EQ(server("b").zone(), "b");
}

}  // namespace
}  // namespace pagepool
