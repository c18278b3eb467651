// No turn of the leader takes time by the size of the table.
#include <ctime>

#include "directory/log/reader.h"
#include "directory/log/writer.h"
#include "protocol/view_part.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

/// Of the processor, so that a busy machine does not add to it.
Duration time_taken_by(const std::function<void()>& work) {
  const auto used = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  };
  const Duration before = used();
  work();
  return used() - before;
}

std::string encoding_of(const Table& table) {
  std::string bytes;
  table.describe([&](const Change& change) { bytes += encode_change(change); });
  return bytes;
}

/// The table as etcd has it, and a writer that goes on from there.
struct StoredTable {
  StoredTable(MemoryStore& store, uint64_t snapshot_log_bytes) : etcd(store) {
    const StoreKeys keys(PoolId{1});
    LogReader reader(keys, table);
    while (reader.on_answer(etcd.run({}, reader.next_read())) == LogReader::Progress::kBehind) {
    }
    EXPECT_EQ(reader.problem(), "");
    log.emplace(keys, table, reader.head(), reader.stored_head(), snapshot_log_bytes, kLevels);
  }

  /// Returns how long the transaction took to prepare.
  Duration commit() {
    const Duration taken = time_taken_by([&] { log->begin(); });
    EXPECT_EQ(etcd.run({}, log->transaction().value()).outcome, StoreOutcome::kDone);
    log->finish();
    return taken;
  }

  /// Gives one page to a primary that has no copy of it yet.
  void move_page(PageKey key) {
    Placement run = table.runs().find(key)->value;
    const auto is_free = [&](const auto& shard) { return !run.has_copy_on(shard.first); };
    run.primary = std::ranges::find_if(table.shards(), is_free)->first;
    run.epoch = run.primary_since = table.next_epoch();
    log->record(pagepool::Run{only(key), run});
  }

  MemoryStore& etcd;
  Table table;
  std::optional<LogWriter> log;
};

class LargeTable : public Stage {
 protected:
  static constexpr size_t kRunsInPart = 16384;

  Range create_keys(const std::string& name, uint64_t pages) {
    return keys_of(create(name, pages).regions.at(0));
  }
  void stop_directories() {
    for (FakeProcess& process : processes) process.running = false;
  }
  bool has_view(const FakeShard& one) { return one.process == &leader() && one.next_report != kNever; }
  void await_views() {
    run_until([&] {
      return std::ranges::all_of(shards, [&](const FakeShard& one) {
        return has_view(one) || one.state != FakeShard::State::kRunning;
      });
    });
  }
};

TEST_F(LargeTable, ANewLeaderSendsAShardItsRunsInParts) {
  start(2, {.overcommit = true});
  create("r", 3 * kRunsInPart << 18U);
  kill_leader();
  await_views();
  for (const FakeShard& one : shards) EXPECT_EQ(one.most_runs_at_once, kRunsInPart);
  expect_views_agree();
}

TEST_F(LargeTable, AShardThatWaitsForAPartIsSpokenToAndGetsWhatChangesMeanwhile) {
  start(3, {.overcommit = true});
  const Range keys = create_keys("r", 3 * kRunsInPart << 18U);
  kill_leader();
  FakeShard& slow = shard("s0");
  step();  // It joins, and its first part is sent.
  const LinkId link = slow.link;
  leader().network.link(link).backlog = SIZE_MAX;
  run_until([&] { return has_view(shard("s1")) && has_view(shard("s2")); });
  ASSERT_NE(slow.runs_in_parts.first_from(keys.first), nullptr);
  const Range sent = slow.runs_in_parts.first_from(keys.first)->range;
  const Placement before = table().runs().find(sent.first)->value;

  slow.reaches_directory = false;
  run_for(100ms);
  EXPECT_GE(leader().network.take<ViewPart>(link).size(), 3);
  slow.reaches_directory = true;
  copying = false;
  kill(name_of(before.primary == slow.join.shard ? before.backup : before.primary));
  run_until([&] { return table().runs().find(sent.first)->value != before; });
  ASSERT_FALSE(has_view(slow));
  leader().network.link(link).backlog = 0;
  await_views();
  run_until([&] { return table().copies_on_evicted_shards() == 0; });
  expect_views_agree();
}

TEST_F(LargeTable, ASnapshotIsEncodedBitByBitAndIsStillOfOneMoment) {
  settings.snapshot_log_bytes = UINT32_MAX;
  start(3, {.overcommit = true});
  const Range keys = create_keys("r", 1ULL << 34U);
  const Range dropped = create_keys("dropped", 1ULL << 28U);
  stop_directories();
  StoredTable stored(etcd, 1);
  std::string whole;
  const Duration for_all = time_taken_by([&] { whole = encoding_of(stored.table); });

  Duration longest = stored.commit();
  stored.log->record(DropRegion{region_of(dropped.first)});
  for (uint64_t round = 1; stored.log->head().snapshot.chunks == 0; ++round) {
    for (const PageKey key : {keys.first + round, keys.end - (round << 19U)}) stored.move_page(key);
    longest = std::max(longest, stored.commit());
  }
  EXPECT_LT(longest, for_all / 4);
  EXPECT_TRUE(encoding_of(StoredTable(etcd, 1).table) == encoding_of(stored.table));

  Table snapshot;
  const SnapshotName name = stored.log->head().snapshot;
  for (uint32_t chunk = 0; chunk < name.chunks; ++chunk) {
    const LogEntry entry = decode_entry(etcd.keys.at(StoreKeys(PoolId{1}).chunk(name.index, chunk))).value();
    for (const Change& change : entry.changes) snapshot.restore(change);
  }
  EXPECT_TRUE(encoding_of(snapshot) == whole);
}

TEST_F(LargeTable, ThousandsOfSingleMovesInOneExtentDoNotHoldUpTheRebalancer) {
  start(3, {.capacity_pages = 1U << 22U});
  const Range keys = create_keys("r", 1U << 20U);
  ASSERT_GT(table().extent_of(keys.first).size(), 12'000);
  stop_directories();
  StoredTable stored(etcd, UINT64_MAX);
  for (PageKey key = keys.first; key < keys.first + 12'000; key += 2) stored.move_page(key);
  while (stored.log->has_work()) stored.commit();
  add_directory();
  add_server("new", {.capacity_pages = 1U << 22U});
  run_until([&] { return find_leader() != nullptr; });
  Duration longest{};
  for (const Instant end = now + 30s; copies_moved == 0 && now < end;)
    longest = std::max(longest, time_taken_by([&] { step(); }));
  EXPECT_GT(copies_moved, 0);
  EXPECT_LT(longest, settings.takeover);
}

}  // namespace
}  // namespace pagepool
