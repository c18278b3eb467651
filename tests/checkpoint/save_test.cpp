#include <sys/wait.h>

#include <csignal>
#include <future>

#include "client/bulk/conveyor.h"
#include "tests/checkpoint/saved.h"

namespace pagepool {
namespace {

using Checkpoints = Saved;

TEST_F(Checkpoints, PagesAndVersionsComeBackAndUnwrittenPagesTakeNoBytes) {
  const CheckpointResult result = save();
  EXPECT_TRUE(result.complete);
  EXPECT_EQ(result.written, 1000U);
  ASSERT_EQ(files().size(), 2U);
  EXPECT_EQ(fs::file_size(files().front()), (1000 + 4) * kPageSize);
  EXPECT_EQ(verify_checkpoint(folder).copied, 1000U);

  client.drop_region("table");
  EXPECT_TRUE(client.restore(folder, "table").complete);
  EXPECT_EQ(contents_of("table"), original);
  const Region back = client.open_region("table");
  EXPECT_EQ(back.pages, region.pages);
  EXPECT_EQ(client.write_if(back, 100, Page{}, 5).version, 6U);
}

TEST_F(Checkpoints, ANewOneReplacesTheLastAndNothingElse) {
  save();
  write_text(folder + "/pagepool-notes", "mine");
  change(2);
  save();
  EXPECT_EQ(files().size(), 3U);
  EXPECT_EQ(file_contents(folder + "/pagepool-notes"), "mine");

  client.create_region("other", 1);
  EXPECT_TRUE(throws(Status::exists, "of region table", [&] { client.checkpoint("other", folder); }));
  EXPECT_EQ(restored(), contents_of("table"));
}

TEST_F(Checkpoints, AWriteToAnyPageDuringASaveIsLeftOut) {
  Client narrow({.config = pool.config(), .max_in_flight = 3});
  // One that is saved already, one that is yet to be read, and two that were never written.
  for (const uint64_t page : {0, 1498, 2, 1999}) {
    const Contents before = contents_of("table");
    EXPECT_TRUE(narrow.checkpoint("table", folder, after(1, [&] { change(page); })).complete);
    EXPECT_EQ(restored(), before);
  }
}

TEST_F(Checkpoints, WithNoSnapshotAWriteToAnyPageFailsItAndLeavesTheLastOne) {
  save();
  // One that is saved already, one that is yet to be read, and two that were never written.
  for (const uint64_t page : {0, 1498, 2, 1999}) {
    EXPECT_TRUE(throws(Status::conflict, "region table was written while",
                       [&] { save_in_two_parts([&] { change(page); }); }));
    EXPECT_EQ(restored(), original);
    EXPECT_EQ(files().size(), 2U);
  }
}

TEST_F(Checkpoints, AWriteOfTheSameBytesCountsToo) {
  const auto rewrite = [&] { ASSERT_TRUE(client.write(region, 0, page_of_words(1)).ok()); };
  EXPECT_EQ(thrown_by([&] { save_in_two_parts(rewrite); }), Status::conflict);
}

TEST_F(Checkpoints, PartsShareTheWrittenPagesAndARestoreMayUseAnotherNumber) {
  for (const uint32_t part : {2, 1, 3}) {
    EXPECT_TRUE(throws(Status::invalid, "pagepool-manifest", [&] { verify_checkpoint(folder); }));
    const CheckpointResult result = save(part, 3);
    EXPECT_EQ(result.complete, part == 3);
    EXPECT_NEAR(result.copied, 333, 10);
  }
  for (const uint32_t part : {2, 4, 1, 3}) {
    EXPECT_FALSE(can_open("copy"));
    EXPECT_EQ(client.restore(folder, "copy", {part, 4}).complete, part == 3);
  }
  EXPECT_EQ(contents_of("copy"), original);

  for (uint32_t part = 1; part <= 9; ++part) client.restore(folder, "more parts than blocks", {part, 9});
  EXPECT_EQ(contents_of("more parts than blocks"), original);
}

TEST_F(Checkpoints, TheLastPartWaitsForTheOthers) {
  std::future<CheckpointResult> first;
  int calls_when_done = 0;
  const auto start_first = [&](uint64_t done, uint64_t total) {
    if (done == total && ++calls_when_done == 3)
      first = std::async(std::launch::async, [&] { return save(1, 2); });
  };
  EXPECT_TRUE(client.checkpoint("table", folder, {.part = 2, .parts = 2, .progress = start_first}).complete);
  EXPECT_FALSE(first.get().complete);
  EXPECT_EQ(restored(), original);
}

TEST_F(Checkpoints, PartsInFoldersThatAreNotSharedDoNotAllSucceed) {
  save(1, 2);
  folder = scratch / "elsewhere";
  EXPECT_TRUE(misses(1, 2));
}

TEST_F(Checkpoints, AWriteBetweenPartsFailsTheLastAndTheNextRoundSucceeds) {
  save();
  save(1, 3);
  change(0);
  save(2, 3);
  EXPECT_TRUE(misses(1, 3));
  EXPECT_EQ(restored(), original);
  for (const uint32_t part : {2, 1, 3}) EXPECT_EQ(save(part, 3).complete, part == 3);
  EXPECT_EQ(restored(), contents_of("table"));
}

TEST_F(Checkpoints, APartThatACrashLeftDoesNotFailTheNextRound) {
  save();
  for (const uint32_t left : {1, 2}) {
    change(0);
    save(left, 3);
    drop_and_restore();
    for (const uint32_t part : {3 - left, left, 3U}) EXPECT_EQ(save(part, 3).complete, part == 3);
    EXPECT_EQ(restored(), original);
    EXPECT_EQ(files().size(), 4U);
  }
}

TEST_F(Checkpoints, AWriteToAnEarlierPartsPagesFailsTheLastPart) {
  save(1, 2);
  CheckpointOptions last = after(1, [&] { change(0); });
  last.part = last.parts = 2;
  EXPECT_TRUE(throws(Status::conflict, "was written", [&] { client.checkpoint("table", folder, last); }));
  EXPECT_TRUE(files().empty());
}

TEST_F(Checkpoints, APartThatIsOvertakenByANewCheckpointFails) {
  const auto overtake = [&] {
    change(0);
    save();
  };
  EXPECT_EQ(thrown_by([&] { client.checkpoint("table", folder, after(1, overtake)); }), Status::conflict);
  EXPECT_EQ(restored(), contents_of("table"));
}

TEST_F(Checkpoints, APartThatRanTwiceCannotSpoilTheCheckpointWhenItWakes) {
  const auto again = [&] {
    EXPECT_TRUE(save().complete);
    change(1498);
  };
  Client narrow({.config = pool.config(), .max_in_flight = 3});  // It has yet to read that page.
  EXPECT_EQ(thrown_by([&] { narrow.checkpoint("table", folder, after(1, again)); }), Status::conflict);
  EXPECT_EQ(restored(), original);
}

TEST_F(Checkpoints, PartsThatDisagreeAreRefused) {
  save(1, 2);
  save(2, 3);
  EXPECT_TRUE(misses(1, 3));
  EXPECT_TRUE(throws(Status::invalid, "no part 0", [&] { save(0, 2); }));
  EXPECT_TRUE(throws(Status::invalid, "no part 3", [&] { save(3, 2); }));
}

TEST_F(Checkpoints, AnInterruptionEndsTheWaitForOtherParts) {
  EXPECT_TRUE(misses(1, 2));  // So its own file is saved, and it only waits.
  bool waits = false;
  const CheckpointOptions options{2, 2, 1h, [&](uint64_t /*done*/, uint64_t /*total*/) { waits = true; }};
  {
    const InterruptCheck check([&] { return waits; });
    EXPECT_EQ(thrown_by([&] { client.checkpoint("table", folder, options); }), Status::interrupted);
  }
  save(1, 2);
  EXPECT_EQ(save(2, 2).copied, 0U);
  EXPECT_EQ(restored(), original);
}

TEST_F(Checkpoints, APartWhoseFileHasGoneIsNotCountedAndIsSavedAgain) {
  save();
  for (const uint32_t gone : {1U, 2U}) {
    const Contents last = contents_of("table");
    change(0);
    save(1, 3);
    save(2, 3);
    const auto is_of_part = [&](const fs::path& file) {
      return file.filename() == fmt::format("{}.saved", gone);
    };
    const std::vector<fs::path> saved = files();
    ASSERT_EQ(std::ranges::count_if(saved, is_of_part), 1);
    fs::remove(*std::ranges::find_if(saved, is_of_part));
    EXPECT_TRUE(misses(gone, 3));
    EXPECT_EQ(restored(), last);
    EXPECT_GT(save(gone, 3).copied, 0U);
    EXPECT_TRUE(save(3, 3).complete);
    EXPECT_EQ(restored(), contents_of("table"));
  }
}

TEST_F(Checkpoints, APartWhoseFileIsCutIsNotCountedAndIsSavedAgain) {
  save(1, 2);
  fs::resize_file(files().front(), kPageSize);
  EXPECT_TRUE(misses(1, 2));
  save(1, 2);
  EXPECT_EQ(save(2, 2).copied, 0U);
  EXPECT_EQ(restored(), original);
}

TEST_F(Checkpoints, AnIdleChildThatWasForkedDuringASaveHoldsUpNoOther) {
  pid_t child = 0;
  const auto fork_and_stop = [&] {
    child = fork();
    while (child == 0) pause();
    throw Interruption{};
  };
  EXPECT_THROW(client.checkpoint("table", folder, after(1, fork_and_stop)), Interruption);
  ASSERT_GT(child, 0);
  EXPECT_EQ(thrown_by([&] { save(); }), Status::ok);
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

TEST(Blocks, AChildSharesNoMemoryThatTheDiskMayBeUsing) {
  const BlockPointer block = make_block();
  block->count = 7;
  EXPECT_EXIT(_exit(static_cast<int>(block->count)), testing::ExitedWithCode(0), "");
  EXPECT_EQ(block->count, 7U);
}

TEST_F(Checkpoints, ARegionThatIsOpenIsSavedWithNoDirectory) {
  save();
  drop_and_restore();  // So the save must know its family.
  change(0);
  const Contents changed = contents_of("table");
  pool.signal("d0", SIGKILL);
  EXPECT_EQ(thrown_by([&] { save(); }), Status::ok);
  pool.restart("d0");
  EXPECT_EQ(restored(), changed);
}

TEST_F(Checkpoints, AnUnfinishedRestoreIsNotSaved) {
  save();
  client.restore(folder, "copy", {1, 2});
  EXPECT_TRUE(
      throws(Status::unavailable, "being restored", [&] { client.checkpoint("copy", scratch / "half"); }));
}

TEST_F(Checkpoints, AClientWithFewPlacesWillDo) {
  Client narrow({.config = pool.config(), .max_in_flight = 3});
  narrow.checkpoint("table", folder);
  narrow.restore(folder, "copy");
  EXPECT_EQ(contents_of("copy"), original);
}

struct LongCheckpoints : Saved {
  LongCheckpoints() : Saved(9000) {}

  void interrupt_saving() {
    EXPECT_THROW(client.checkpoint("table", folder, after(5000, [] { throw Interruption{}; })), Interruption);
  }
  void drain_and_crash(const std::string& name, const std::string& drained) {
    pool.json({"drain", drained, "--wait"});
    pool.json({"drain", drained, "--cancel"});
    pool.signal(pool.json({"locate", name, "8998"}).at("primary"), SIGKILL);
  }
};

TEST_F(LongCheckpoints, AnInterruptedOneGoesOnFromItsLastFile) {
  interrupt_saving();
  EXPECT_LT(save().copied, 2000U);
  EXPECT_EQ(restored(), original);
}

TEST_F(LongCheckpoints, AFileThatHasGoneIsSavedAgain) {
  interrupt_saving();
  fs::remove(files().front());
  EXPECT_EQ(save().copied, 6000U);
  EXPECT_EQ(restored(), original);
}

TEST_F(LongCheckpoints, AnInterruptedOneBeginsAnewAfterAWrite) {
  interrupt_saving();
  change(0);
  EXPECT_EQ(save().copied, 6000U);
  EXPECT_EQ(restored(), contents_of("table"));
}

TEST_F(LongCheckpoints, AnInterruptedRestoreIsClosedUntilItIsRunAgain) {
  save();
  EXPECT_THROW(client.restore(folder, "copy", after(3000, [] { throw Interruption{}; })), Interruption);
  pool.signal("d0", SIGKILL);
  pool.restart("d0");
  EXPECT_TRUE(throws(Status::unavailable, "being restored", [&] { client.open_region("copy"); }));
  EXPECT_EQ(client.list_regions().size(), 1U);
  EXPECT_EQ(client.list_unfinished_restores().at(0).name, "copy");
  EXPECT_LE(client.restore(folder, "copy").copied, 3000U);
  EXPECT_EQ(contents_of("copy"), original);
}

TEST_F(LongCheckpoints, MovesAndACrashDoNotFailASave) {
  client.checkpoint("table", folder, after(1, [&] { drain_and_crash("table", "s0"); }));
  EXPECT_EQ(restored(), original);
}

TEST_F(LongCheckpoints, MovesAndACrashDoNotFailARestore) {
  save();
  client.restore(folder, "copy", after(1, [&] { drain_and_crash("copy", "s0"); }));
  EXPECT_EQ(contents_of("copy"), original);
}

struct VastCheckpoints : Saved {
  VastCheckpoints() : Saved(1, {"--overcommit"}) {}
};

TEST_F(VastCheckpoints, AMostlyEmptyRegionOf40TerabytesTakesAFewPages) {
  const Region vast = client.create_region("vast", 10'000'000'000);
  for (const uint64_t page : {uint64_t{0}, uint64_t{1} << 32U, vast.pages - 1}) {
    ASSERT_TRUE(client.write(vast, page, page_of_words(page)).ok());
  }
  client.checkpoint("vast", folder);
  EXPECT_EQ(fs::file_size(files().front()), 4 * kPageSize);
  client.drop_region("vast");
  client.restore(folder, "vast");
  Page last{};
  EXPECT_EQ(client.read(client.open_region("vast"), vast.pages - 1, last).version, 1U);
  EXPECT_EQ(last, page_of_words(vast.pages - 1));
}

}  // namespace
}  // namespace pagepool
