#include <gmock/gmock.h>

#include "tests/directory/mixed_stage.h"

namespace pagepool {
namespace {

using testing::HasSubstr;

constexpr uint32_t kLevel = kLevels.newest;
constexpr Levels kOld{kLevel, kLevel};
constexpr Levels kNew{kLevel, kLevel + 1};

/// A pool that was made by old programs, and whose leader is a new one.
class FormatLevels : public MixedStage {
 protected:
  void SetUp() override {
    start(0);
    for (FakeProcess& process : processes) process.running = false;
    add_directory_with(kNew);
    run_until([&] { return find_leader() != nullptr; });
    for (const char* name : {"s0", "s1", "s2"}) add_server_with(name, kNew);
  }

  void add_server_with(const std::string& name, Levels levels) {
    handshakes.caller = levels;
    add_server(name);
    run_for(1s);
  }

  template <typename Answer>
  Answer enrol(Levels levels) {
    handshakes.caller = levels;
    return ask<Answer>(leader().connect(Role::kClient, now), Enrol{.name = "job", .nonce = 1});
  }

  Json raise(uint32_t level = kLevel + 1) { return admin({{"command", "upgrade"}, {"level", level}}); }
};

TEST_F(FormatLevels, RiseOnlyWhenAskedAndNeverFall) {
  EXPECT_EQ(status()["format"],
            (Json{{"level", kLevel}, {"newest", kLevel + 1}, {"too_old", Json::array()}}));
  EXPECT_THAT(raise(kLevel + 2)["error"], HasSubstr("the leading directory has only"));
  EXPECT_EQ(Json::parse(leader().directory.status())["format"], status()["format"]) << "as HTTP serves it";
  EXPECT_EQ(raise()["format"]["level"], kLevel + 1);
  EXPECT_EQ(raise(kLevel)["format"]["level"], kLevel + 1);
}

TEST_F(FormatLevels, AreToldToShardsAndClients) {
  handshakes.caller = kNew;
  const LinkId link = leader().connect(Role::kClient, now);
  EXPECT_EQ(ask<Members>(link, Enrol{.name = "job", .nonce = 1}).format_level, kLevel);
  EXPECT_EQ(shard("s0").format_level, kLevel);
  raise();
  run_for(100ms);
  EXPECT_EQ(leader().network.take<Members>(link).at(0).message.format_level, kLevel + 1);
  EXPECT_EQ(shard("s0").format_level, kLevel + 1);
}

TEST_F(FormatLevels, WaitForAnOldServerAndAnOldClient) {
  add_server_with("old", kOld);
  const ClientId client = enrol<Enrolled>(kOld).client;
  run_for(1s);
  EXPECT_THAT(raise()["error"], HasSubstr("server old, host 1 (job)"));
  kill("old");
  add_server_with("old", kNew);
  run_for(2s);
  EXPECT_EQ(status()["format"]["too_old"], Json::array({"host 1 (job)"}));
  admin({{"command", "fence"}, {"host", raw(client)}});
  EXPECT_EQ(raise()["ok"], true);
}

TEST_F(FormatLevels, ShutOutAnOldClientThatHasTimedOutOnlyOnRequest) {
  std::ignore = enrol<Enrolled>(kOld);
  run_until([&] { return !table().timed_out().empty(); }, 2 * settings.host_retirement);
  EXPECT_THAT(raise().dump(), HasSubstr("could never come back. The newest are job."));
  EXPECT_EQ(admin({{"command", "upgrade"}, {"level", kLevel + 1}, {"abandon_timed_out", true}})["ok"], true);
}

TEST_F(FormatLevels, WaitForAnOldServerThatIsDownWhileItsCopiesMayBeNeeded) {
  add_server_with("old", kOld);
  run_for(1s);
  create("r", 4096);
  copying = false;
  set_state("old", FakeShard::State::kPaused);
  run_until([&] { return server("old").members.empty(); });
  EXPECT_THAT(raise()["error"], HasSubstr("server old"));
  copying = true;
  run_until([&] { return raise()["ok"] == true; });
}

TEST_F(FormatLevels, OnceRaisedTurnAwayOldServersAndClients) {
  raise();
  add_server_with("old", kOld);
  run_for(1s);
  EXPECT_THAT(shard("old").refusal, HasSubstr("upgrade the program"));
  EXPECT_THAT(enrol<Refused>(kOld).reason,
              HasSubstr(fmt::format("the pool is at format level {}", kLevel + 1)));
  EXPECT_EQ(table().server_named("old"), nullptr);
  EXPECT_TRUE(table().clients().empty());
}

TEST_F(FormatLevels, TurnAwayAProgramThatHasDroppedThePoolsLevel) {
  EXPECT_THAT(enrol<Refused>({kLevel + 1, kLevel + 1}).reason, HasSubstr("run 'pagepool upgrade'"));
}

TEST_F(FormatLevels, OnceRaisedHaltAnOldDirectory) {
  raise();
  processes[1].running = true;
  run_for(1s);
  EXPECT_THAT(processes[1].directory.halted().value_or(""), HasSubstr("upgrade the program"));
}

TEST_F(FormatLevels, LetAnOldDirectoryLeadAgainUntilTheyRise) {
  kill_leader();
  EXPECT_EQ(status()["format"]["newest"], kLevel);
  EXPECT_EQ(create("r", 64).status, Status::ok);
}

}  // namespace
}  // namespace pagepool
