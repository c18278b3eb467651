// No turn of the leader takes time by the size of the table.
#include "directory/log/reader.h"
#include "directory/log/writer.h"
#include "protocol/view_part.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

std::string encoding_of(const Table& table) {
  std::string bytes;
  table.describe([&](const Change& change) { bytes += encode_change(change); });
  return bytes;
}

/// The table as etcd has it, and a writer that goes on from there.
struct StoredTable {
  StoredTable(MemoryStore& store, uint64_t snapshot_log_bytes) : etcd(store) {
    for (bool is_behind = true; is_behind;) {
      const StoreAnswer answer = etcd.run({}, reader.next_read());
      size_t bytes = 0;
      for (const KeyValue& found : answer.found) bytes += found.value.size();
      largest_read = std::max(largest_read, bytes);
      is_behind = reader.on_answer(answer) == LogReader::Progress::kBehind;
    }
    EXPECT_EQ(reader.problem(), "");
    log = std::make_unique<LogWriter>(keys, table, reader.log_keys(), reader.head(), reader.stored_head(),
                                      snapshot_log_bytes, kLevels);
  }

  void commit() {
    log->begin();
    const size_t before = etcd.keys.size();
    EXPECT_EQ(etcd.run({}, log->transaction().value()).outcome, StoreOutcome::kDone);
    if (etcd.keys.size() < before) most_deleted = std::max(most_deleted, before - etcd.keys.size());
    log->finish();
  }

  /// The change that gives one page to a primary that has no copy of it yet.
  [[nodiscard]] Run moved(PageKey key) const {
    Placement run = table.runs().find(key)->value;
    const auto is_free = [&](const auto& shard) { return !run.has_copy_on(shard.first); };
    run.primary = std::ranges::find_if(table.shards(), is_free)->first;
    run.epoch = run.primary_since = table.next_epoch();
    return {only(key), run};
  }

  [[nodiscard]] Table snapshot() const {
    Table restored;
    const SnapshotName name = log->head().snapshot;
    for (uint32_t chunk = 0; chunk < name.chunks; ++chunk) {
      const LogEntry entry = decode_entry(etcd.keys.at(keys.chunk(name.index, chunk))).value();
      for (const Change& change : entry.changes) restored.restore(change);
    }
    return restored;
  }

  const StoreKeys keys{PoolId{1}};
  MemoryStore& etcd;
  Table table;
  LogReader reader{keys, table};
  std::unique_ptr<LogWriter> log;
  size_t largest_read = 0;
  size_t most_deleted = 0;  ///< By one commit, beyond those that it added.
};

class LargeTable : public Stage {
 protected:
  static constexpr size_t kRunsInPart = 4096;
  static constexpr uint64_t kPagesInRun = 1U << 18U;

  Range create_runs(const std::string& name, uint64_t runs) {
    return keys_of(create(name, runs * kPagesInRun).regions.at(0));
  }
  void stop_directories() {
    for (FakeProcess& process : processes) process.running = false;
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

TEST_F(LargeTable, PartsDoNotWaitForACommitButTheirViewDoes) {
  start(2, {.overcommit = true});
  create_runs("r", 3 * kRunsInPart);
  FakeShard& slow = shard("s0");
  const LinkId link = join_slowly(slow);
  leader().etcd = FakeProcess::Etcd::kStalls;
  deliver(leader().directory, leader().connect(Role::kOperator, now), RegionCall{1, RegionVerb::kList}, now);
  leader().network.link(link).backlog = 0;
  run_for(100ms);
  EXPECT_EQ(slow.runs_in_parts.size(), 3 * kRunsInPart);
  EXPECT_FALSE(has_view(slow));
  leader().etcd = FakeProcess::Etcd::kWorks;
  await_views();
}

TEST_F(LargeTable, AServerThatComesBackIsNotBlamedWhileItWaitsForItsView) {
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
  run_for(8s);
  EXPECT_FALSE(server("s0").is_sick());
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

TEST_F(LargeTable, ASnapshotReadsARunOnlyWhenItsChunkIsDue) {
  settings.snapshot_log_bytes = UINT32_MAX;
  start(3, {.overcommit = true});
  const Range keys = create_runs("r", 2 * kRunsInPart);
  stop_directories();
  StoredTable stored(etcd, 1);
  stored.commit();
  stored.commit();
  // These go round the writer, so the snapshot has one only if it reads that run from now on.
  const pagepool::Run early = stored.moved(keys.first);
  const pagepool::Run late = stored.moved(keys.first + keys.size() / 2);
  stored.table.restore(early);
  stored.table.restore(late);
  while (stored.log->has_work()) stored.commit();
  const Table snapshot = stored.snapshot();
  EXPECT_NE(snapshot.runs().find(early.range.first)->value, early.placement);
  EXPECT_EQ(snapshot.runs().find(late.range.first)->value, late.placement);
}

TEST_F(LargeTable, ASnapshotIsOfOneMomentThoughTheTableChanges) {
  settings.snapshot_log_bytes = UINT32_MAX;
  start(3, {.overcommit = true});
  const Range keys = create_runs("r", 2 * kRunsInPart);
  const Range dropped = create_runs("dropped", 100);
  stop_directories();
  StoredTable stored(etcd, 1);
  const std::string whole = encoding_of(stored.table);
  stored.commit();
  stored.log->record(DropRegion{region_of(dropped.first)});
  for (uint64_t round = 1; stored.log->head().snapshot.chunks == 0; ++round) {
    for (const PageKey key : {keys.first + round, keys.end - 2 * round * kPagesInRun + 1})
      stored.log->record(stored.moved(key));
    stored.commit();
  }
  EXPECT_GT(stored.log->head().snapshot.chunks, 4);
  EXPECT_TRUE(encoding_of(stored.snapshot()) == whole);
  EXPECT_TRUE(encoding_of(StoredTable(etcd, 1).table) == encoding_of(stored.table));
}

class ManyKeys : public testing::Test {
 protected:
  /// As a new leader, with no snapshot ever due by its bytes.
  void lead(size_t commits, size_t changes_in_each, const Change& change = TimeLed{1}) {
    StoredTable stored(etcd, UINT64_MAX);
    for (size_t done = 0; done < commits; ++done) {
      for (size_t count = 0; count < changes_in_each; ++count) stored.log->record(change);
      stored.commit();
      most_keys = std::max(most_keys, etcd.keys.size());
    }
    while (stored.log->has_work()) stored.commit();
    EXPECT_LE(stored.most_deleted, 2 * LogWriter::kKeysDeletedAtOnce);
    EXPECT_TRUE(encoding_of(StoredTable(etcd, UINT64_MAX).table) == encoding_of(stored.table));
    snapshot = stored.log->head().snapshot;
  }

  static constexpr size_t kBetween = LogWriter::kKeysBetweenSnapshots;
  MemoryStore etcd;
  size_t most_keys = 0;
  SnapshotName snapshot;
};

TEST_F(ManyKeys, TheLogIsBoundedAndGoesAFewHundredAtATimeWhoeverWroteIt) {
  for (const size_t changes : {1, 7, 1}) {
    lead(3 * kBetween, changes);
    for (int leaders = 0; leaders < 10; ++leaders) lead(kBetween / 3, changes);
  }
  EXPECT_LT(most_keys, 2 * kBetween + kBetween / 8);
}

TEST_F(ManyKeys, DeletionKeepsUpWithLargeCommits) {
  lead(4 * kBetween, LogWriter::kKeysDeletedAtOnce + 50);
  EXPECT_LT(most_keys, 2 * kBetween + kBetween / 8);
}

TEST_F(ManyKeys, ALogThatAnEarlierReleaseLeftLongGoesLikewise) {
  const StoreKeys keys(PoolId{1});
  constexpr uint64_t kLong = 50'000;
  for (uint64_t index = 0; index < kLong; ++index)
    etcd.keys[keys.log(index)] = encode_entry({0, index}, encode_change(TimeLed{1}));
  etcd.keys[keys.head()] = encode_head({.position = {0, kLong}});
  lead(1, 1);
  lead(kBetween, 1);
  EXPECT_LT(etcd.keys.size(), kBetween + 10);
}

TEST_F(ManyKeys, ALargeSnapshotGoesLikewise) {
  lead(4 * LogWriter::kKeysDeletedAtOnce, 1, DroppedRegion{.name = std::string(32U << 10U, 'n')});
  lead(3 * kBetween, 1);
  ASSERT_GE(snapshot.chunks, 4 * LogWriter::kKeysDeletedAtOnce);
  const StoreKeys keys(PoolId{1});
  EXPECT_EQ(std::distance(etcd.keys.upper_bound(keys.head()), etcd.keys.end()), snapshot.chunks);
}

TEST_F(LargeTable, ALongLogOfLargeCommitsIsReadAFewMegabytesAtATime) {
  start(2, {.overcommit = true});
  const Range keys = create_runs("r", 2 * kRunsInPart);
  run_for(1s);
  stop_directories();
  StoredTable stored(etcd, UINT64_MAX);
  const auto [range, run] = *stored.table.runs().find(keys.first);
  while (stored.log->head().logged_bytes < 16U << 20U) {
    for (int change = 0; change < 1000; ++change) stored.log->record(pagepool::Run{range, run});
    stored.commit();
  }
  const StoredTable loaded(etcd, UINT64_MAX);
  EXPECT_EQ(loaded.table.position().index, stored.table.position().index);
  EXPECT_LT(loaded.largest_read, 8U << 20U);
}

TEST_F(LargeTable, TheRebalancerSurveysAnExtentOfManySingleMovesOnceInATurn) {
  constexpr uint64_t kSplitPages = 1000;
  start(3, {.capacity_pages = 1U << 22U});
  const Range keys = create_runs("r", 4);
  ASSERT_GT(table().extent_of(keys.first).size(), kSplitPages);
  stop_directories();
  StoredTable stored(etcd, UINT64_MAX);
  for (PageKey key = keys.first; key < keys.first + kSplitPages; key += 2)
    stored.log->record(stored.moved(key));
  while (stored.log->has_work()) stored.commit();
  const FakeProcess& next = add_directory();
  add_server("new", {.capacity_pages = 1U << 22U});
  size_t surveys = 0;
  size_t most_in_a_turn = 0;
  run_until([&] {
    const size_t before = std::exchange(surveys, next.network.noted("split_extent_surveyed"));
    most_in_a_turn = std::max(most_in_a_turn, surveys - before);
    return copies_moved > 0;
  });
  EXPECT_EQ(most_in_a_turn, 1);
}

}  // namespace
}  // namespace pagepool
