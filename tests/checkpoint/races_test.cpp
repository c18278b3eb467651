// Saves whose directory has gone, and restores whose region is dropped or finished by another client while a
// call is on its way there.
#include <atomic>

#include "tests/checkpoint/held_directory.h"
#include "tests/checkpoint/saved.h"

namespace pagepool {
namespace {

struct RestoreRaces : Saved {
  RestoreRaces() : Saved(450) { save(); }  // Two blocks.

  std::atomic<bool> armed = false;
  std::atomic<bool> struck = false;
};

TEST_F(RestoreRaces, APartWhoseRegionIsDroppedAsItEndsDoesNotSayComplete) {
  const HeldDirectory held(pool, [&](std::string_view /*piece*/) {
    if (armed && !struck.exchange(true)) client.drop_region("copy");
  });
  Client slow({.config = held.config(), .timeout = 30s});
  CheckpointOptions first = after(1, [&] { armed = true; });
  first.parts = 2;
  EXPECT_EQ(thrown_by([&] { slow.restore(folder, "copy", first); }), Status::no_region);
  EXPECT_TRUE(struck);
}

TEST_F(RestoreRaces, OneThatFailsDoesNotDropARegionThatAnotherHasJustFinished) {
  const std::string sound = scratch / "sound";
  fs::copy(folder, sound, fs::copy_options::recursive);
  flip_bit(files().front(), kPageSize);
  // The first call that names the region makes it, and the second is the drop.
  const HeldDirectory held(pool, [&](std::string_view piece) {
    if (piece.find("the copy") != std::string_view::npos && armed.exchange(true) && !struck.exchange(true))
      client.restore(sound, "the copy");
  });
  Client slow({.config = held.config(), .timeout = 30s});
  // If it had to send the first call again, it finds nothing left to do.
  EXPECT_THAT(thrown_by([&] { slow.restore(folder, "the copy"); }),
              testing::AnyOf(Status::corrupt, Status::ok));
  EXPECT_TRUE(struck);
  EXPECT_EQ(contents_of("the copy"), original);
}

struct LastSaves : Saved {
  LastSaves() : Saved(450, {"--set", "host_lease=2min"}) {}
};

TEST_F(LastSaves, NeedNoDirectoryForPagesThatAnotherClientAdded) {
  Client saver({.config = pool.config(), .timeout = 30s, .directory_timeout = 5s});
  saver.open_region("table");
  const Region grown = client.grow(region, 2 * region.pages);
  ASSERT_TRUE(saver.write(grown, grown.pages - 1, page_of_words(7)).ok());
  pool.signal("d0", SIGKILL);
  saver.checkpoint("table", folder);
  EXPECT_EQ(verify_checkpoint(folder).pages, grown.pages);
  EXPECT_EQ(verify_checkpoint(folder).written, original.size() + 1);
}

TEST_F(LastSaves, NeedNoDirectoryAfterAGrowthThatTheSaverNeverUsed) {
  Client saver({.config = pool.config(), .timeout = 30s, .directory_timeout = 5s});
  saver.open_region("table");
  saver.list_regions();  // By its answer, the directory knows that the saver follows the region.
  const Region grown = client.grow(region, 2 * region.pages);
  ASSERT_TRUE(client.write(grown, grown.pages - 1, page_of_words(7)).ok());
  saver.create_region("other", 1);  // Its answer comes after the news.
  pool.signal("d0", SIGKILL);
  saver.checkpoint("table", folder);
  EXPECT_EQ(verify_checkpoint(folder).written, original.size() + 1);
}

TEST_F(LastSaves, SucceedInAClientThatTheDirectoryHasDisowned) {
  for (const char* name : {"d0", "etcd0"}) pool.signal(name, SIGKILL);
  ASSERT_TRUE(eventually([&] {
    std::error_code busy;
    fs::remove_all(pool.dir() / "etcd0", busy);
    return !busy;
  }));
  // A directory that hears an old server first halts, and tells the client nothing.
  const Words servers{"s0", "s1", "s2", "s3"};
  for (const std::string& name : servers) pool.signal(name, SIGSTOP);
  for (const char* name : {"etcd0", "d0"}) {
    const pid_t killed = pool.pid(name);
    ASSERT_TRUE(eventually([&] {
      pool.run({"up", "--dir", pool.dir(), "--restart", name, "--timeout", "0s"});
      return pool.pid(name) != killed;
    }));
  }
  ASSERT_TRUE(eventually([&] { return thrown_by([&] { client.list_regions(); }) == Status::fenced; }));
  for (const std::string& name : servers) pool.signal(name, SIGCONT);
  EXPECT_TRUE(save().complete);
  EXPECT_EQ(verify_checkpoint(folder).written, original.size());
}

}  // namespace
}  // namespace pagepool
