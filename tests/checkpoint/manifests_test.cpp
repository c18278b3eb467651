// The manifest's second copy, and the expiry that it records.
#include "client/checkpoint/manifest.h"
#include "tests/checkpoint/saved.h"

namespace pagepool {
namespace {

struct Manifests : Saved {
  Manifests() { save(); }

  std::optional<std::chrono::seconds> expiry_of(const std::string& name) {
    for (const RegionInfo& info : client.describe_regions()) {
      if (info.region.name == name) return info.expires_in;
    }
    throw std::runtime_error("there is no " + name);
  }

  /// Saves again, and leaves the last checkpoint's files as a kill after the switch would.
  void save_beside_the_last() {
    const fs::path last = spare().parent_path();
    fs::copy(last, scratch / "last");
    change(0);
    save();
    fs::rename(scratch / "last", last);
  }

  const fs::path first = checkpoints::manifest_path(folder);
};

TEST_F(Manifests, NoBadBitCostsTheCheckpointOrBringsBackAnOlderOne) {
  save_beside_the_last();
  const std::string text = file_contents(first);
  const uint64_t id = checkpoints::read_manifest(first).id;
  for (size_t bit = 0; bit < 8 * text.size(); ++bit) {
    std::string damaged = text;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1U << (bit % 8)));
    std::ofstream(first) << damaged;
    ASSERT_EQ(checkpoints::find_manifest(folder).id, id) << "bit " << bit;
  }
  EXPECT_EQ(restored(), contents_of("table"));
  fs::resize_file(first, 0);
  EXPECT_EQ(thrown_by([&] { client.restore(folder, "copy"); }), Status::corrupt)
      << "nothing says which is meant";
}

TEST_F(Manifests, AVerifyNamesEitherDamagedCopyAndASaveMendsIt) {
  for (const fs::path& copy : {first, spare()}) {
    fs::resize_file(copy, 0);
    EXPECT_TRUE(throws(Status::corrupt, copy.string() + " is damaged", [&] { verify_checkpoint(folder); }));
    EXPECT_EQ(restored(), original);
    save();
    EXPECT_TRUE(verify_checkpoint(folder).complete);
  }
}

TEST_F(Manifests, ADamagedOneIsReplacedByAnUnrelatedRegionOnlyOnPurpose) {
  client.create_region("other", 1);
  const fs::path second = spare();
  flip_bit(first, 40);
  EXPECT_TRUE(throws(Status::exists, "of region table", [&] { client.checkpoint("other", folder); }));
  flip_bit(second, 40);
  EXPECT_TRUE(throws(Status::corrupt, "--replace", [&] { client.checkpoint("other", folder); }));
  flip_bit(second, 40);
  EXPECT_EQ(restored(), original);
  flip_bit(second, 40);
  EXPECT_TRUE(client.replace_checkpoint("other", folder).complete);
  EXPECT_EQ(restored(), Contents{});
}

TEST_F(Manifests, AMissingOneCountsAsDamaged) {
  client.create_region("other", 1);
  fs::remove(first);
  EXPECT_TRUE(throws(Status::corrupt, "Copy that over it", [&] { verify_checkpoint(folder); }));
  EXPECT_TRUE(throws(Status::exists, "of region table", [&] { client.checkpoint("other", folder); }));
  EXPECT_EQ(restored(), original);
  save();
  EXPECT_TRUE(verify_checkpoint(folder).complete);
}

TEST_F(Manifests, FilesThatAreMissingBesideAnUnfinishedSaveAreCorrupt) {
  const fs::path last = spare().parent_path();
  change(0);
  save(1, 2);
  fs::remove_all(last);
  EXPECT_TRUE(throws(Status::corrupt, "1.pages is missing", [&] { verify_checkpoint(folder); }));
}

TEST_F(Manifests, ARestoredRegionHasTheTimeThatWasLeftAndOnlyThatNeedsFormat2) {
  EXPECT_TRUE(file_contents(first).starts_with("pagepool-checkpoint 1\n"));
  client.restore(folder, "lasting");
  EXPECT_EQ(expiry_of("lasting"), std::nullopt);

  client.set_expiry(region, 10h);
  save();
  EXPECT_TRUE(file_contents(first).starts_with("pagepool-checkpoint 2\n"));
  EXPECT_THAT(pool.run({"restore", folder, "copy"}).out, testing::HasSubstr("It expires in"));
  EXPECT_THAT(expiry_of("copy"), testing::Optional(testing::AllOf(testing::Gt(9h), testing::Le(10h))));

  client.set_expiry(client.open_region("copy"), 0s);
  client.restore(folder, "copy");
  EXPECT_EQ(expiry_of("copy"), std::nullopt) << "a repeated restore changes nothing";
  EXPECT_THAT(pool.run({"restore", folder, "copy"}).out, testing::Not(testing::HasSubstr("expires")));
}

TEST_F(Manifests, AnExpiryThatTheEndOfARestoreWouldReplaceIsRefused) {
  client.set_expiry(region, 10h);
  for (const uint32_t part : {1, 2})
    client.replace_checkpoint(region.name, scratch / "two", {.part = part, .parts = 2});
  ASSERT_FALSE(client.restore(scratch / "two", "copy", {.part = 1, .parts = 2}).complete);
  EXPECT_THAT(pool.run({"region", "expire", "copy", "never"}).err, testing::HasSubstr("is being restored"));
}

TEST_F(Manifests, ARegionSavedNearItsExpiryGetsAnHourAndALatePartLeavesNoneForEver) {
  client.set_expiry(region, 20min);
  save();
  client.restore(folder, "copy");
  EXPECT_THAT(expiry_of("copy"), testing::Optional(testing::AllOf(testing::Gt(40min), testing::Le(1h))));

  client.drop_region("copy");
  ASSERT_FALSE(client.restore(folder, "copy", {.part = 1, .parts = 2}).complete);
  EXPECT_THAT(expiry_of("copy"), testing::Optional(testing::Gt(7 * 24h)));
}

TEST_F(Manifests, OneOfFormat2StillRestores) {
  unpack_golden("format-2");  // Never make it again.
  EXPECT_TRUE(verify_checkpoint(folder).complete);
  client.restore(folder, "copy");
  EXPECT_EQ(contents_of("copy"), original);
  EXPECT_THAT(expiry_of("copy"), testing::Optional(testing::AllOf(testing::Gt(47h), testing::Le(48h))));
}

}  // namespace
}  // namespace pagepool
