// No turn of the leader takes time by the size of the table.
#include "protocol/view_part.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class LargeTable : public Stage {
 protected:
  static constexpr size_t kRunsInPart = 4096;
  static constexpr uint64_t kPagesInRun = 1U << 18U;

  Range create_runs(const std::string& name, uint64_t runs) {
    return keys_of(create(name, runs * kPagesInRun).regions.at(0));
  }
  bool has_view(const FakeShard& one) { return one.process == &leader() && one.next_report != kNever; }
  void await_views() {
    run_until(
        [&] { return std::ranges::all_of(shards, [&](const FakeShard& one) { return has_view(one); }); });
  }
  /// Has `one` join a new leader over a link that takes its first part and no more.
  LinkId join_slowly(FakeShard& one) {
    one.reaches_directory = false;
    kill_leader();
    one.process = &leader();
    one.link = leader().connect(Role::kServer, now);
    one.next_report = kNever;
    leader().network.link(one.link).backlog = 1U << 20U;
    deliver(leader().directory, one.link, one.join, now);
    one.reaches_directory = true;
    run_until([&] { return !one.runs_in_parts.empty(); });
    return one.link;
  }
};

TEST_F(LargeTable, ANewLeaderSendsAShardItsRunsInParts) {
  start(2, {.overcommit = true});
  create_runs("r", 3 * kRunsInPart);
  kill_leader();
  await_views();
  for (const FakeShard& one : shards) EXPECT_EQ(one.most_runs_at_once, kRunsInPart);
  expect_views_agree();
}

TEST_F(LargeTable, AShardThatWaitsForAPartIsSpokenTo) {
  start(2, {.overcommit = true});
  create_runs("r", 2 * kRunsInPart);
  const LinkId link = join_slowly(shard("s0"));
  shard("s0").reaches_directory = false;
  run_for(100ms);
  const auto parts = leader().network.take<ViewPart>(link);
  EXPECT_GE(parts.size(), 3);
  for (const auto& [part, payload] : parts) EXPECT_TRUE(part.keys.empty());
  EXPECT_TRUE(has_view(shard("s1")));
}

TEST_F(LargeTable, ARunThatChangesAfterItsPartIsSentAgain) {
  start(4, {.overcommit = true});
  const Range keys = create_runs("r", 3 * kRunsInPart);
  FakeShard& slow = shard("s0");
  const LinkId link = join_slowly(slow);
  const auto [sent, before] = *slow.runs_in_parts.first_from(keys.first);
  copying = false;
  const ShardId mate = before.primary == slow.join.shard ? before.backup : before.primary;
  const std::string victim = name_of(mate);
  kill(victim);
  run_until([&] { return table().runs().find(sent.first)->value != before; });
  run_until([&] { return slow.runs_in_parts.find(sent.first)->value != before; });
  ASSERT_FALSE(has_view(slow));
  leader().network.link(link).backlog = 0;
  run_until([&] { return has_view(slow); });
  EXPECT_EQ(slow.runs.find(sent.first)->value, table().runs().find(sent.first)->value);
  run_until([&] { return table().copies_on_evicted_shards() == 0; });
  expect_views_agree();
}

TEST_F(LargeTable, PartsDoNotPileUpBehindASlowCommit) {
  start(2, {.overcommit = true});
  create_runs("r", 7 * kRunsInPart);
  FakeShard& slow = shard("s0");
  const LinkId link = join_slowly(slow);
  slow.reaches_directory = false;
  leader().etcd = FakeProcess::Etcd::kStalls;
  deliver(leader().directory, leader().connect(Role::kOperator, now), RegionCall{1, RegionVerb::kList}, now);
  leader().network.link(link).backlog = 0;
  run_for(100ms);
  leader().network.link(link).backlog = 1U << 20U;
  leader().etcd = FakeProcess::Etcd::kWorks;
  run_for(20ms);
  size_t runs = 0;
  for (const auto& [part, payload] : leader().network.take<ViewPart>(link)) runs += part.runs.size();
  EXPECT_EQ(runs, 4 * kRunsInPart);
}

TEST_F(LargeTable, AServerThatComesBackIsNotEvictedAgainWhileItWaitsForItsView) {
  start(3, {.overcommit = true});
  create_runs("r", 7 * kRunsInPart);
  copying = false;
  set_state("s0", FakeShard::State::kPaused);
  run_until([&] { return evictions() == 1; });
  FakeShard& back = shard("s0");
  const LinkId old = back.link;
  set_state("s0", FakeShard::State::kRunning);
  run_until([&] { return back.link != old; });
  leader().network.link(back.link).backlog = 1U << 20U;
  run_for(5s);
  EXPECT_FALSE(has_view(back));
  EXPECT_EQ(evictions(), 1);
  leader().network.link(back.link).backlog = 0;
  await_views();
}

TEST_F(LargeTable, RepairsWaitForAShardThatTakesItsPartsAndNotForOneThatIsStuck) {
  start(4, {.overcommit = true});
  create_runs("r", 12 * kRunsInPart);
  copying = false;
  FakeShard& slow = shard("s0");
  const LinkId link = join_slowly(slow);
  run_until([&] { return has_view(shard("s1")) && has_view(shard("s2")) && has_view(shard("s3")); });
  kill("s3");
  run_until([&] { return table().damaged_pages() > 0; });

  const uint64_t damaged = table().damaged_pages();
  ASSERT_GT(table().copies_on_evicted_shards(), 0);
  leader().network.link(link).backlog = 0;
  step();
  leader().network.link(link).backlog = 1U << 20U;
  run_for(settings.heartbeat / 2);
  ASSERT_FALSE(has_view(slow));
  EXPECT_EQ(table().damaged_pages(), damaged);
  run_until([&] { return table().copies_on_evicted_shards() == 0; });
}

}  // namespace
}  // namespace pagepool
