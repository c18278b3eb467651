#include <fstream>

#include "client/checkpoint/manifest.h"
#include "tests/checkpoint/saved.h"

namespace pagepool {
namespace {

struct Restores : Saved {
  Restores() {
    save(1, 2);
    save(2, 2);
  }

  /// With `text` in its place, the file is named by both readers, and no region is left.
  void expect_refused(const fs::path& file, const std::string& text, const std::string& fault = "") {
    const std::string sound = file_contents(file);
    write_text(file, text);
    EXPECT_TRUE(throws(Status::corrupt, file.string() + fault, [&] { verify_checkpoint(folder); }));
    EXPECT_TRUE(throws(Status::corrupt, file.string() + fault, [&] { client.restore(folder, "copy"); }));
    EXPECT_EQ(client.list_regions().size() + client.list_unfinished_restores().size(), 1U);
    write_text(file, sound);
  }

  static std::string flipped(std::string text, size_t byte, unsigned bit = 0) {
    text.at(byte) = static_cast<char>(text.at(byte) ^ (1U << bit));
    return text;
  }
};

TEST_F(Restores, ACutOrLengthenedFileIsRefused) {
  fs::remove(spare());
  for (const fs::path& file : files()) {
    const std::string text = file_contents(file);
    for (const size_t size : {size_t{0}, text.size() / 2, text.size() - 1})
      expect_refused(file, text.substr(0, size));
    expect_refused(file, text + '\0');
  }
}

TEST_F(Restores, AFlippedBitInAnyFieldOfABlockIsRefused) {
  const fs::path file = files().at(1);
  const std::string text = file_contents(file);
  for (const size_t block : {0, 1 << 20}) {
    // The checksum, the count, the id, a page's number, its version, the last entry, and a page's bytes.
    for (const size_t byte : {0, 4, 7, 8, 16, 23, 24, 4095, 4096, 500'000}) {
      expect_refused(file, flipped(text, block + byte));
    }
  }
  expect_refused(file, flipped(text, text.size() - 1));
}

TEST_F(Restores, EveryFlippedBitOfTheManifestIsRefused) {
  const fs::path file = files().back();
  const std::string text = file_contents(file);
  for (size_t bit = 0; bit < 8 * text.size(); ++bit) {
    std::ofstream(file) << flipped(text, bit / 8, bit % 8);
    ASSERT_EQ(thrown_by([&] { verify_checkpoint(folder); }), Status::corrupt) << "bit " << bit;
  }
}

TEST_F(Restores, AManifestThatMisdescribesItsFilesIsRefusedThoughItsChecksumIsRight) {
  using checkpoints::Manifest;
  const fs::path file = files().back();
  const Manifest sound = checkpoints::read_manifest(file);
  fs::remove(spare());
  const std::vector<void (*)(Manifest&)> edits{
      [](Manifest& wrong) { wrong.pages = 0; },
      [](Manifest& wrong) { wrong.pages = wrong.files.back().end - 1; },
      [](Manifest& wrong) { wrong.pages = --wrong.files.back().end; },
      [](Manifest& wrong) { wrong.pages = UINT64_MAX; },
      [](Manifest& wrong) { ++wrong.sums.written; },
      [](Manifest& wrong) { ++wrong.sums.versions; },
      [](Manifest& wrong) { ++wrong.sums.versions, ++wrong.files.back().versions; },
      [](Manifest& wrong) { wrong.files.pop_back(); }};
  for (size_t index = 0; index < edits.size(); ++index) {
    Manifest edited = sound;
    edits[index](edited);
    checkpoints::write_manifest(file, edited);
    EXPECT_EQ(thrown_by([&] { verify_checkpoint(folder); }), Status::corrupt) << "edit " << index;
    EXPECT_EQ(thrown_by([&] { client.restore(folder, "copy"); }), Status::corrupt) << "edit " << index;
  }
}

TEST_F(Restores, AMissingMisplacedOrForeignPartIsRefused) {
  const std::string foreign = file_contents(files().at(1));
  change(0);
  save(1, 2);
  save(2, 2);
  const fs::path second = files().at(1);
  expect_refused(second, foreign, " belongs to another checkpoint");
  expect_refused(second, file_contents(files().at(0)));
  fs::remove(second);
  EXPECT_TRUE(throws(Status::corrupt, second.string() + " is missing", [&] {
    client.restore(folder, "copy", {1, 2});
  }));
  EXPECT_TRUE(client.list_unfinished_restores().empty());
}

TEST_F(Restores, EveryPartNamesAMissingFileWhicheverPartSavedIt) {
  for (const fs::path& file : {files().at(0), files().at(1)}) {
    fs::rename(file, scratch / "aside");
    const std::string words = file.string() + " is missing";
    for (const uint32_t part : {1U, 2U, 3U}) {
      EXPECT_TRUE(throws(Status::corrupt, words, [&] { verify_checkpoint(folder, {part, 3}); }));
      EXPECT_TRUE(throws(Status::corrupt, words, [&] { client.restore(folder, "copy", {part, 3}); }));
    }
    EXPECT_TRUE(client.list_unfinished_restores().empty());
    fs::rename(scratch / "aside", file);
  }
  EXPECT_EQ(restored(), original);
}

TEST_F(Restores, BlocksThatChangePlacesAreRefused) {
  save();
  std::string text = file_contents(files().front());
  constexpr ptrdiff_t kBlock = 1 << 20;
  std::swap_ranges(text.begin() + kBlock, text.begin() + 2 * kBlock, text.begin() + 2 * kBlock);
  expect_refused(files().front(), text);
}

TEST_F(Restores, ANewerFormatIsNeitherReadNorReplaced) {
  const fs::path file = files().back();
  write_text(file, "pagepool-checkpoint 4\nof which nothing is known\n");
  EXPECT_TRUE(
      throws(Status::invalid, file.string() + " is in format 4", [&] { client.restore(folder, "copy"); }));
  EXPECT_TRUE(throws(Status::invalid, "is in format 4", [&] { save(); }));
}

TEST_F(Restores, AManifestWhoseFormatIsDamagedIsNotTakenForANewerOne) {
  const fs::path file = files().back();
  const std::string text = file_contents(file);
  write_text(file, flipped(text, text.find('1'), 2));
  change(0);
  EXPECT_TRUE(save().complete);
  EXPECT_EQ(restored(), contents_of("table"));

  write_text(file, "pagepool-checkpoint 4\nand more damage\n");
  EXPECT_TRUE(client.replace_checkpoint("table", folder).complete);
  EXPECT_EQ(restored(), contents_of("table"));
}

TEST_F(Restores, DamageInOnePartKeepsTheRegionClosedUntilASoundFileIsThere) {
  const fs::path file = files().at(1);
  const std::string sound = file_contents(file);
  write_text(file, flipped(sound, sound.size() - 1));
  EXPECT_EQ(thrown_by([&] { client.restore(folder, "copy", {2, 2}); }), Status::corrupt);
  EXPECT_FALSE(client.restore(folder, "copy", {1, 2}).complete);
  EXPECT_FALSE(can_open("copy"));
  write_text(file, sound);
  EXPECT_TRUE(client.restore(folder, "copy", {2, 2}).complete);
  EXPECT_EQ(contents_of("copy"), original);
}

TEST_F(Restores, NoOtherRegionIsTouchedOrTakenForTheCheckpoint) {
  EXPECT_EQ(thrown_by([&] { client.restore(folder, "table"); }), Status::exists);
  client.restore(folder, "copy");
  EXPECT_TRUE(client.restore(folder, "copy").complete);
  ASSERT_TRUE(client.write(client.open_region("copy"), 2, Page{}).ok());
  EXPECT_TRUE(throws(Status::exists, "written since", [&] { client.restore(folder, "copy"); }));
}

TEST_F(Restores, AnUnfinishedOneHoldsItsNameUntilItIsDropped) {
  client.restore(folder, "copy", {1, 2});
  change(0);
  save();
  EXPECT_TRUE(throws(Status::exists, "being restored", [&] { client.restore(folder, "copy", {2, 2}); }));
  EXPECT_TRUE(throws(Status::exists, "being restored", [&] { client.create_region("copy", 1); }));
  EXPECT_THAT(pool.run({"region", "list"}).out, testing::HasSubstr("being restored"));
  EXPECT_TRUE(fails_with(pool.run({"get", "copy", scratch / "raw"}), Exit::kUnavailable, "being restored"));
  pool.json({"region", "drop", "copy"});
  EXPECT_EQ(restored(), contents_of("table"));
}

TEST_F(Restores, APartThatFollowsADropRestoresWhatTheDropTook) {
  for (const uint32_t late : {1U, 3U}) {
    EXPECT_FALSE(client.restore(folder, "copy", {2, 3}).complete);
    EXPECT_FALSE(client.restore(folder, "copy", {4 - late, 3}).complete);
    pool.json({"region", "drop", "copy"});
    EXPECT_FALSE(client.restore(folder, fmt::format("other{}", late), {late, 3}).complete);
    const CheckpointResult result = client.restore(folder, "copy", {late, 3});
    ASSERT_TRUE(result.complete);
    EXPECT_EQ(result.copied, result.written);
    EXPECT_EQ(contents_of("copy"), original);
    client.drop_region("copy");
  }
}

TEST_F(Restores, AfterADropAPartLeavesTheirSharesToPartsThatRun) {
  client.restore(folder, "copy", {1, 2});
  pool.json({"region", "drop", "copy"});
  uint64_t own = 0;
  const auto run_other = [&](uint64_t done, uint64_t total) {
    // The second report of the whole share comes as it waits.
    if (done < total || std::exchange(own, total) == 0) return;
    EXPECT_TRUE(client.restore(folder, "copy", {2, 2}).complete);
  };
  const CheckpointResult result =
      client.restore(folder, "copy", {.part = 1, .parts = 2, .progress = run_other});
  EXPECT_TRUE(result.complete);
  EXPECT_EQ(result.copied, own);
  EXPECT_LT(own, result.written);
  EXPECT_EQ(contents_of("copy"), original);
}

TEST_F(Restores, OneThatIsReplacedWhileItIsReadIsNotCalledCorrupt) {
  const auto replace = [&] {
    change(0);
    save(1, 2);
    save(2, 2);
  };
  EXPECT_TRUE(
      throws(Status::conflict, "was replaced", [&] { verify_checkpoint(folder, after(1, replace)); }));
}

// As on a mount that still has the last manifest in its cache.
TEST_F(Restores, OneWhoseManifestIsNotShownYetIsNotCalledCorrupt) {
  const fs::path manifest = files().back();
  const std::string earlier = file_contents(manifest);
  change(0);
  save();
  const std::string latest = file_contents(manifest);
  write_text(manifest, earlier);
  EXPECT_TRUE(throws(Status::conflict, "try again", [&] { client.restore(folder, "copy"); }));
  write_text(manifest, latest);
  EXPECT_EQ(restored(), contents_of("table"));
}

TEST_F(Restores, AnInterruptedOneDoesNotWaitForServers) {
  {
    const InterruptCheck check([] { return true; });
    const auto call_until_it_is_asked = [&] {
      for (;;) std::ignore = client.list_regions();
    };
    EXPECT_TRUE(throws(Status::interrupted, "interrupted", call_until_it_is_asked));
    EXPECT_TRUE(
        throws(Status::interrupted, "interrupted", [&] { client.restore(folder, "copy", {.timeout = 1h}); }));
  }
  EXPECT_EQ(restored(), contents_of("table"));
}

TEST_F(Restores, SavingAnUnchangedRegionAgainMendsItsFiles) {
  write_text(files().at(0), flipped(file_contents(files().at(0)), 5000));
  fs::remove(files().at(1));
  save(1, 2);
  save(2, 2);
  EXPECT_EQ(restored(), original);
}

TEST_F(Restores, TheGoldenCheckpointOfFormat1StillLoads) {
  unpack_golden();  // Never make it again: a new format gets a new file.
  EXPECT_EQ(run_pagepool({"checkpoint", "--verify", folder}).code, 0);
  EXPECT_EQ(restored(), original);
}

}  // namespace
}  // namespace pagepool
