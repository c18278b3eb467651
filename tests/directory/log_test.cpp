#include <gmock/gmock.h>

#include "directory/log/format.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

using testing::HasSubstr;
using Etcd = FakeProcess::Etcd;

std::string bytes_of(const Table& table) {
  std::string bytes;
  table.describe([&](const Change& change) { bytes += codec::encode(change); });
  return bytes;
}

class Logs : public Stage {
 protected:
  void expect_standbys_agree() {
    run_for(300ms);
    for (FakeProcess& process : processes) {
      if (!process.running) continue;
      EXPECT_EQ(bytes_of(process.directory.table()), bytes_of(table()));
    }
  }

  std::string halt_of_new_directory() {
    for (FakeProcess& process : processes) process.running = false;
    const Directory& directory = add_directory().directory;
    run_until([&] { return directory.halted().has_value(); });
    EXPECT_FALSE(directory.leads());
    return directory.halted().value_or("");
  }

  const std::string head_key = StoreKeys(PoolId{1}).head();
};

TEST_F(Logs, OneLeadsAndTheOtherClosesLinks) {
  start(2);
  EXPECT_TRUE(processes[0].directory.leads());
  EXPECT_FALSE(processes[1].directory.leads());
  EXPECT_FALSE(processes[1].network.is_open(processes[1].connect(Role::kOperator, now)));
  const LinkId client = processes[1].connect(Role::kClient, now);
  deliver(processes[1].directory, client, Enrol{"task", 1}, now);
  EXPECT_FALSE(processes[1].network.is_open(client));
  EXPECT_TRUE(processes[1].network.take<Enrolled>(client).empty());
  run_for(10s);
  EXPECT_EQ(processes[0].directory.counters().terms, 1);
  EXPECT_EQ(processes[1].directory.counters().terms, 0);
}

TEST_F(Logs, ADroppedRestoreIsRememberedUntilItIsFinished) {
  start(2);
  const auto call = [&](RegionVerb verb, uint64_t checkpoint, PageKey key = 0) {
    return ask<RegionReply>(leader().connect(Role::kOperator, now),
                            RegionCall{1, verb, "r", 10, key, checkpoint});
  };
  const auto is_begun_again = [&](uint64_t checkpoint, bool finishes) {
    const uint32_t id = call(RegionVerb::kRestore, checkpoint).regions.at(0).id;
    Table snapshot;
    table().describe([&](const Change& change) { snapshot.restore(change); });
    const bool answer = call(RegionVerb::kDescribe, 0).facts.at(0).begun_again;
    EXPECT_EQ(snapshot.is_begun_again(snapshot.regions().at(id)), answer);
    if (finishes) call(RegionVerb::kFinishRestore, 0, page_key(id, 0));
    EXPECT_EQ(call(RegionVerb::kDrop, 0, page_key(id, 0)).status, Status::ok);
    return answer;
  };
  EXPECT_FALSE(is_begun_again(7, false));
  EXPECT_FALSE(is_begun_again(8, true));
  expect_standbys_agree();
  kill_leader();
  EXPECT_TRUE(is_begun_again(7, true));
  EXPECT_FALSE(is_begun_again(7, true));
}

TEST_F(Logs, NobodyHearsOfAChangeBeforeItIsCommitted) {
  start(2);
  FakeProcess& process = leader();
  process.etcd = Etcd::kStalls;
  const LinkId link = process.connect(Role::kOperator, now);
  deliver(process.directory, link, RegionCall{1, RegionVerb::kCreate, "r", 64}, now);
  run_for(300ms);
  EXPECT_TRUE(process.network.take<RegionReply>(link).empty());
  EXPECT_TRUE(shard("s0").runs.empty());
  process.etcd = Etcd::kWorks;
  run_for(50ms);
  EXPECT_EQ(process.network.take_one<RegionReply>(link).status, Status::ok);
  EXPECT_FALSE(shard("s0").runs.empty());
}

TEST_F(Logs, ALostAnswerCommitsOnceAndKeepsTheTerm) {
  start(2);
  FakeProcess& process = leader();
  process.etcd = Etcd::kLosesAnswer;
  EXPECT_EQ(create("r", 64).status, Status::ok);
  EXPECT_EQ(process.network.noted("commit_recognised"), 1);
  EXPECT_EQ(process.directory.counters().terms, 1);
  expect_standbys_agree();
}

TEST_F(Logs, ADeposedLeaderCommitsNothingAndSaysNothing) {
  start(2);
  FakeProcess& old = leader();
  const LinkId link = old.connect(Role::kOperator, now);
  const Instant frozen = now;
  kill_leader();
  run_for(100ms);

  // It wakes with a clock that stood still, and a server tells it of a term that it has never seen.
  deliver(old.directory, link, RegionCall{1, RegionVerb::kCreate, "r", 64}, frozen);
  old.step(etcd, frozen);
  deliver(old.directory, old.connect(Role::kServer, frozen), shard("s0").join, frozen);
  const auto before = etcd.keys;
  old.running = true;
  for (int turn = 0; turn < 10; ++turn) old.step(etcd, frozen);
  EXPECT_EQ(etcd.keys, before);
  EXPECT_FALSE(old.directory.leads());
  EXPECT_FALSE(old.directory.halted());
  EXPECT_FALSE(old.network.is_open(link));
  EXPECT_TRUE(old.network.take<RegionReply>(link).empty());
  expect_standbys_agree();
}

TEST_F(Logs, OfTwoThatRaceToTakeOverOneLoses) {
  start(2);
  add_directory();
  run_for(1s);
  leader().running = false;
  run_for(2s);
  EXPECT_EQ(processes[1].directory.counters().terms + processes[2].directory.counters().terms, 1);
  expect_standbys_agree();
}

TEST_F(Logs, AStandbyTakesOverWithinASecondAndEvictsNobody) {
  start(4);
  create("r", 4096);
  const Instant killed = now;
  kill_leader();
  EXPECT_LT(now - killed, 800ms);
  run_for(5s);
  EXPECT_EQ(evictions(), 0);
  expect_views_agree();
}

TEST_F(Logs, ALeaderWithoutEtcdStepsDownAndComesBack) {
  start(3);
  create("r", 4096);
  for (FakeProcess& process : processes) process.etcd = Etcd::kRefuses;
  run_for(60s);
  EXPECT_EQ(find_leader(), nullptr);
  for (FakeProcess& process : processes) process.etcd = Etcd::kWorks;
  run_for(5s);
  EXPECT_EQ(evictions(), 0);
  expect_views_agree();
}

TEST_F(Logs, AStoppingLeaderFinishesItsMovesAndHandsOverAtOnce) {
  start(4);
  create("r", 65'536);
  copying = false;
  admin({{"command", "drain"}, {"server", "s0"}});
  Directory& old = leader().directory;
  old.begin_stop();
  run_for(1s);
  EXPECT_FALSE(old.stopped());
  copying = true;
  run_until([&] { return old.stopped(); });
  EXPECT_TRUE(old.table().moves().empty());
  EXPECT_GT(old.table().server_named("s0")->usage.copies, 0);
  EXPECT_LT(run_until([&] { return find_leader() != nullptr; }), settings.takeover / 4);
  run_until([&] { return status_of("s0")["state"] == "drained"; });
}

TEST_F(Logs, AStoppingLeaderLeavesNoShardWaitingForTheEndOfAMove) {
  start(4);
  create("r", 4096);
  for (FakeProcess& process : processes) process.running = process.directory.leads();
  copying = false;
  admin({{"command", "drain"}, {"server", "s0"}});
  Directory& old = leader().directory;
  old.begin_stop();
  copying = true;
  run_until([&] { return old.stopped(); });
  run_for(1s);
  for (const FakeShard& one : shards) {
    for (const auto& [range, run] : one.runs.entries(kEverything)) EXPECT_EQ(run.phase(), Phase::kWhole);
  }
}

TEST_F(Logs, SnapshotsBoundEtcdAndServeALateStandby) {
  settings.snapshot_log_bytes = 4096;
  start(4);
  create("kept", 1U << 16U);
  processes[1].running = false;
  size_t most = 0;
  for (int round = 0; round < 100; ++round) {
    create("brief", 4096);
    ask<RegionReply>(leader().connect(Role::kOperator, now), drop_of("brief"));
    size_t stored = 0;
    for (const auto& [key, value] : etcd.keys) stored += value.size();
    most = std::max(most, stored);
  }
  EXPECT_GT(leader().directory.counters().snapshots, 20);
  EXPECT_LT(most, leader().directory.counters().committed_bytes / 10);
  processes[1].running = true;
  add_directory();
  expect_standbys_agree();
}

TEST_F(Logs, ASnapshotHasEachClientAsItWasAtTheCut) {
  constexpr uint64_t kClients = 8000;
  settings.snapshot_log_bytes = 4096;
  start(3);
  std::vector<LinkId> links;
  const auto enrol = [&] {
    links.push_back(leader().connect(Role::kClient, now));
    deliver(leader().directory, links.back(), Enrol{std::string(200, 'n'), links.size()}, now);
  };
  while (links.size() < kClients) enrol();
  // The clients that a snapshot takes last change while it is being written.
  const uint64_t snapshots = leader().directory.counters().snapshots;
  for (uint64_t round = 0; leader().directory.counters().snapshots == snapshots; ++round) {
    const uint64_t last = kClients - 3 * round;
    deliver(leader().directory, links[last - 1], Leave{}, now);
    deliver(leader().directory, links[last - 2], RegionCall{1, RegionVerb::kCreate, std::to_string(round), 1},
            now);
    deliver(leader().directory, leader().connect(Role::kOperator, now),
            AdminCall{Json{{"command", "fence"}, {"host", last - 2}}.dump()}, now);
    enrol();
    step();
  }
  EXPECT_GT(table().regions().size(), 10);
  add_directory();
  run_for(1s);
  expect_standbys_agree();
}

TEST_F(Logs, ANewLeaderDropsAHalfMadeRegion) {
  start(2, {.overcommit = true});
  deliver(leader().directory, leader().connect(Role::kOperator, now),
          RegionCall{1, RegionVerb::kCreate, "r", 1ULL << 32U}, now);
  run_for(4 * kStep);
  kill_leader();
  EXPECT_EQ(leader().network.noted("half_made_region_dropped"), 1);
  run_until([&] { return table().runs().empty(); }, 4 * kStep);
  const uint32_t dropped = table().totals().newest_region;
  EXPECT_NE(dropped, 0);
  EXPECT_GT(create("r", 64).regions.at(0).id, dropped);
  expect_views_agree();
}

TEST_F(Logs, AStandbyThatLosesTheRaceToLeadKeepsItsTable) {
  start(2);
  create("r", 64);
  add_directory();
  run_for(1s);
  const uint64_t old_term = table().position().term;
  leader().running = false;
  std::vector<FakeProcess*> standbys;
  for (FakeProcess& process : processes) {
    if (process.running) standbys.push_back(&process);
  }
  for (FakeProcess* standby : standbys) {
    run_until([&] {
      for (FakeProcess* any : standbys) {
        if (any->directory.table().position().term != old_term) any->etcd = FakeProcess::Etcd::kStalls;
      }
      return standby->etcd == FakeProcess::Etcd::kStalls;
    });
  }
  for (FakeProcess* standby : standbys) standby->etcd = FakeProcess::Etcd::kWorks;
  for (int steps = 0; steps < 100; ++steps) {
    step();
    for (FakeProcess* standby : standbys) ASSERT_EQ(standby->directory.table().pages(), 64);
  }
  expect_standbys_agree();
}

TEST_F(Logs, HaltsOnARestoredEtcd) {
  start(2);
  const MemoryStore copy = etcd;
  create("r", 64);
  run_for(200ms);
  etcd = copy;
  run_for(1s);
  EXPECT_THAT(processes[0].directory.halted().value_or(""), HasSubstr("this directory has seen"));
  EXPECT_THAT(halt_of_new_directory(), HasSubstr("restored from an old copy"));
}

TEST_F(Logs, HaltsOnAnEmptyEtcd) {
  start(2);
  etcd = {};
  EXPECT_THAT(halt_of_new_directory(), HasSubstr("s0 has seen"));
}

TEST_F(Logs, HaltsOnANewerFormat) {
  start(0);
  etcd.keys[head_key][0] = kFormatVersion + 1;
  EXPECT_THAT(halt_of_new_directory(), HasSubstr("format version 3"));
}

TEST_F(Logs, HaltsOnAFlippedBit) {
  start(2);
  etcd.keys.begin()->second.back() ^= 1;
  EXPECT_THAT(halt_of_new_directory(), HasSubstr("is damaged"));
}

TEST_F(Logs, HaltsOnAGapInTheLog) {
  start(2);
  etcd.keys.erase(etcd.keys.begin());
  EXPECT_THAT(halt_of_new_directory(), HasSubstr("missing"));
}

}  // namespace
}  // namespace pagepool
