// A server's new process offers the copies that it found in its memory.
#include "protocol/heartbeat_count.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class Heirs : public Stage {
 protected:
  void SetUp() override {
    start(2, {.shards = 2});
    create("r", 4096);
    run_for(1s);
    copying = false;
  }

  /// What each of the server's shards would leave in its memory now.
  std::vector<Join> memory_of(const std::string& name) {
    std::vector<Join> memory;
    for (const FakeShard& each : shards) {
      if (each.join.process == shard(name).join.process) memory.push_back(each.join);
    }
    return memory;
  }
  void restart(const std::string& name, const std::vector<Join>& memory, const std::string& hostname = "") {
    kill(name);
    add_server(name, {.capacity_pages = capacity_after_restart, .shards = 2, .hostname = hostname});
    for (const Join& left : memory) {
      Join& join = shards[shards.size() - 2 + left.profile.shard_index].join;
      join.retained_copies = left.retained_copies;
      join.retained_copies.push_back(left.shard);
      join.position = left.position;
      join.life = left.life;
      join.heartbeats = left.heartbeats;
    }
    shards.end()[-1].join.inherits = shards.end()[-2].join.inherits = true;
    run_for(1s);
  }
  void report_from_all(const Report& report) {
    for (FakeShard& each : shards) {
      deliver(leader().directory, each.link, report, now);
      each.join.heartbeats = report.heartbeats;
    }
  }
  bool is_dead(const Join& left) { return table().shard(left.shard).record.dead; }
  bool is_inherited(const Join& left) {
    return table().member(table().shard(left.shard).record.member.successor) != nullptr;
  }

  uint64_t capacity_after_restart = ServerOptions{}.capacity_pages;
};

TEST_F(Heirs, NoPageIsLostWhenEveryServerIsKilledTwice) {
  for (int round = 0; round < 2; ++round) {
    kill("s1");
    for (const char* name : {"s0", "s1"}) restart(name, memory_of(name));
  }
  copying = true;
  run_until_whole();
  EXPECT_EQ(status()["pages_lost"], 0);
}

TEST_F(Heirs, AStartWithoutTheMemoryCostsNoPage) {
  const auto first = memory_of("s0");
  const auto second = memory_of("s1");
  for (const char* name : {"s0", "s1"}) kill(name);
  for (const char* name : {"s0", "s1"}) add_server(name, {.shards = 2});
  run_for(20s);
  EXPECT_EQ(status()["pages_unavailable"], 4096);
  restart("s0", first);
  restart("s1", second);
  copying = true;
  run_until_whole();
  EXPECT_EQ(status()["pages_lost"], 0);
}

TEST_F(Heirs, AnEmptyServerWaitsForAPartnerThatIsListedButHasNotAnswered) {
  const auto memory = memory_of("s0");
  set_state("s1", FakeShard::State::kPaused);
  kill("s0");
  add_server("s0", {.shards = 2});
  run_for(2 * settings.heartbeat);
  ASSERT_TRUE(server("s1").is_complete());
  EXPECT_FALSE(is_dead(memory[0]));
  set_state("s1", FakeShard::State::kRunning);
  run_until([&] { return server("s0").is_complete(); });
  EXPECT_TRUE(is_dead(memory[0]));
}

TEST_F(Heirs, OldMemoryDoesNotBuryTheLatestWhileThePartnerIsAway) {
  const auto old = memory_of("s0");
  copying = true;
  restart("s0", old);
  run_until_whole();
  const auto latest = memory_of("s0");
  kill("s1");
  restart("s0", old);
  EXPECT_TRUE(server("s0").members.empty());
  restart("s0", latest);
  EXPECT_TRUE(is_inherited(latest[0]));
}

TEST_F(Heirs, AShardThatLostItsMemoryCostsItsSiblingNothing) {
  const auto memory = memory_of("s0");
  restart("s0", {memory[1]});
  EXPECT_TRUE(is_dead(memory[0]));
  EXPECT_TRUE(is_inherited(memory[1]));
}

TEST_F(Heirs, MemoryThatLacksALaterIdIsOldAndAllItsIdsDie) {
  const auto first = memory_of("s0");
  restart("s0", first);
  const auto second = memory_of("s0");
  ASSERT_FALSE(table().shard(second[0].shard).runs.empty());
  restart("s0", first);
  EXPECT_TRUE(is_dead(first[0]));
  EXPECT_TRUE(is_dead(second[0]));
}

TEST_F(Heirs, SoIsMemoryThatLacksAHeartbeatWhichAnEarlierLeaderHeard) {
  auto memory = memory_of("s0");
  report_from_all({.heartbeats = 10});
  kill("s0");
  run_until([&] { return server("s0").members.empty(); });
  run_for(1s);
  kill_leader();
  memory[0].heartbeats = 9;
  memory[1].heartbeats = 10;
  restart("s0", memory);
  EXPECT_TRUE(is_dead(memory[0]));
  EXPECT_TRUE(is_inherited(memory[1]));
}

TEST_F(Heirs, AnOldImageIsKnownThoughTheLeaderDiedWithItsServer) {
  auto memory = memory_of("s0");
  report_from_all({.accesses = 1, .heartbeats = 10});
  run_for(2s);
  kill_leader();
  kill("s0");
  memory[0].heartbeats = 9;
  memory[1].heartbeats = 10;
  restart("s0", memory);
  run_until([&] { return is_inherited(memory[1]); });
  EXPECT_TRUE(is_dead(memory[0]));
}

TEST_F(Heirs, TheMemoryGivesItTheNameAtAnotherAddressAndIsNotGivenUpWhileItIsInTouch) {
  const auto memory = memory_of("s0");
  restart("s0", memory, "elsewhere");
  EXPECT_EQ(admin({{"command", "declare_dead"}, {"server", "s0"}})["ok"], false);
  EXPECT_TRUE(is_inherited(memory[0]));
  EXPECT_TRUE(is_inherited(memory[1]));
}

TEST_F(Heirs, PagesThatPassToTheHeirTakeItsRoomOnce) {
  restart("s0", memory_of("s0"));
  const ShardEntry& heir = table().shard(shard("s0").join.shard);
  EXPECT_GT(heir.usage.copies, 0);
  EXPECT_EQ(table().shard(heir.record.heir_from).passed_on, heir.usage.copies);
}

TEST_F(Heirs, ARegionThatFitsIsMadeDuringAReturn) {
  ASSERT_EQ(create("large", 1'300'000).status, Status::ok);
  run_for(1s);
  restart("s0", memory_of("s0"));
  ASSERT_EQ(table().damaged_pages(), table().pages());
  EXPECT_EQ(create("more", 50'000).status, Status::ok);
}

TEST_F(Heirs, ARegionThatFitsAfterTheRepairIsNotCalledTooLarge) {
  add_server("s2", {.shards = 2});
  run_for(1s);
  ASSERT_EQ(create("large", 1'000'000).status, Status::ok);
  run_for(1s);
  restart("s0", memory_of("s0"));
  restart("s1", memory_of("s1"));
  for (FakeShard& each : shards) each.full = true;
  copying = true;
  run_for(1s);
  EXPECT_EQ(create("more", 500'000).status, Status::unavailable);
  EXPECT_EQ(create("more", 1'200'000).status, Status::no_space);
}

TEST_F(Heirs, OneWithLessMemoryThanItsCopiesReservedIsNamedUntilThereIsRoom) {
  kill("s1");
  restart("s0", memory_of("s0"));
  capacity_after_restart = 1024;
  restart("s1", memory_of("s1"));
  copying = true;
  run_until_whole();
  EXPECT_EQ(status()["servers_short_of_memory"], Json::array({"s1"}));
  add_server("s2", {.shards = 2});
  run_until([&] { return status()["servers_short_of_memory"].empty(); });
}

TEST_F(Heirs, MemoryFromAHistoryThatTheDirectoryLacksHaltsIt) {
  auto memory = memory_of("s0");
  for (Join& left : memory) left.position.index += 1000;
  const FakeProcess& behind = leader();
  restart("s0", memory);
  EXPECT_EQ(shard("s0").join.shard, kNoShard);
  EXPECT_TRUE(behind.directory.halted());
}

TEST_F(Heirs, MemoryOfAnotherPoolIsTurnedAwayAndHaltsNothing) {
  auto memory = memory_of("s0");
  for (Join& left : memory) left.life = LifeId{++left.position.term};
  restart("s0", memory);
  EXPECT_EQ(shard("s0").join.shard, kNoShard);
  for (const FakeProcess& process : processes) EXPECT_FALSE(process.directory.halted());
}

TEST_F(Heirs, AFinalCountThatIsTooLowShowsAnImage) {
  auto memory = memory_of("s0");
  report_from_all({.heartbeats = 10});
  for (Join& left : memory) left.heartbeats = 9 | kFinalBit;
  restart("s0", memory);
  EXPECT_TRUE(std::ranges::none_of(
      memory, [&](const Join& left) { return table().shards().contains(left.shard) && is_inherited(left); }));
}

}  // namespace
}  // namespace pagepool
