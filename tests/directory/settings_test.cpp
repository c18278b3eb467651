#include <gmock/gmock.h>

#include "directory/serving/pool_settings.h"
#include "protocol/cache_messages.h"
#include "protocol/setting_entries.h"
#include "tests/directory/mixed_stage.h"

namespace pagepool {
namespace {

using testing::HasSubstr;

class PoolWideSettings : public MixedStage {
 protected:
  Json set(const Json& values) { return admin({{"command", "settings"}, {"set", values}}); }
  Json set(const char* name, Duration value) { return set({{name, static_cast<uint64_t>(value.count())}}); }
  Duration get(const char* name) { return Duration(set(Json::object()).at("settings").at(name)); }
  std::string events() { return admin({{"command", "events"}}).dump(); }

  /// Why a new server with that file is refused. Empty if it joins.
  std::string refusal_of(const Settings& file) {
    const std::string name = "odd" + std::to_string(shards.size());
    add_server(name);
    shard(name).join.terms.settings = pool_values(file);
    run_for(1s);
    return shard(name).refusal;
  }

  RegionReply call(RegionVerb verb) {
    const RegionCall message{.tag = 1, .verb = verb, .name = "r", .key = all_runs().front().range.first};
    return ask<RegionReply>(leader().connect(Role::kOperator, now), message);
  }
  Duration time_drop() {
    deliver(leader().directory, leader().connect(Role::kOperator, now), drop_of("r"), now);
    return run_until([&] { return table().region_named("r") == nullptr; });
  }

  void seal_a_region() {
    start(4);
    create("r", 100);
    ASSERT_EQ(call(RegionVerb::kSeal).status, Status::ok);
  }
  LinkId enrol() {
    const LinkId link = leader().connect(Role::kClient, now);
    ask<Enrolled>(link, Enrol{"reader", 7});
    return link;
  }
  Duration permit(LinkId link) { return ask<Permit>(link, AskPermit{{table().region_named("r")->id}}).term; }
};

TEST_F(PoolWideSettings, ShowThatBareMetalWasSetThoughAnOldLeaderHasLeftItOut) {
  const auto is_restored = [&] {
    SettingsRecord record = table().settings();
    EXPECT_FALSE(directory::has_forgotten_bare_metal(record));
    std::erase_if(record.values, [](const SettingValue& each) { return each.name == "bare_metal"; });
    return directory::has_forgotten_bare_metal(record);
  };
  settings.bare_metal = false;
  start(2);
  EXPECT_FALSE(is_restored());
  for (const uint64_t value : {1, 0, 1, 0}) {
    ASSERT_EQ(set({{"bare_metal", value}}).at("ok"), true);
    run_for(1s);
    EXPECT_EQ(is_restored(), value == 1);
  }
}

TEST_F(PoolWideSettings, OutlastTheirLeaderWhateverTheNextOnesFileSays) {
  start(2);
  EXPECT_EQ(set("host_lease", 8s).at("ok"), true);
  for (FakeProcess& process : processes) process.running = false;
  settings.host_lease = 2s;
  settings.read_lease = 1ms;
  add_directory();
  run_until([&] { return find_leader() != nullptr; });
  EXPECT_EQ(get("host_lease"), 8s);
  EXPECT_EQ(get("read_lease"), 25ms);
  EXPECT_THAT(events(), HasSubstr("host_lease goes from 5s to 8s"));
  EXPECT_THAT(events(), HasSubstr("d2 leads; its file has host_lease 2s where the pool's is 8s"));
}

TEST_F(PoolWideSettings, ReachClientsAsTheyEnrolAndAsTheyChange) {
  start(2);
  set("read_lease", 0s);
  const LinkId link = enrol();
  Settings heard;
  adopt(heard, leader().network.take_one<Members>(link).settings);
  EXPECT_EQ(heard.read_lease, 0s);
  set({{"clock_drift_percent", 30}});
  adopt(heard, leader().network.take_one<Members>(link).settings);
  EXPECT_EQ(heard.clock_drift_percent, 30);
}

TEST_F(PoolWideSettings, AreKnownToAllOnlyOnceEveryServerHasHeard) {
  start(3);
  shard("s0").reaches_directory = false;
  set("pin_time", 1s);
  run_for(100ms);
  EXPECT_EQ(set(Json::object()).at("known_to_all"), false);
  shard("s0").reaches_directory = true;
  run_until([&] { return set(Json::object()).at("known_to_all") == true; }, 2s);
}

TEST_F(PoolWideSettings, ABadChangeIsRefusedWhole) {
  start(2);
  EXPECT_THAT(set({{"pin_time", 1}, {"silense", 1}})["error"], HasSubstr("no setting silense"));
  EXPECT_THAT(set({{"pin_time", 1}, {"takeover", 1'000'000}})["error"], HasSubstr("not pool-wide"));
  EXPECT_THAT(set({{"clock_drift_percent", 41}})["error"], HasSubstr("from 0 to 40"));
  EXPECT_THAT(set({{"pin_time", "1s"}})["error"], HasSubstr("whole numbers"));
  EXPECT_THAT(set("host_lease", 1h)["error"], HasSubstr("host_retirement must be"));
  EXPECT_THAT(set("host_lease", 5ms)["error"], HasSubstr("shorter than the grace of 550ms"));
  EXPECT_EQ(get("pin_time"), settings.pin_time);
  EXPECT_THAT(events(), testing::Not(HasSubstr("settings_changed")));
}

TEST_F(PoolWideSettings, ANewHeartbeatMustSuitTheOldSilence) {
  start(2);
  const Json both{{"heartbeat", 500'000'000}, {"silence", 2'000'000'000}};
  EXPECT_THAT(set(both)["error"], HasSubstr("a heartbeat of 500ms would meet a silence of 200ms"));
  EXPECT_EQ(set("silence", 2s).at("ok"), true);
  EXPECT_EQ(set(both).at("ok"), true);
  EXPECT_THAT(set({{"heartbeat", 50'000'000}, {"silence", 200'000'000}})["error"], HasSubstr("would meet"));
}

TEST_F(PoolWideSettings, ANewLeaderWaitsOutPermitsFromBeforeTheLeaseWasShortened) {
  seal_a_region();
  ASSERT_EQ(permit(enrol()), 5s);
  const Instant permitted = now;
  set("host_lease", 1s);
  kill_leader();
  time_drop();
  EXPECT_GE(now - permitted, 5s);
}

TEST_F(PoolWideSettings, AShorterPermitDoesNotEndALongerOne) {
  seal_a_region();
  const LinkId link = enrol();
  ASSERT_EQ(permit(link), 5s);
  const Instant permitted = now;
  set("host_lease", 1s);
  ASSERT_EQ(permit(link), 1s);
  time_drop();
  EXPECT_GE(now - permitted, 5s - 2 * kStep);
}

TEST_F(PoolWideSettings, TheLongerLeaseIsForgottenOnceItHasRunOut) {
  seal_a_region();
  set("host_lease", 1s);
  run_for(6s);
  kill_leader();
  EXPECT_LT(time_drop(), 2s);
}

TEST_F(PoolWideSettings, ADropWaitsOutTheReadLeasesOfServersThatNeverHeardOfShorterOnes) {
  settings.read_lease = 2s;
  start(4);
  create("r", 100);
  const Placement run = all_runs().front().value;
  const std::array pair{name_of(run.primary), name_of(run.backup)};
  for (const std::string& name : pair) set_state(name, FakeShard::State::kPaused);
  set("read_lease", 1ms);
  run_for(20s);
  ASSERT_EQ(evictions(), 2);
  for (const std::string& name : pair) admin({{"command", "declare_dead"}, {"server", name}});
  EXPECT_GT(time_drop(), 2s);
}

TEST_F(PoolWideSettings, AServerIsRefusedIfItsFileAsksForAnotherLeaseOrDrift) {
  settings.read_lease = 10ms;
  start(2);
  set("read_lease", 40ms);
  run_for(10s);
  EXPECT_THAT(refusal_of({.read_lease = 0s}),
              HasSubstr("its file has read_lease 0s where the pool's is 40ms"));
  EXPECT_THAT(refusal_of({.host_lease = 9s}), HasSubstr("host_lease 9s where the pool's is 5s"));
  EXPECT_THAT(refusal_of({.clock_drift_percent = 30}), HasSubstr("percent 30 where the pool's is 10"));
  EXPECT_EQ(refusal_of({}), "") << "it names none";
  EXPECT_EQ(refusal_of({.read_lease = 40ms}), "");
  EXPECT_EQ(refusal_of(settings), "") << "it is only out of date";
  EXPECT_EQ(refusal_of({.silence = 1s}), "");
  EXPECT_THAT(events(), HasSubstr("is joining; its file has silence 1s where the pool's is 200ms"));
}

}  // namespace
}  // namespace pagepool
