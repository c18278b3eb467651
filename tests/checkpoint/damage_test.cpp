// Saves whose files go bad before the checkpoint is complete, and what tells one region's files from
// another's.
#include "client/checkpoint/plan.h"
#include "client/issuers.h"
#include "runtime/config.h"
#include "tests/checkpoint/saved.h"

namespace pagepool {
namespace {

struct DamagedSaves : Saved {
  DamagedSaves() : Saved(9000) {
    save();
    change(0);
  }

  /// Flips a bit in the first page of the one file whose name begins so.
  void damage(const std::string& name) {
    const auto is_meant = [&](const fs::path& file) { return file.filename().string().starts_with(name); };
    const std::vector<fs::path> all = files();
    ASSERT_EQ(std::ranges::count_if(all, is_meant), 1);
    flip_bit(*std::ranges::find_if(all, is_meant), kPageSize);
  }
};

TEST_F(DamagedSaves, AResumedOneSavesADamagedFileAgain) {
  EXPECT_THROW(client.checkpoint("table", folder, after(5000, [] { throw Interruption{}; })), Interruption);
  damage("1.saved");
  EXPECT_EQ(save().copied, 6000U);
  EXPECT_EQ(restored(), contents_of("table"));
}

TEST_F(DamagedSaves, TheLastPartSavesAnEarlierPartsDamagedFileAgain) {
  save(1, 2);
  damage("1.saved");
  EXPECT_EQ(save(2, 2).copied, 6000U);
  EXPECT_EQ(restored(), contents_of("table"));
}

TEST_F(DamagedSaves, AFileThatGoesBadWhileTheLastPartWaitsForAnotherIsSavedAgain) {
  CheckpointOptions last = after(1, [&] {
    save(1, 3);
    damage("1.saved");
    save(2, 3);
  });
  last.part = last.parts = 3;
  EXPECT_TRUE(client.checkpoint("table", folder, last).complete);
  EXPECT_EQ(restored(), contents_of("table"));
}

TEST_F(DamagedSaves, AFileThatGoesBadWhileTheNextIsWrittenIsSavedAgain) {
  EXPECT_TRUE(client.checkpoint("table", folder, after(5000, [&] { damage("1.saved"); })).complete);
  EXPECT_EQ(restored(), contents_of("table"));
}

TEST_F(DamagedSaves, APartWhoseFileDoesNotReadBackFailsAndLeavesItUnnamed) {
  const size_t before = files().size();
  // Its last block is handed to the disk only once the first is written: there are over 16.
  const Region large = client.create_region("large", 9000);
  const Page page = page_of_words(1);
  std::vector<Request> writes;
  for (uint64_t number = 0; number < large.pages; ++number)
    writes.push_back(Request::write(large, number, page));
  ASSERT_TRUE(client.run(writes));
  CheckpointOptions first = after(4081, [&] { damage("1.saved.partial"); });
  first.parts = 2;
  EXPECT_TRUE(
      throws(Status::corrupt, "is damaged", [&] { client.replace_checkpoint("large", folder, first); }));
  EXPECT_EQ(files().size(), before);
  EXPECT_EQ(restored(), original);
}

TEST_F(DamagedSaves, TheLastPartOfARepeatMendsThePublishedFilesOfTheOthers) {
  save(1, 2);
  save(2, 2);
  damage("1.pages");
  EXPECT_TRUE(save(2, 2).complete);
  EXPECT_EQ(restored(), contents_of("table"));
}

using DamagedRestores = Saved;

TEST_F(DamagedRestores, APartDoesNotSkipABlockWhoseDamagedListTakesInAnothersPages) {
  save();
  client.restore(folder, "copy", {.part = 1, .parts = 4});
  // The second block now seems to begin at page 0, and the region has as many pages there as a block holds.
  std::fstream file(files().front(), std::ios::in | std::ios::out | std::ios::binary);
  ASSERT_TRUE(file.seekp((1 << 20) + 16).put(0).put(0).flush());
  EXPECT_TRUE(throws(Status::corrupt, "is damaged", [&] { client.restore(folder, "copy", {2, 4}); }));
}

// Pages' checksums are linear, so their sums can be the same for any bytes.
TEST(Plans, RegionsWithTheSameSumsShareNoFiles) {
  const std::vector<PageSums> sums{{.written = 8, .versions = 8, .checksums = 5}};
  const auto id_for = [&](uint64_t issuer, uint32_t region) {
    // They are of one family, as after a restore.
    return checkpoints::make_plan(issuer, {.id = region, .pages = 8, .name = "r"}, 2, sums, 1).manifest.id;
  };
  EXPECT_EQ(id_for(1, 7), id_for(1, 7));
  EXPECT_NE(id_for(1, 7), id_for(1, 8));
  EXPECT_NE(id_for(1, 7), id_for(2, 7));
}

using PlansInAPool = Saved;

// An etcd that is restored from an old copy keeps its pool's life, and may give out a region's id again.
TEST_F(PlansInAPool, AreNamedAfterTheTermThatMadeTheRegion) {
  pool.signal("d0", SIGKILL);
  ASSERT_TRUE(eventually([&] { return pool.run({"up", "--dir", pool.dir(), "--restart", "d0"}).code == 0; }));
  const Region later = client.create_region("later", 8);
  client.checkpoint(later.name, folder);

  const PoolId id = load_config(pool.config()).credentials.pool;
  const uint64_t term = first_issuer(id, later.id, 0);
  ASSERT_NE(term, first_issuer(id, region.id, 0));
  const std::vector<PageSums> unwritten(checkpoints::shares_to_sum(later, 1));
  EXPECT_EQ(checkpoints::read_manifest(fs::path(folder) / "pagepool-manifest").id,
            checkpoints::make_plan(term, later, 0, unwritten, 1).manifest.id);
}

}  // namespace
}  // namespace pagepool
