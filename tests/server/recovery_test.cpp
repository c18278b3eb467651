// What a new process makes of the memory that a killed one has left.
#include "server/store/recovery.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "tests/server/released_memory.h"

namespace pagepool {
namespace {

using testing::AllOf;
using testing::AnyOf;
using testing::HasSubstr;
using testing::Not;

constexpr ShardId kOld{1};
constexpr ShardId kNew{2};
const ShardProfile kProfile{.server = "s0", .shards = 1};

std::vector<std::byte> filled(uint64_t byte) { return std::vector(kPageSize, static_cast<std::byte>(byte)); }

WriteRecord record_of(PageKey key, uint64_t client, size_t findings = 0) {
  WriteRecord record{key, ClientId{client}, client + 100, client + 200};
  while (record.findings.size() < findings) record.findings.push_back(record.findings.size() + 7);
  return record;
}

bool put(Copies& copies, PageKey key, uint64_t count, const std::vector<WriteRecord>& records = {}) {
  return copies.put(key, {{Epoch{1}, count}, page_checksum(key, filled(count))}, filled(count), records);
}

bool patch(Copies& copies, const WriteRecord& record) {
  std::vector<std::byte> patches;
  for (const uint32_t offset : {8, 4000})
    Step{Operation::write_range, offset, Bytes(filled(99)).first(16)}.append_to(patches);
  const StoredPage page = copies.pages.find(record.key).value_or(StoredPage::unwritten(record.key));
  const Version base = page.stamp.version;
  return copies.patch(base, {{Epoch{1}, base.count + 1}, page.checksum_after(patches)}, patches, record);
}

std::string describe(const Copies& copies) {
  std::string text;
  for (const auto& [key, version] : copies.pages.versions_in(kEverything)) {
    const StoredPage page = copies.pages.find(key).value();
    text += fmt::format("page {} at {} has {:x} for {:x}, suspect {}\n", key, version.count,
                        page_checksum(key, page.data), page.stamp.checksum, copies.pages.is_suspect(key));
  }
  std::vector<WriteRecord> records;
  copies.records.append_to(records, kEverything);
  for (const WriteRecord& each : records) {
    text +=
        fmt::format("write {} of {} to {} made {}, conflict {}, found {}\n", each.sequence, raw(each.client),
                    each.key, each.version, each.conflict, fmt::join(each.findings, " "));
  }
  return text;
}

/// One start of a shard's store.
struct Process {
  explicit Process(HeapBlocks& blocks, const ShardProfile& profile = kProfile)
      : frames(blocks, 10'000), found(recover_memory(frames, retained, profile)) {}
  void admit() { start_empty(frames, kProfile); }

  Copies join(ShardId id) {
    Copies copies(frames, id);
    copies.notes.set_standing({{LifeId{5}, {6, raw(id)}}, 7ms, 8});
    return copies;
  }
  std::string inherited(ShardId id) {
    const auto loan = retained.lend(id, kEverything, kNoShard);
    return loan ? describe(*loan->copies.lock()) : "";
  }
  std::string inherited() { return inherited(kOld) + "and\n" + inherited(kNew); }

  FramePool frames;
  RetainedCopies retained;
  Recovered found;
};

/// Makes each kind of change, and adds to `states` what the store holds at first and after each.
void make_changes(HeapBlocks& blocks, std::vector<std::string>& states) {
  states.emplace_back("and\n");
  Process process(blocks);
  Copies old = process.join(kOld);
  Copies own = process.join(kNew);
  const auto done = [&](bool is_stored) {
    EXPECT_TRUE(is_stored);
    states.push_back(describe(old) + "and\n" + describe(own));
    EXPECT_NE(states.back(), states.end()[-2]);
  };
  const auto reuse = [&](PageKey key, uint64_t count, bool takes_records) {
    own.take_matching(old, only(key), std::vector<PageVersion>{{key, {Epoch{1}, count}}}, takes_records);
    done(true);
  };
  done(put(old, 1, 1, {record_of(1, 1)}));
  done(put(old, 1, 2, {record_of(1, 2)}));
  done(patch(old, record_of(1, 3, 15)));
  done(patch(old, record_of(2, 4, 1)));
  done(put(old, 2, 5, {record_of(2, 5), record_of(2, 6, 3), record_of(2, 7, 2)}));
  done(old.keep({3, ClientId{8}, 1, 0, {4}, true}));
  done(old.put_unchecked(4, {{Epoch{1}, 1}, 0}, filled(1), std::vector{record_of(4, 9)}));
  done(put(old, 5, 1, {record_of(5, 10)}));
  reuse(1, 3, true);
  done(put(own, 2, 1));
  reuse(2, 5, true);
  reuse(3, 0, true);
  reuse(4, 1, true);
  done(put(own, 5, 2));
  reuse(5, 2, false);
}

std::string make_changes(HeapBlocks& blocks) {
  std::vector<std::string> states;
  make_changes(blocks, states);
  return states.back();
}

TEST(Recovery, AKillAtAnyStoreLeavesAChangeWholeOrUndone) {
  std::vector<std::string> states;
  HeapBlocks undisturbed;
  make_changes(undisturbed, states);
  for (int stores = 0;; ++stores) {
    HeapBlocks blocks;
    std::vector<std::string> reached;
    if (!blocks.kill_after(stores, [&] { make_changes(blocks, reached); })) {
      EXPECT_GT(stores, 200);
      EXPECT_EQ(Process(blocks).inherited(), states.back());
      return;
    }
    for (int more = 0; blocks.kill_after(more, [&] { const Process killed_as_it_starts(blocks); });) ++more;
    Process next(blocks);
    ASSERT_EQ(next.found.loss + next.found.refusal, "") << "after " << stores;
    ASSERT_THAT(next.inherited(), AnyOf(reached.back(), states.at(reached.size()))) << "after " << stores;
  }
}

/// Kills a process at each of its stores, and lets `alter` have the memory before the next one starts.
void expect_whole_changes_after(const std::function<void(HeapBlocks&, size_t stores)>& alter) {
  std::vector<std::string> states;
  HeapBlocks undisturbed;
  make_changes(undisturbed, states);
  for (int stores = 0;; ++stores) {
    HeapBlocks blocks;
    std::vector<std::string> reached;
    if (!blocks.kill_after(stores, [&] { make_changes(blocks, reached); })) return;
    alter(blocks, stores);
    ASSERT_THAT(Process(blocks).inherited(), AnyOf(reached.back(), states.at(reached.size())))
        << "after " << stores;
  }
}

TEST(Recovery, AKillAndAFlipInTheRedoSlotLeaveAChangeWholeOrUndone) {
  for (const size_t at : {offsetof(Root, redo), offsetof(Root, totals) + offsetof(MemoryTotals, have_passed),
                          offsetof(Root, redo) + offsetof(MemoryChange::Shape, has_cell)})
    expect_whole_changes_after(
        [&](HeapBlocks& blocks, size_t /*stores*/) { blocks.root()[at] ^= std::byte{1}; });
  expect_whole_changes_after([](HeapBlocks& blocks, size_t stores) {
    blocks.root()[offsetof(Root, redo) + stores % (sizeof(MemoryChange) + 7)] ^= std::byte{1} << (stores % 8);
  });
}

TEST(Recovery, AKillOfTheLastReleaseLeavesAChangeWholeOrUndone) {
  expect_whole_changes_after([](HeapBlocks& blocks, size_t /*stores*/) { make_released(blocks); });
}

TEST(Recovery, ACopyFromAnyEarlierMomentLeavesNoCopy) {
  const auto change = [](HeapBlocks& blocks) {
    Process process(blocks);
    Copies copies = process.join(kOld);
    for (const uint64_t client : {1, 2}) ASSERT_TRUE(copies.keep(record_of(1, client)));
    blocks.between_stores = nullptr;
    ASSERT_TRUE(copies.keep(record_of(1, 3)));
  };
  HeapBlocks blocks;
  std::vector<std::vector<std::byte>> copies;
  blocks.between_stores = [&] { copies.emplace_back(blocks.root().begin(), blocks.root().end()); };
  change(blocks);
  const uint64_t counterfoil = *blocks.counterfoil;
  for (const auto& copy : copies) {
    copy_bytes(blocks.root(), copy);
    *blocks.counterfoil = counterfoil;
    for (int more = 0; blocks.kill_after(more, [&] { const Process killed_as_it_starts(blocks); });) ++more;
    ASSERT_EQ(Process(blocks).retained.size(), 0);
  }
  copy_bytes(blocks.root(), copies.back());
  EXPECT_THAT(Process(blocks).found.loss, HasSubstr("put back from a copy"));
  Process(blocks).admit();
  change(blocks);
  EXPECT_EQ(Process(blocks).retained.size(), 1);
}

TEST(Recovery, DistrustedMemoryIsLeftAsItIs) {
  HeapBlocks blocks;
  const std::string state = make_changes(blocks);
  const uint64_t counterfoil = *blocks.counterfoil;
  *blocks.counterfoil = 0;
  for (int start = 0; start < 2; ++start) ASSERT_THAT(Process(blocks).found.loss, HasSubstr("put back"));
  *blocks.counterfoil = counterfoil;
  EXPECT_EQ(Process(blocks).inherited(), state);
}

TEST(Recovery, DraftsOutgrowTheRootAndGiveTheirFramesBack) {
  HeapBlocks blocks;
  {
    Process first(blocks);
    const Copies copies = first.join(kOld);
    for (uint64_t id = 1; id <= 20; ++id) {
      UnfinishedWrite write{id, record_of(id, 1), {{Epoch{1}, 201}, page_checksum(id, filled(id))}};
      blocks.is_exhausted = id == 1;
      ASSERT_TRUE(copies.drafts.add(kOld, write, filled(id)));
      if (id % 7 == 6) copies.drafts.erase(write);
    }
  }
  Process next(blocks);
  UnfinishedWrite later;
  ASSERT_TRUE(next.frames.drafts().add(kNew, later, filled(99)));
  for (PageKey key = 1; key <= 20; ++key) {
    const auto made = next.retained.draft(kOld, key, {Epoch{1}, 201}, next.frames).value();
    EXPECT_EQ(made && made->pages.find(key).value().intact(), key % 7 != 6) << key;
  }
  next.frames.drafts().erase(later);
  next.retained.keep_only({});
  for (const Instant now : {Instant{1h}, Instant{2h}}) {
    while (next.frames.tidy(now) <= now) {
    }
  }
  EXPECT_TRUE(blocks.held.empty());
}

enum class DraftKind : uint8_t { kPatches, kPage, kConflict };

/// The second write to page 1, whose first filled it with ones.
UnfinishedWrite add_draft(Copies& copies, DraftKind kind, size_t findings) {
  const StoredPage page = copies.pages.find(1).value();
  UnfinishedWrite write{
      1, record_of(1, 2, findings), {{Epoch{1}, 2}, page_checksum(1, filled(2))}, page.stamp.version};
  write.record.version = 2;
  write.record.conflict = kind == DraftKind::kConflict;
  if (kind == DraftKind::kPatches) {
    Step{Operation::write_range, 8, Bytes(filled(2)).first(100)}.append_to(write.patches);
    write.stamp.checksum = page.checksum_after(write.patches);
  }
  EXPECT_TRUE(
      copies.drafts.add(kOld, write, kind == DraftKind::kPage ? filled(2) : std::vector<std::byte>{}));
  return write;
}

/// Returns what the next process finds, and whether the kill came in time.
std::pair<std::string, bool> kill_in_finish(DraftKind kind, size_t findings, int stores) {
  HeapBlocks blocks;
  bool is_killed = false;
  {
    Process first(blocks);
    Copies copies = first.join(kOld);
    EXPECT_TRUE(put(copies, 1, 1));
    UnfinishedWrite write = add_draft(copies, kind, findings);
    is_killed = blocks.kill_after(stores, [&] { EXPECT_TRUE(copies.finish(write)); });
  }
  Process next(blocks);
  EXPECT_EQ(next.found.loss + next.found.refusal, "");
  const auto made = next.retained.draft(kOld, 1, {Epoch{1}, 2}, next.frames).value();
  return {next.inherited(kOld) + (made ? "and a draft of " + describe(*made) : ""), is_killed};
}

TEST(Recovery, AKillAsAWriteIsFinishedLeavesEitherItsDraftOrItsPageAndRecord) {
  for (const DraftKind kind : {DraftKind::kPatches, DraftKind::kPage, DraftKind::kConflict}) {
    for (const size_t findings : {1, 15}) {
      const std::string before = kill_in_finish(kind, findings, 0).first;
      const std::string after = kill_in_finish(kind, findings, INT_MAX).first;
      EXPECT_EQ(before.find("draft") != std::string::npos, kind != DraftKind::kConflict) << before;
      EXPECT_THAT(before, Not(HasSubstr("write 102")));
      EXPECT_THAT(after, AllOf(HasSubstr("write 102"), Not(HasSubstr("draft"))));
      for (int stores = 1;; ++stores) {
        const auto [found, is_killed] = kill_in_finish(kind, findings, stores);
        ASSERT_THAT(found, AnyOf(before, after)) << "after " << stores;
        if (!is_killed) break;
      }
    }
  }
}

TEST(Ledger, AFinishedDraftGivesBackEachCellThatItsRecordDoesNotKeep) {
  HeapBlocks blocks;
  Process process(blocks);
  Copies copies = process.join(kOld);
  ASSERT_TRUE(put(copies, 1, 1));
  blocks.is_exhausted = true;
  for (size_t count = 0; count < kLeastRootSize / sizeof(Cell) + kBlockSize / sizeof(Cell); ++count) {
    UnfinishedWrite write = add_draft(copies, DraftKind::kConflict, 15);
    ASSERT_TRUE(write.note != kNoCell && copies.finish(write)) << count;
    copies.drafts.erase(write);
    copies.records.erase(only(1));
  }
}

TEST(Recovery, AMissingBlockIsNoticedAndTheMemoryCanBeUsedAgain) {
  HeapBlocks blocks;
  make_changes(blocks);
  blocks.release(blocks.held.at(0));
  ASSERT_EQ(Process(blocks).found.loss, "is damaged");
  Process(blocks).admit();
  const std::string state = make_changes(blocks);
  EXPECT_EQ(Process(blocks).inherited(), state);
}

TEST(Recovery, TwoBitsInAnythingButAPageOrTheVersionAreHarmless) {
  HeapBlocks sample;
  const std::string state = make_changes(sample);
  std::vector<std::pair<bool, size_t>> places;  // Whether it is in the root, and where.
  for (size_t at = 0; at < offsetof(Root, redo) + offsetof(RedoSlot, bytes); at += 4)
    places.emplace_back(true, at);
  for (size_t at = 0; at < 16 * sizeof(Cell); at += 7) places.emplace_back(true, sizeof(Root) + at);
  for (size_t at = 0; at < 12 * sizeof(Stamp); at += 5) places.emplace_back(false, at);
  for (const auto& [is_in_root, at] : places) {
    for (const std::byte bits : {std::byte{1}, std::byte{3}}) {
      HeapBlocks blocks;
      make_changes(blocks);
      (is_in_root ? blocks.root().data() : blocks.held.at(0))[at] ^= bits;
      Process next(blocks);
      const bool is_told = !next.found.loss.empty() || !next.found.refusal.empty();
      ASSERT_EQ(next.inherited(), is_told ? "and\n" : state) << at;
      ASSERT_EQ(next.retained.size(), is_told ? 0 : 2) << at;
      ASSERT_EQ(is_told, is_in_root && at == offsetof(Root, version) && bits == std::byte{3}) << at;
    }
  }
}

TEST(Recovery, MemoryOfAnotherShardOrFormatIsRefusedAndLeftAlone) {
  HeapBlocks blocks;
  const std::string state = make_changes(blocks);
  EXPECT_EQ(Process(blocks, {.server = "s0", .shards = 2}).found.refusal,
            "belongs to shard 0 of s0 with --shards 1, and not to shard 0 of s0 with --shards 2");
  ++MemoryMap(blocks.root()).root().version;
  EXPECT_THAT(Process(blocks).found.refusal, HasSubstr("version 2 of the memory format"));
  --MemoryMap(blocks.root()).root().version;
  EXPECT_EQ(Process(blocks).inherited(), state);
}

TEST(Recovery, APageThatWasFoundDamagedIsStillASuspect) {
  HeapBlocks blocks;
  {
    Process first(blocks);
    Copies copies = first.join(kOld);
    ASSERT_TRUE(copies.pages.put(1, {{Epoch{1}, 1}, 0}, filled(1)));
    ASSERT_FALSE(copies.pages.check(1));
  }
  EXPECT_THAT(Process(blocks).inherited(), HasSubstr("suspect true"));
}

TEST(Recovery, RecordsOutgrowTheRootAndGiveTheirFramesBack) {
  HeapBlocks blocks;
  std::string state;
  {
    Process first(blocks);
    Copies copies = first.join(kOld);
    for (uint64_t step = 1; step <= 1200; ++step) {
      const PageKey key = step * 7919 % 2000;
      ASSERT_TRUE(put(copies, key, 1, {record_of(key, step, step % 5)}));
    }
    state = describe(copies);
  }
  {
    Process second(blocks);
    EXPECT_EQ(second.inherited(kOld), state);
    EXPECT_EQ(second.frames.used(), 1200);
    second.retained.keep_only({});
    for (Instant now{}; now != kNever;) now = second.frames.tidy(now);
    EXPECT_TRUE(blocks.held.empty());
  }
  const Process third(blocks);
  EXPECT_EQ(third.found.loss, "");
  EXPECT_EQ(third.retained.size(), 0);
}

TEST(Ledger, KeepsItsFramesFromSweepToSweepUntilWritesStop) {
  HeapBlocks blocks;
  Process process(blocks);
  Copies copies = process.join(kOld);
  Instant now{};
  const auto sweep = [&] {
    while (copies.records.sweep([](const WriteRecord& /*record*/) { return true; })) {
    }
    for (now += 200ms; process.frames.tidy(now) == now;) {
    }
  };
  for (int round = 0; round < 10; ++round) {
    for (uint64_t client = 1; client <= 2000; ++client) ASSERT_TRUE(copies.keep(record_of(client, client)));
    sweep();
    ASSERT_EQ(blocks.held.size(), 1);
  }
  for (int round = 0; round < 15; ++round) sweep();
  EXPECT_TRUE(blocks.held.empty());
  EXPECT_EQ(Process(blocks).found.loss, "");
}

TEST(Recovery, NeighbouringRunsWithOneFormerReplicaNeedNoMoreMemory) {
  HeapBlocks blocks;
  blocks.is_exhausted = true;
  {
    Process first(blocks);
    Copies copies = first.join(kOld);
    for (PageKey key = 0; key < 2000; ++key) copies.notes.set_former(only(key ^ 1U), ShardId{9});
  }
  Process next(blocks);
  const auto copies = next.retained.lend(kOld, kEverything, kNoShard).value().copies.lock();
  EXPECT_EQ(copies->notes.not_under(ShardId{9}, {0, 2001}), std::vector{only(2000)});
}

TEST(Recovery, WithNoMemoryAWriteIsRefusedWholeAndPlacementsStillFit) {
  HeapBlocks blocks;
  std::string state;
  {
    Process first(blocks);
    Copies copies = first.join(kOld);
    ASSERT_TRUE(put(copies, 1, 1));
    blocks.is_exhausted = true;
    while (first.frames.take()) {
    }
    uint64_t count = 2;
    while (put(copies, 1, count, {record_of(1, count)})) ++count;
    EXPECT_GT(count, 300);
    EXPECT_EQ(copies.pages.find(1).value().stamp.version.count, count - 1);
    for (PageKey key = 0; key < 100; ++key) copies.notes.set_former(only(key), ShardId{9});
    state = describe(copies);
  }
  EXPECT_EQ(Process(blocks).inherited(kOld), state);
}

// If this fails, the format has changed: see docs/internals/formats.md.
TEST(Recovery, TheFormatIsThatOfVersion1) {
  const Stamp stamp{1, {Epoch{2}, 3}, 4, 5, 1};
  const Cell cell{ShardId{1}, ShardId{2}, 3, NoteKind::kLineage, 5, 6, 7, {8, 9, 10, 11, 12, 13}};
  EXPECT_EQ(digest_of(stamp) + digest_of(cell), 11992409160193192803U);
  HeapBlocks blocks;
  make_changes(blocks);
  const auto sum = [&] {
    return crc32c({blocks.held.at(0), kStampPages * kPageSize}, crc32c(blocks.root()));
  };
  EXPECT_EQ(sum(), 1571026436U);
  make_released(blocks);
  EXPECT_EQ(sum(), 4190486461U);
}

}  // namespace
}  // namespace pagepool
