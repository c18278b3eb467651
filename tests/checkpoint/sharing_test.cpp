// Other users of the folder, and other parts of a save.
#include <sys/stat.h>

#include "tests/checkpoint/saved.h"

namespace pagepool {
namespace {

struct SharedFolders : Saved {
  SharedFolders() : Saved(1500) { fs::create_directories(folder); }
  ~SharedFolders() override { ::umask(umask_before); }

  /// Of the subfolders, and then of the files, that a save leaves in a folder with this mode.
  std::pair<std::set<unsigned>, std::set<unsigned>> modes_under(unsigned mode) {
    fs::permissions(folder, static_cast<fs::perms>(mode));
    change(0);
    save();
    std::pair<std::set<unsigned>, std::set<unsigned>> modes;
    for (const auto& entry : fs::recursive_directory_iterator(folder)) {
      (entry.is_directory() ? modes.first : modes.second)
          .insert(static_cast<unsigned>(entry.status().permissions() & fs::perms::all));
    }
    return modes;
  }

  const mode_t umask_before = ::umask(022);
};

TEST_F(SharedFolders, OnlyAGroupThatTheFolderIsForMayReadOrRemoveACheckpoint) {
  using testing::ElementsAre;
  using testing::Pair;
  EXPECT_THAT(modes_under(0755), Pair(ElementsAre(0700), ElementsAre(0600)));
  EXPECT_THAT(modes_under(02755), Pair(ElementsAre(0750), ElementsAre(0640)));
  EXPECT_THAT(modes_under(02775), Pair(ElementsAre(0770), ElementsAre(0640)));
  ::umask(077);
  EXPECT_THAT(modes_under(02775), Pair(ElementsAre(0700), ElementsAre(0600)));
}

TEST_F(SharedFolders, ASaveNamesAnOldCheckpointThatItCannotRemove) {
  save();
  const std::string last = spare().parent_path();
  change(0);
  // LeakSanitizer cannot run under a tracer.
  Words words{"strace",
              "-o",
              "/dev/null",
              "-E",
              "LSAN_OPTIONS=detect_leaks=0",
              "-P",
              last,
              "-e",
              "inject=/^rename:error=EACCES"};
  std::ranges::copy(pool.command({"checkpoint", "table", folder}), std::back_inserter(words));
  const Finished result = Child(words).wait();
  EXPECT_EQ(result.code, 0) << result.err;
  EXPECT_THAT(result.err, testing::HasSubstr(last + " could not be removed"));
  EXPECT_THAT(pool.run({"checkpoint", "table", folder}).err, testing::Not(testing::HasSubstr("WARNING")));
}

TEST_F(SharedFolders, ALostManifestCostsNothingBesideAnOldCheckpointThatOnlyItsOwnerCanRemove) {
  Words words;
  if (::geteuid() == 0)
    words = {"setpriv", "--inh-caps=-all", "--bounding-set=-dac_override,-dac_read_search"};
  std::ranges::copy(pool.command({"checkpoint", "table", folder}), std::back_inserter(words));
  for (const unsigned mode : {0500, 0}) {
    save();
    const fs::path last = spare().parent_path();
    fs::permissions(last, static_cast<fs::perms>(mode));
    for (int saves = 0; saves < 2; ++saves) {
      change(0);
      const Finished result = Child(words).wait();
      EXPECT_EQ(result.code, 0) << result.err;
      EXPECT_THAT(result.err, testing::HasSubstr("could not be removed"));
      fs::remove(folder + "/pagepool-manifest");
      EXPECT_EQ(restored(), contents_of("table"));
    }
    fs::permissions(last, fs::perms::owner_all);
    fs::remove_all(last);
    save();
    EXPECT_EQ(files().size(), 2U);
  }
}

TEST_F(SharedFolders, APartThatReadsItsFileBackShowsTheLastPartThatItIsAtWork) {
  bool has_looked = false;
  const auto look = [&, whole = 0](uint64_t done, uint64_t total) mutable {
    // The second report of the whole share comes as it reads back.
    if (done < total || ++whole != 2) return;
    const fs::path draft = files().front();
    const auto long_ago = fs::last_write_time(draft) - 1h;
    fs::last_write_time(draft, long_ago);
    EXPECT_TRUE(eventually([&] { return fs::last_write_time(draft) > long_ago + 1min; }));
    has_looked = true;
  };
  client.checkpoint("table", folder, {.part = 1, .parts = 2, .progress = look});
  EXPECT_TRUE(has_looked);
}

}  // namespace
}  // namespace pagepool
