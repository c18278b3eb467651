// What the directory tells operators about the safety of their next step, and what it refuses them.
#include <gmock/gmock.h>

#include "tests/directory/stage.h"

namespace pagepool {
namespace {

using testing::HasSubstr;
using testing::Not;

class Safety : public Stage {
 protected:
  /// Servers named "a0", "a1", "b0" and so on are in zones "a" and "b".
  void start_with(const std::vector<std::string>& names, uint64_t pages) {
    start(0);
    for (const std::string& name : names) add(name);
    run_for(1s);
    ASSERT_EQ(create("r", pages).status, Status::ok);
    run_for(1s);
  }
  void add(const std::string& name) { add_server(name, {.capacity_pages = 8192, .zone = name.substr(0, 1)}); }

  Json drain(const std::string& name, Json fields = Json::object()) {
    fields.update({{"command", "drain"}, {"server", name}});
    return admin(fields);
  }
  void run_until_drained(const std::string& name) {
    run_until([&] { return status_of(name)["state"] == "drained"; }, 60s);
  }
  Json status_since(const Json& roll_call) {
    return admin({{"command", "status"}, {"roll_call", roll_call}});
  }
  Json begin_roll_call() { return status_since(true)["roll_call"]; }

  /// From the runs themselves, and not from the index that the status uses.
  uint64_t count_in_one_zone() {
    uint64_t pages = 0;
    for (const auto& [range, run] : all_runs()) {
      if (run.backup != kNoShard && name_of(run.primary)[0] == name_of(run.backup)[0]) pages += range.size();
    }
    return pages;
  }
};

TEST_F(Safety, ARollCallCountsOnlyWordFromAfterItBegan) {
  start_with({"a0", "b0", "c0"}, 1024);
  set_state("b0", FakeShard::State::kPaused);
  const Json roll_call = begin_roll_call();
  run_for(settings.heartbeat * 2);
  EXPECT_EQ(status()["unconfirmed_servers"], Json::array()) << "its last report is still recent";
  EXPECT_EQ(status_since(roll_call)["unconfirmed_servers"], Json::array({"b0"}));
  set_state("b0", FakeShard::State::kRunning);
  run_for(settings.heartbeat * 2);
  EXPECT_EQ(status_since(roll_call)["unconfirmed_servers"], Json::array());
}

TEST_F(Safety, ARollCallOutlivesItsLeader) {
  start_with({"a0", "b0", "c0"}, 1024);
  const Json roll_call = begin_roll_call();
  kill_leader();
  run_until([&] { return status_since(roll_call)["unconfirmed_servers"].empty(); }, 1s);
}

TEST_F(Safety, ANewLeaderVouchesForNoServerThatItHasNotHeard) {
  start_with({"a0", "b0", "c0"}, 1024);
  leader().running = false;
  kill("b0");
  run_until([&] { return find_leader() != nullptr; });
  for (Json now = status(); now["pages_short_of_copies"] == 0 && evictions() == 0; now = status())
    ASSERT_THAT(now["unconfirmed_servers"].dump(), HasSubstr("b0"));
}

TEST_F(Safety, ALeaderThatWakesFromAPauseIsNotHealthyOnItsOldWord) {
  start(0);
  EXPECT_TRUE(leader().directory.is_current(now));
  EXPECT_FALSE(leader().directory.is_current(now + 2 * settings.takeover));
}

TEST_F(Safety, AServerIsNotSafeToSwitchOffWhileAHolderCannotBeHeard) {
  start_with({"a0", "b0", "c0", "d0"}, 1024);
  drain("a0");
  run_until([&] { return server("a0").usage.copies == 0; });
  // It may be a primary that has not heard of its new backup. Its partners hear it, so it stays a member.
  shard("b0").reaches_directory = false;
  run_for(5s);
  const Json waiting = status_of("a0");
  EXPECT_EQ(waiting["state"], "draining");
  EXPECT_EQ(waiting["drain"]["safe_to_switch_off"], false);
  EXPECT_THAT(waiting["drain"]["blocked"].dump(), HasSubstr("hear"));
  shard("b0").reaches_directory = true;
  run_until_drained("a0");
}

TEST_F(Safety, APageWithNoSoundCopyFailsTheCheckUntilItIsWrittenAgain) {
  start_with({"a0", "b0", "c0"}, 1024);
  for (const char* name : {"a0", "b0"}) {
    Report report = shard(name).report;
    report.corrupt = {all_runs().front().range.first + 7};
    deliver(leader().directory, shard(name).link, report, now);
  }
  const Json told = Json::parse(leader().directory.status());
  EXPECT_EQ(told["pages_corrupt"], 1);
  EXPECT_EQ(told["corrupt_regions"], Json::array({"r"}));
  EXPECT_EQ(told["every_page_has_two_copies"], false);
  EXPECT_THAT(table().events().at("pages_corrupt").front().text, HasSubstr("page 7 of r"));
  run_for(2 * settings.heartbeat);
  EXPECT_EQ(status()["every_page_has_two_copies"], true);
}

TEST_F(Safety, DrainsThatTogetherWouldCrowdAZoneAreRefused) {
  start_with({"a0", "a1", "a2", "b0", "b1", "b2", "c0", "c1", "c2"}, 10240);
  copying = false;
  for (const char* name : {"a0", "a1", "a2"}) ASSERT_EQ(drain(name)["ok"], true) << name;
  EXPECT_THAT(drain("b0")["error"].dump(), HasSubstr("--use-reserve"));
  for (const char* name : {"a0", "a1", "a2", "b0"})
    ASSERT_EQ(drain(name, {{"use_reserve", true}})["ok"], true) << name;
  const Json refusal = drain("b1", {{"use_reserve", true}});
  EXPECT_EQ(refusal["code"], "no_space");
  EXPECT_THAT(refusal["error"].dump(), HasSubstr("both copies in zone c"));
  EXPECT_THAT(refusal["error"].dump(), HasSubstr("--allow-same-zone"));
  EXPECT_FALSE(server("b1").is_draining());
  copying = true;
  for (const char* name : {"a0", "a1", "a2", "b0"}) run_until_drained(name);
  EXPECT_EQ(count_in_one_zone(), 0);
  const Json later = drain("b1", {{"use_reserve", true}});
  EXPECT_EQ(later["code"], "no_space");
  EXPECT_THAT(later["error"].dump(), HasSubstr("--allow-same-zone"));
}

TEST_F(Safety, CopiesInOneZoneAreCountedAndPartedOnceThereIsRoom) {
  start_with({"a0", "a1", "a2", "b0", "b1", "b2"}, 10240);
  ASSERT_EQ(drain("b2", {{"use_reserve", true}})["ok"], true);
  run_until_drained("b2");
  const Json refusal = drain("b1", {{"replacement", "a0"}, {"use_reserve", true}});
  EXPECT_EQ(refusal["code"], "no_space");
  EXPECT_THAT(refusal["error"].dump(), HasSubstr("--allow-same-zone"));
  EXPECT_EQ(drain("b1", {{"allow_same_zone", true}})["ok"], true);
  kill_leader();
  run_until_drained("b1");
  EXPECT_EQ(count_in_one_zone(), 10240 - 8192);
  EXPECT_EQ(status()["pages_in_one_zone"], count_in_one_zone());
  add("c0");
  run_until([&] { return status()["pages_in_one_zone"] == 0; });
  EXPECT_EQ(count_in_one_zone(), 0);
}

TEST_F(Safety, ADrainThatLosesItsSecondZoneWaitsToBeTold) {
  start_with({"a0", "a1", "b0"}, 1024);
  add("b1");
  run_for(1s);
  drain("b0", {{"paused", true}});
  kill("b1");
  drain("b0", {{"paused", false}});
  run_for(10s);
  EXPECT_EQ(count_in_one_zone(), 0);
  EXPECT_THAT(status_of("b0")["drain"]["blocked"].dump(), HasSubstr("--allow-same-zone"));
  drain("b0", {{"allow_same_zone", true}});
  run_until_drained("b0");
  EXPECT_EQ(status()["pages_in_one_zone"], 1024);
}

TEST_F(Safety, APageIsMovedIntoItsBackupsZoneOnlyOnRequest) {
  start_with({"a0", "a1", "b0", "b1"}, 1024);
  admin({{"command", "rebalance"}, {"enabled", false}});
  std::string to = name_of(all_runs().front().value.backup);
  to[1] ^= 1;
  Json move{{"command", "move"}, {"region", "r"}, {"page", 0}, {"to", to}};
  EXPECT_THAT(admin(move)["error"].dump(), HasSubstr("--allow-same-zone"));
  move["allow_same_zone"] = true;
  run_until([&] { return admin(move)["done"] == true; });
  EXPECT_EQ(status()["pages_in_one_zone"], 1);
}

TEST_F(Safety, ADrainUsesTheReserveOnlyOnRequestAndNeverLeavesOneCopy) {
  start_with({"a0", "b0", "c0", "d0"}, 11776);
  EXPECT_EQ(status()["reserve_missing_bytes"], 0);
  EXPECT_THAT(drain("a0")["error"].dump(), HasSubstr("--use-reserve"));
  ASSERT_EQ(drain("a0", {{"use_reserve", true}})["ok"], true);
  run_until([&] {
    EXPECT_EQ(table().damaged_pages(), 0);
    return server("a0").usage.copies == 0;
  });
  EXPECT_EQ(status()["reserve_missing_bytes"], 2 * (11776 - 8192) * kPageSize);

  const Json refusal = drain("b0", {{"use_reserve", true}});
  EXPECT_EQ(refusal["code"], "no_space");
  EXPECT_THAT(refusal["error"].dump(), Not(HasSubstr("--use-reserve")));
  add("e0");
  run_until([&] { return status()["reserve_missing_bytes"] == 0; });
}

TEST_F(Safety, ADryRunForetellsWhatDeclaringAServerDeadLoses) {
  start_with({"a0", "b0", "c0", "d0"}, 1024);
  const uint64_t shared = server("a0").partners.at(server("b0").record.id);
  kill("a0");
  kill("b0");
  run_until(
      [&] { return status()["pages_unavailable"] == shared && status()["pages_short_of_copies"] == shared; });
  const auto declare = [&](const char* name, bool dry_run) {
    return admin({{"command", "declare_dead"}, {"server", name}, {"dry_run", dry_run}});
  };
  const Json pages{{"r", shared}};
  EXPECT_EQ(declare("a0", true), (Json{{"ok", true}, {"lost", Json::object()}, {"waiting", pages}}));
  declare("a0", false);
  EXPECT_EQ(declare("b0", true)["lost"], pages);
  run_for(1s);
  EXPECT_EQ(status()["pages_lost"], 0);
  declare("b0", false);
  EXPECT_EQ(status()["pages_lost"], shared);
}

TEST_F(Safety, DamagedPagesThatOnlyAnAbsentServerHasSoundAreUnavailableAndWouldBeLost) {
  start_with({"a0", "b0", "c0", "d0"}, 1024);
  copying = false;
  const ShardId absent = server("a0").members.front()->id();
  set_state("a0", FakeShard::State::kPaused);
  run_until([&] { return server("a0").members.empty(); });
  const auto lost_while_awaiting = [&](std::vector<ShardId> awaited) {
    shard("b0").withheld = {{region_of(all_runs().front().range.first), 7, std::move(awaited)}};
    run_for(1s);
    return admin({{"command", "declare_dead"}, {"server", "a0"}, {"dry_run", true}})["lost"];
  };
  EXPECT_EQ(lost_while_awaiting({}), Json::object()) << "those only lack a backup";
  EXPECT_EQ(lost_while_awaiting({absent, ShardId{999}}), (Json{{"r", 7}}));
  EXPECT_EQ(status()["pages_unavailable"], 7);
  EXPECT_EQ(status()["awaited_servers"], Json::array({"a0"}));
}

}  // namespace
}  // namespace pagepool
