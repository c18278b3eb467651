// What the directory does with a server that may have the last copies of pages.
#include "tests/directory/mixed_stage.h"

namespace pagepool {
namespace {

class LastCopies : public MixedStage {
 protected:
  void SetUp() override {
    start(2, {.shards = 1});
    create("r", 4096);
    run_for(1s);
    copying = false;
  }

  void revive(const Join& left, const std::string& hostname = "") {
    add_server(left.profile.server, {.shards = 1, .hostname = hostname});
    Join& join = shards.back().join;
    join.retained_copies = {left.shard};
    join.inherits = true;
  }
};

TEST_F(LastCopies, AreTakenAtAnotherAddressAfterAStartWithoutThem) {
  const Join left = shard("s0").join;
  for (const char* name : {"s0", "s1"}) kill(name);
  add_server("s0", {.shards = 1});
  run_for(5s);
  kill("s0");
  revive(left, "elsewhere");
  run_for(1s);
  EXPECT_NE(table().member(table().shard(left.shard).record.member.successor), nullptr);
}

TEST_F(LastCopies, ADeathCountsOnlyOnPartnersThatHaveAnswered) {
  const Json unasked{
      {"command", "declare_dead"}, {"server", "s0"}, {"lost", Json::object()}, {"waiting", Json::object()}};
  set_state("s0", FakeShard::State::kPaused);
  run_for(settings.grace() + 2 * settings.heartbeat);
  set_state("s1", FakeShard::State::kPaused);
  Json after_roll_call = unasked;
  after_roll_call["roll_call"] = admin({{"command", "status"}, {"roll_call", true}})["roll_call"];
  EXPECT_TRUE(admin(after_roll_call).value("error", "").starts_with("giving up on s0 now costs more"));
  run_for(settings.grace() + 2 * settings.heartbeat);
  ASSERT_TRUE(server("s1").is_complete());
  EXPECT_TRUE(admin(unasked).value("error", "").starts_with("giving up on s0 now costs more"));
}

TEST_F(LastCopies, ThatMayBeAnOldImageAreMergedOnlyWithTheirPartners) {
  const std::array left{shard("s0").join, shard("s1").join};
  for (const char* name : {"s0", "s1"}) set_state(name, FakeShard::State::kPaused);
  kill_leader();
  for (const char* name : {"s0", "s1"}) kill(name);
  revive(left[0]);
  run_for(20s);
  ASSERT_TRUE(server("s0").is_complete());
  for (const auto& [range, run] : all_runs()) EXPECT_TRUE(run.awaits_sources());
  revive(left[1]);
  run_for(5s);
  for (const auto& [range, run] : all_runs()) {
    for (const Join& one : left) EXPECT_EQ(std::ranges::count(run.sources, one.shard), 1);
  }
}

}  // namespace
}  // namespace pagepool
