// A leader evicts nobody while those that it misses could have gone on without those that it hears.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "tests/directory/stage.h"

namespace pagepool {
namespace {

using Names = std::initializer_list<const char*>;

class Vouching : public Stage {
 protected:
  /// Servers s0, s1 and so on, in the zones that the letters name.
  void start_in(std::string_view zones) {
    add_directory();
    add_directory();
    for (size_t index = 0; index < zones.size(); ++index)
      add_server(fmt::format("s{}", index), {.zone = std::string(1, zones[index])});
    run_for(1s);
    create("r", 1U << 16U);
    run_for(1s);
  }
  void pause(Names names) {
    for (const char* name : names) set_state(name, FakeShard::State::kPaused);
  }
  void join_again(Names names) {
    for (const char* name : names) leader().network.close(shard(name).link);
  }
  /// Nothing then shows whether etcd has been restored.
  void start_cold() {
    for (FakeProcess& process : processes) process.running = false;
    add_directory();
    add_directory();
    run_until([&] { return find_leader() != nullptr; });
  }
  uint64_t evictions_after_a_while() {
    run_for(15s);
    return evictions();
  }
};

TEST_F(Vouching, ALeaderThatHasHeardAllEvictsHalf) {
  start_in("abcd");
  pause({"s0", "s2"});
  EXPECT_EQ(evictions_after_a_while(), 2);
}

TEST_F(Vouching, SoDoesAStandbyThatHasFollowedIt) {
  start_in("abcd");
  pause({"s0", "s2"});
  kill_leader();
  EXPECT_EQ(evictions_after_a_while(), 2);
}

TEST_F(Vouching, OneLinkThatHasLastedIsEnough) {
  start_in("abcd");
  pause({"s0", "s2"});
  run_for(100ms);
  join_again({"s1"});
  EXPECT_EQ(evictions_after_a_while(), 2);
}

TEST_F(Vouching, AfterAColdStartHalfAreTooFewUntilOneMoreIsHeard) {
  start_in("abcd");
  pause({"s0", "s2"});
  start_cold();
  EXPECT_EQ(evictions_after_a_while(), 0);
  EXPECT_THAT(status()["evictions_stopped"].dump(), testing::HasSubstr("too few"));
  set_state("s0", FakeShard::State::kRunning);
  EXPECT_EQ(evictions_after_a_while(), 1);
  EXPECT_TRUE(status()["evictions_stopped"].is_null());
}

TEST_F(Vouching, OrOneIsDeclaredDead) {
  start_in("abcd");
  pause({"s0", "s2"});
  start_cold();
  run_for(5s);
  ASSERT_EQ(admin({{"command", "declare_dead"}, {"server", "s0"}})["ok"], true);
  EXPECT_EQ(evictions_after_a_while(), 2);
}

TEST_F(Vouching, NeitherANewLeaderNorANewServerChangesThat) {
  start_in("abcd");
  pause({"s0", "s2"});
  start_cold();
  add_server("s4", {.zone = "e"});
  run_for(3s);
  kill_leader();
  EXPECT_EQ(evictions_after_a_while(), 0);
}

TEST_F(Vouching, NorDoesARegionOnANewServer) {
  start_in("abcd");
  pause({"s0", "s2"});
  start_cold();
  add_server("s4", {.zone = "e"});
  run_for(3s);
  create("later", 1U << 16U);
  ASSERT_GT(server("s4").usage.copies, 0);
  EXPECT_EQ(evictions_after_a_while(), 0);
  kill_leader();
  EXPECT_EQ(evictions_after_a_while(), 0);
  start_cold();
  EXPECT_EQ(evictions_after_a_while(), 0);
}

// With it, those two were the half that could evict the other three.
TEST_F(Vouching, AnEmptyServerCountsAmongTheMissed) {
  start_in("abcde");
  ASSERT_EQ(admin({{"command", "rebalance"}, {"enabled", false}})["ok"], true);
  add_server("s5", {.zone = "f"});
  run_for(1s);
  pause({"s0", "s2", "s5"});
  start_cold();
  EXPECT_EQ(evictions_after_a_while(), 0);
}

TEST_F(Vouching, NorDoesAStandbyThatWasAwayDuringARestore) {
  start_in("abcd");
  FakeProcess& standby = &leader() == &processes.front() ? processes.back() : processes.front();
  standby.etcd = FakeProcess::Etcd::kRefuses;
  run_for(1s);
  const MemoryStore copy = etcd;
  pause({"s1", "s3"});
  ASSERT_EQ(evictions_after_a_while(), 2);
  leader().running = false;
  etcd = copy;
  pause({"s0", "s2"});
  for (const char* name : {"s1", "s3"}) {
    shard(name).process = nullptr;
    shard(name).state = FakeShard::State::kRunning;
  }
  standby.etcd = FakeProcess::Etcd::kWorks;
  EXPECT_EQ(evictions_after_a_while(), 0);
}

// That is all that an image of the leader sees, if its clock stood still.
TEST_F(Vouching, HalfAreTooFewIfTheyCameBackAsTheOthersFellSilent) {
  start_in("abcd");
  pause({"s0", "s2"});
  step();
  join_again({"s1", "s3"});
  EXPECT_EQ(evictions_after_a_while(), 0);
}

TEST_F(Vouching, OneMissingServerNeedsNoMajority) {
  start_in("aa");
  pause({"s0"});
  start_cold();
  EXPECT_EQ(evictions_after_a_while(), 1);
}

TEST_F(Vouching, NorDoesOneZoneOfTwo) {
  start_in("abab");
  pause({"s0", "s2"});
  start_cold();
  EXPECT_EQ(evictions_after_a_while(), 2);
}

TEST_F(Vouching, HalfOfTheOnlyZoneDo) {
  start_in("aaaa");
  pause({"s0", "s2"});
  start_cold();
  EXPECT_EQ(evictions_after_a_while(), 0);
}

}  // namespace
}  // namespace pagepool
