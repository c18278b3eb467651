#include <csignal>
#include <thread>

#include "tests/checkpoint/saved.h"

namespace pagepool {
namespace {

class Snapshots : public Saved {
 protected:
  /// Writes every page of the table, whether or not it was written.
  void change_all() {
    std::vector<Request> writes;
    for (uint64_t page = 0; page < region.pages; ++page)
      writes.push_back(Request::fetch_add(region, page, 8, 1));
    ASSERT_TRUE(client.run(writes));
  }
  uint64_t word_of(const std::string& name, uint64_t page) {
    uint64_t word = 0;
    EXPECT_TRUE(
        client.read_range(client.open_region(name), page, 0, std::as_writable_bytes(std::span(&word, 1)))
            .ok());
    return word;
  }
  nlohmann::json snapshots() { return pool.status().at("snapshots"); }
  void await_pages_held(uint64_t pages) {
    const Instant deadline = clock_now() + 60s;
    while (snapshots().at(0).at("pages_held") != pages) {
      ASSERT_LT(clock_now(), deadline) << snapshots();
      std::this_thread::sleep_for(50ms);
    }
  }
  std::string primary() { return pool.json({"locate", "table", "0"}).at("primary"); }

  const std::vector<std::string> both{"table", "log"};
};

TEST_F(Snapshots, AnotherClientSavesTheMomentThatOneMarked) {
  const uint64_t id = client.take_snapshot({"table"});
  change_all();
  await_pages_held(original.size());
  EXPECT_NE(pool.run({"status"}).out.find(fmt::format("Snapshot {} of table", id)), std::string::npos);
  Client other({.config = pool.config()});
  EXPECT_TRUE(other.save_snapshot(id, folder).complete);
  EXPECT_EQ(restored(), original);
  EXPECT_TRUE(snapshots().empty());
  EXPECT_TRUE(throws(Status::conflict, "saved or dropped", [&] { other.save_snapshot(id, folder); }));
}

TEST_F(Snapshots, PartsMayComeOneAfterAnotherAndNothingIsFreedUntilAllHaveBegun) {
  const std::string id = pool.json({"snapshot", "take", "table"}).at("id").dump();
  change_all();
  pool.json({"checkpoint", "--snapshot", id, folder, "--part", "1/3"});
  pool.json({"checkpoint", "--snapshot", id, folder, "--part", "2/3"});
  await_pages_held(original.size());
  change_all();
  EXPECT_EQ(pool.json({"checkpoint", "--snapshot", id, folder, "--part", "3/3"}).at("complete"), true);
  EXPECT_EQ(restored(), original);
}

TEST_F(Snapshots, WhatIsSavedIsFreedBeforeTheSaveEnds) {
  client.create_region("a first one", 10);
  const uint64_t id = client.take_snapshot({"table", "a first one"});
  change_all();
  await_pages_held(original.size());
  bool has_looked = false;
  const auto look = [&](uint64_t /*done*/, uint64_t /*total*/) {
    const nlohmann::json snapshot = snapshots().at(0);
    if (snapshot.at("pages_saved") > 10 && !std::exchange(has_looked, true)) await_pages_held(0);
  };
  client.save_snapshot(id, folder, {.progress = look});
  EXPECT_TRUE(has_looked);
}

TEST_F(Snapshots, ItOutlastsADrainAndARestartOfEveryServer) {
  const uint64_t id = client.take_snapshot({"table"});
  change_all();
  const auto keep = [&] {
    EXPECT_THROW(client.save_snapshot(id, folder, after(0, [] { throw Interruption{}; })), Interruption);
  };
  const std::string drained = primary();
  pool.json({"drain", drained, "--wait"});
  pool.json({"drain", drained, "--cancel"});
  for (const char* server : {"s0", "s1", "s2", "s3"}) {
    keep();
    pool.json({"restart", server, "--wait"});
  }
  change_all();
  client.save_snapshot(id, folder);
  EXPECT_EQ(restored(), original);
}

TEST_F(Snapshots, AFailoverFailsTheSaveWithItsCauseAndLeavesTheLastCheckpoint) {
  save();
  const uint64_t id = client.take_snapshot({"table"});
  change_all();
  const std::string crashed = primary();
  pool.signal(crashed, SIGKILL);
  EXPECT_TRUE(throws(Status::conflict, "server " + crashed + " was evicted",
                     [&] { client.save_snapshot(id, folder); }));
  EXPECT_EQ(restored(), original);
}

TEST_F(Snapshots, PagesThatAreReadAfterItsEndDoNotPassForItsOwn) {
  save();
  change(0);
  Client narrow({.config = pool.config(), .max_in_flight = 3});  // It has yet to read the last page.
  const auto spoil = [&] {
    pool.json({"snapshot", "drop", snapshots().at(0).at("id").dump()});
    change_all();
  };
  EXPECT_TRUE(throws(Status::conflict, "saved or dropped",
                     [&] { narrow.checkpoint("table", folder, after(1, spoil)); }));
  EXPECT_EQ(restored(), original);
}

TEST_F(Snapshots, AFailedSaveEndsItsOwn) {
  EXPECT_THROW(client.checkpoint("table", folder, after(1, [] { throw Interruption{}; })), Interruption);
  EXPECT_TRUE(snapshots().empty());
}

// Each step writes the one region, and then the other.
TEST_F(Snapshots, SeveralRegionsUnderAChainOfWritesAreOfOneMoment) {
  constexpr uint64_t kPages = 64;
  const std::array regions{client.create_region("left", kPages), client.create_region("right", kPages)};
  std::atomic<uint64_t> steps = 0;
  std::jthread writer([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++steps)
      ASSERT_TRUE(client.fetch_add(regions[steps % 2], steps / 2 * 37 % kPages, 0, 1).ok());
  });
  std::vector<std::pair<uint64_t, uint64_t>> spans;
  for (int round = 0; round < 5; ++round) {
    const uint64_t before = steps;
    pool.json({"checkpoint", "right", "left", scratch / std::to_string(round)});
    spans.emplace_back(before, steps + 1);
  }
  writer = {};
  for (int round = 0; const auto& [before, after] : spans) {
    pool.json({"restore", scratch / std::to_string(round++), "--replace"});
    std::array<std::array<uint64_t, kPages>, 2> found{};
    uint64_t held = 0;
    for (uint64_t page = 0; page < kPages; ++page)
      held += (found[0][page] = word_of("left", page)) + (found[1][page] = word_of("right", page));
    decltype(found) prefix{};
    for (uint64_t step = 0; step < held; ++step) ++prefix[step % 2][step / 2 * 37 % kPages];
    EXPECT_EQ(found, prefix);
    EXPECT_GE(held, before);
    EXPECT_LE(held, after);
  }
}

TEST_F(Snapshots, ARestoreOfAllChangesNothingUnlessItMayReplace) {
  const Region log = client.create_region("log", 3);
  ASSERT_TRUE(client.fetch_add(log, 1, 0, 7).ok());
  client.set_expiry(log, 5h);
  EXPECT_EQ(client.checkpoint_all(both, folder).written, original.size() + 1);
  EXPECT_EQ(verify_checkpoint(folder).copied, original.size() + 1);
  change(0);
  client.drop(log);
  EXPECT_TRUE(throws(Status::exists, "table", [&] { client.restore_all(folder); }));
  EXPECT_EQ(client.describe_regions().size(), 1U);

  EXPECT_FALSE(client.restore_all(folder, {1, 2}, Replace::yes).complete);
  EXPECT_FALSE(can_open("table"));
  EXPECT_TRUE(client.restore_all(folder, {2, 2}, Replace::yes).complete);
  EXPECT_EQ(contents_of("table"), original);
  EXPECT_EQ(word_of("log", 1), 7U);
  for (const RegionInfo& info : client.describe_regions())
    EXPECT_EQ(info.expires_in.has_value(), info.region.name == "log");
  EXPECT_EQ(client.restore_all(folder).copied, 0U);
  EXPECT_TRUE(client.checkpoint_all(both, folder).complete);
}

TEST_F(Snapshots, ADamagedCheckpointReplacesNoRegion) {
  save();
  change(0);
  const Contents changed = contents_of("table");
  flip_bit(files().front(), 5 * kPageSize);
  EXPECT_TRUE(throws(Status::corrupt, "1.pages", [&] { client.restore_all(folder, {}, Replace::yes); }));
  EXPECT_EQ(contents_of("table"), changed);
}

TEST_F(Snapshots, EachRegionMustDescendFromTheLastCheckpointAndMayBeRestoredAlone) {
  client.create_region("zone", 3);
  const std::vector<std::string> names{"table", "zone"};
  client.checkpoint_all(names, folder);
  EXPECT_TRUE(throws(Status::exists, "another name", [&] { save(); }));
  client.drop_region("zone");
  client.create_region("zone", 3);
  EXPECT_TRUE(throws(Status::exists, "zone was made anew", [&] { client.checkpoint_all(names, folder); }));
  EXPECT_TRUE(throws(Status::invalid, "none named copy", [&] { client.restore(folder, "copy"); }));
  drop_and_restore();
  EXPECT_EQ(contents_of("table"), original);
}

TEST_F(Snapshots, BadArgumentsAreRefused) {
  EXPECT_TRUE(throws(Status::invalid, "1 to 64", [&] { client.take_snapshot({}); }));
  EXPECT_TRUE(throws(Status::invalid, "twice", [&] { client.take_snapshot({"table", "table"}); }));
  EXPECT_TRUE(throws(Status::no_region, "log", [&] { client.take_snapshot(both); }));
  EXPECT_TRUE(throws(Status::conflict, "no snapshot 0", [&] { client.save_snapshot(0, folder); }));
  client.drop_snapshot(12345678);
}

TEST_F(Snapshots, AFifthOfOneRegionEndsTheIdlest) {
  const uint64_t first = client.take_snapshot({"table"});
  for (int more = 0; more < 4; ++more) client.take_snapshot({"table"});
  EXPECT_EQ(snapshots().size(), 4U);
  EXPECT_TRUE(throws(Status::conflict, "only 4 at a time", [&] { client.save_snapshot(first, folder); }));
}

}  // namespace
}  // namespace pagepool
