#include "cli/parking.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mount.h>

#include <future>

#include "protocol/codec.h"
#include "server/vintages.h"
#include "service/disk_kind.h"
#include "tests/cli/outcomes.h"

namespace pagepool {
namespace {

class ParkedMemory : public testing::Test {
 protected:
  static std::string contents_of(MemoryFolder& folder, const std::string& name) {
    const Descriptor file = folder.open(name);
    return file_contents("/proc/self/fd/" + std::to_string(file.get()));
  }

  void write_with_holes(const std::string& name, size_t pages) {
    const Descriptor file = memory.open(name);
    for (size_t page = 0; page < pages; ++page) {
      const std::string text = name + std::to_string(page);
      seek_file(file, 2 * page * kPageSize, name);
      write_fully(file, std::as_bytes(std::span(text)), name);
    }
    resize_file(file, 2 * pages * kPageSize, name);
  }

  const TemporaryFolder disk{"/var/tmp"};
  const TemporaryFolder tmpfs{kDefaultMemoryDir};
  MemoryFolder memory{tmpfs.path().string(), "s0", 0};
  MemoryFolder later{kNoMemoryDir, "s0", 0};
  const Parking parking{disk.path(), "s0", memory};
  const Parking unparking{disk.path(), "s0", later};
};

TEST_F(ParkedMemory, IsReadBackInAnyNumberOfPieces) {
  write_with_holes("a", 6);
  write_with_holes("b", 0);
  write_with_holes("c", 6);
  for (size_t stretches = 1; stretches <= 13; ++stretches) {
    const uint64_t bytes = parking.park(7, stretches);
    EXPECT_EQ(unparking.unpark(), bytes);
    for (const char* name : {"a", "b", "c"})
      EXPECT_TRUE(contents_of(later, name) == contents_of(memory, name));
  }
}

TEST_F(ParkedMemory, IsRefusedWithoutItsLastPiece) {
  write_with_holes("a", 6);
  parking.park(7, 2);
  for (uint64_t pages = file_size(parking.path()) / kPageSize + 1; pages-- > 0;) {
    std::filesystem::resize_file(parking.path(), pages * kPageSize);
    EXPECT_THROW(unparking.unpark(), DamagedParking) << pages;
  }
}

// As release 0.4.0 wrote it. The stretches themselves are a hole here.
TEST_F(ParkedMemory, MayBeOnePieceWithMoreStretchesThanAMessageCanHold) {
  const size_t count = codec::numbered::kMostItemBytes / sizeof(ParkedStretch) + 1;
  ParkedIndex index{{{"a", 2 * count * kPageSize}}};
  index.files[0].stretches.reserve(count);
  for (size_t page = 0; page < count; ++page)
    index.files[0].stretches.push_back({2 * page * kPageSize, kPageSize, page * kPageSize});
  write_text(parking.path(), "");
  end_piece(parking.path(), std::exchange(index, {}), 0, count * kPageSize, true);
  size_t found = 0;
  read_pieces(parking.path(), [&](ParkedIndex& piece) { found += piece.files.at(0).stretches.size(); });
  EXPECT_EQ(found, count);
}

TEST_F(ParkedMemory, ReplacesOrIsReplacedOnlyByWhatIsAsLateInEveryShard) {
  const auto at = [](uint32_t shard, uint64_t heartbeats) {
    return ShardStats{.vintage = {LifeId{1}, ShardId{shard}, heartbeats}};
  };
  write_with_holes("a", 6);
  EXPECT_FALSE(parking.vintages());
  parking.park(7, 2, {}, vintages_of(std::array{at(3, 9), at(4, 9)}));
  const std::vector<Vintage> file = unparking.vintages().value();
  EXPECT_EQ(which_prevails(std::array{at(3, 9), at(5, 0)}, file), Prevails::kMemory);
  EXPECT_EQ(which_prevails(std::array{at(1, 99), at(2, 99)}, file), Prevails::kFile);
  EXPECT_EQ(which_prevails(std::array{at(3, 9), at(4, 8)}, file), Prevails::kFile);
  EXPECT_EQ(which_prevails(std::array{at(1, 9), at(5, 0)}, file), Prevails::kNeither);
  EXPECT_EQ(which_prevails(std::array{at(3, 9), ShardStats{.keeps_distrusted_memory = true}}, file),
            Prevails::kNeither);
  EXPECT_EQ(which_prevails(std::array{at(3, 9), at(4, 9)}, {}), Prevails::kNeither) << "a file of 0.4.0";
}

TEST_F(ParkedMemory, IsOutlivedOnlyByLaterIdsOfItsOwnPool) {
  const auto admitted = [](uint64_t life, uint32_t shard) {
    return std::array{ShardStats{.has_been_member = true, .vintage = {LifeId{life}, ShardId{shard}}}};
  };
  const std::vector<Vintage> file{{LifeId{1}, ShardId{3}, 9}, {}};
  EXPECT_EQ(which_prevails(admitted(1, 4), file), Prevails::kMemory);
  EXPECT_EQ(which_prevails(admitted(2, 4), file), Prevails::kNeither) << "etcd has begun anew";
  EXPECT_EQ(which_prevails(admitted(1, 3), file), Prevails::kNeither) << "etcd is old";
  EXPECT_EQ(which_prevails(admitted(1, 4), {}), Prevails::kNeither) << "a file of 0.4.0";
}

TEST_F(ParkedMemory, NeverCountsAsParkedOnATmpfs) {
  write_with_holes("a", 6);
  write_text(tmpfs / kVouchingFile, "");
  const Parking unmounted(tmpfs.path(), "s0", memory);
  EXPECT_THROW(unmounted.park(7), std::runtime_error);
  EXPECT_EQ(unmounted.state().stop, 0);
}

TEST_F(ParkedMemory, HasNoDiskOnATmpfs) {
  EXPECT_NE(parking.keeping().disk, 0);
  EXPECT_EQ(Parking(tmpfs.path(), "s0", memory).keeping().disk, 0);
}

/// From now on this thread's mounts belong to it, and end with it.
bool has_own_mounts() {
  return unshare(CLONE_NEWNS) == 0 && mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0;
}

TEST_F(ParkedMemory, HasADiskOnAnOverlayOnlyIfThatLiesOnOne) {
  const auto has_disk_over = [&](const std::filesystem::path& base) -> std::optional<bool> {
    for (const char* part : {"low", "up", "work", "park"}) create_directory(base / part);
    const std::string layers =
        fmt::format("lowerdir={0}/low,upperdir={0}/up,workdir={0}/work", base.string());
    if (!has_own_mounts() || mount("overlay", (base / "park").c_str(), "overlay", 0, layers.c_str()) != 0)
      return std::nullopt;
    const bool has_disk = Parking(base / "park", "s0", memory).keeping().disk != 0;
    umount((base / "park").c_str());
    return has_disk;
  };
  const auto on_disk = std::async(std::launch::async, has_disk_over, disk.path()).get();
  if (!on_disk) GTEST_SKIP() << "this user cannot mount an overlay here";
  EXPECT_EQ(on_disk, true);
  EXPECT_EQ(std::async(std::launch::async, has_disk_over, tmpfs.path()).get(), false);
}

class Layers : public ParkedMemory {
 protected:
  /// Whether `script`, run in `base`, makes ./park a disk.
  bool makes_a_disk(const TemporaryFolder& base, const std::string& script) {
    const TemporaryFolder own(base.path());
    const auto run = [&](const std::string& commands) {
      const Finished result = Child({"sh", "-ec", "cd \"$0\"; " + commands, own.path()}).wait();
      EXPECT_EQ(result.code, 0) << result.err;
    };
    const auto look = [&] {
      if (!has_own_mounts()) return false;
      run("mkdir below park; " + script);
      const bool has_disk = Parking(own.path() / "park", "s0", memory).keeping().disk != 0;
      run("umount -l park");
      return has_disk;
    };
    return std::async(std::launch::async, look).get();
  }

  void expect_to_be_followed(const std::string& script) {
    EXPECT_TRUE(makes_a_disk(disk, script)) << script;
    EXPECT_FALSE(makes_a_disk(tmpfs, script)) << script;
  }

  void SetUp() override {
    if (access("/dev/loop-control", W_OK) != 0 || !std::async(std::launch::async, has_own_mounts).get())
      GTEST_SKIP() << "this user cannot mount a loop device here";
  }
};

TEST_F(Layers, AreADiskOnlyIfTheyCanBeFollowedToOne) {
  // One run's file systems would cast doubt on another's overlays.
  const Descriptor turn = open_file("/dev/loop-control", O_RDONLY);
  ASSERT_EQ(flock(turn.get(), LOCK_EX), 0);
  const std::string ext4 = "truncate -s 16M image; mkfs.ext4 -q image; mount -o loop image below; ";
  const std::string overlay =
      "mkdir below/low below/up below/work; "
      "mount -t overlay -o lowerdir=below/low,upperdir=$PWD/below/up,workdir=below/work overlay park; ";
  expect_to_be_followed(ext4 + overlay);
  const std::string as_in_a_container = overlay + "umount -l below";
  EXPECT_FALSE(makes_a_disk(tmpfs, ext4 + as_in_a_container));
  // It is larger than any that another test has in memory.
  EXPECT_TRUE(makes_a_disk(disk,
                           "truncate -s 64G image; mkfs.ext4 -q -T largefile4 -O ^has_journal image; "
                           "mount -o loop image below; " +
                               as_in_a_container));
  EXPECT_FALSE(makes_a_disk(disk, ext4 + "mount --bind below park; rm image"));

  const std::string kinds = file_contents("/proc/filesystems");
  if (kinds.find("btrfs") != std::string::npos) {
    const std::string btrfs = "truncate -s 128M image; mkfs.btrfs -q image; mount -o loop image below; ";
    expect_to_be_followed(btrfs + "mount --bind below park");
    EXPECT_FALSE(makes_a_disk(tmpfs, btrfs + as_in_a_container));
  }
  if (access("/dev/fuse", W_OK) == 0) {
    expect_to_be_followed("bindfs below park");
    EXPECT_FALSE(makes_a_disk(tmpfs, "bindfs park park"));
    EXPECT_FALSE(makes_a_disk(tmpfs, "bindfs -o fsname=unknown below park"));
  }
}

TEST_F(Layers, AreNoDiskIfTheyCannotBeTraced) {
  const std::string bound = "mount --bind below park; ";
  const std::string in_a_container =
      "mkdir below/low below/up below/work; mount --bind below below; "
      "mount -t overlay -o lowerdir=below/low,upperdir=$PWD/below/up,workdir=below/work overlay park; "
      "mount -t tmpfs hidden below; ";
  EXPECT_TRUE(makes_a_disk(disk, bound));
  EXPECT_FALSE(makes_a_disk(disk, bound + "mount -t tmpfs hidden /sys"));
  EXPECT_FALSE(makes_a_disk(disk, in_a_container + "mount -t tmpfs hidden /sys"));
  EXPECT_FALSE(makes_a_disk(disk, "mount -t mqueue none park"))
      << "it has no device, and is of no known kind";
}

TEST_F(Layers, AreNoDiskIfTheyIgnoreFlushes) {
  const std::string overlay =
      "truncate -s 16M image; mkfs.ext4 -q image; mount -o loop image below; "
      "mkdir below/low below/up below/work; "
      "mount -t overlay overlay park -o lowerdir=below/low,upperdir=$PWD/below/up,workdir=below/work";
  EXPECT_TRUE(makes_a_disk(disk, overlay));
  EXPECT_FALSE(makes_a_disk(disk, overlay + ",volatile"));
}

TEST_F(Layers, AreNoDiskIfTheyNeverFlushItsCacheUnlessAnOperatorVouches) {
  const std::string ext4 = "truncate -s 16M image; mkfs.ext4 -q image; mount image park -o loop";
  EXPECT_TRUE(makes_a_disk(disk, ext4));
  EXPECT_FALSE(makes_a_disk(disk, ext4 + ",nobarrier"));
  EXPECT_TRUE(makes_a_disk(disk, ext4 + ",nobarrier; touch park/" + kVouchingFile));
}

// Lustre's is that of no block device.
TEST_F(Layers, AreADiskOnLustreWhateverItsDeviceNumber) {
  const auto listed_as = [](const std::string& type) {
    return "mount --bind below park; mount -t tmpfs hidden /sys; mount -t tmpfs hidden /proc; "
           "mkdir /proc/thread-self /proc/real; mount -t proc proc /proc/real; ln -s real/self /proc/self; "
           "echo \"mds:/x $PWD/park " +
           type + " rw 0 0\" > /proc/thread-self/mounts";
  };
  EXPECT_TRUE(makes_a_disk(disk, listed_as("lustre")));
  EXPECT_FALSE(makes_a_disk(disk, listed_as("ext4")));
}

TEST_F(Layers, OfOneExportAreOneDisk) {
  if (access("/dev/fuse", W_OK) != 0) GTEST_SKIP() << "this user cannot use FUSE here";
  const auto disks = [&] {
    EXPECT_TRUE(has_own_mounts());
    const auto each = [&](const std::string& command) {
      EXPECT_EQ(
          Child({"sh", "-ec", "cd \"$0\"; for n in 1 2; do " + command + "; done", disk.path()}).wait().code,
          0);
    };
    each("mkdir below$n park$n; bindfs below$n park$n");
    const std::pair found(Parking(disk / "park1", "s0", memory).keeping().disk,
                          Parking(disk / "park2", "s0", memory).keeping().disk);
    each("umount -l park$n");
    return found;
  };
  const auto [one, other] = std::async(std::launch::async, disks).get();
  EXPECT_NE(one, 0);
  EXPECT_EQ(one, other);
}

TEST_F(ParkedMemory, HoldsItsRoomOnDiskUntilItIsParked) {
  const auto held_bytes = [&] {
    uint64_t bytes = 0;
    std::error_code closed;
    for (const auto& open : std::filesystem::directory_iterator("/proc/self/fd")) {
      if (read_symlink(open.path(), closed).parent_path() == canonical(disk.path()))
        bytes += open.file_size();
    }
    return bytes;
  };
  write_with_holes("a", 6);
  parking.reserve(true);
  EXPECT_EQ(parking.keeping().reservation, Reservation::kHeld);
  EXPECT_GE(held_bytes(), 6 * kPageSize);
  write_with_holes("b", 60);
  parking.reserve(true);
  EXPECT_GE(held_bytes(), 66 * kPageSize);
  EXPECT_TRUE(is_empty(disk.path()));
  parking.park(7);
  EXPECT_EQ(held_bytes(), 0);
}

TEST_F(ParkedMemory, IsParkedThoughItsFolderWasRemoved) {
  write_with_holes("a", 6);
  remove_all(memory.path());
  parking.park(7);
  EXPECT_EQ(parking.state().stop, 7);
  unparking.unpark();
  EXPECT_TRUE(contents_of(later, "a") == contents_of(memory, "a"));
}

TEST_F(ParkedMemory, SaysThatItsFilesAreDeletedOnlyIfItHadAny) {
  write_with_holes("a", 1);
  std::ignore = later.open("a");
  EXPECT_FALSE(parking.keeping().is_deleted || unparking.keeping().is_deleted);
  remove_all(memory.path());
  EXPECT_TRUE(parking.keeping().is_deleted);
}

TEST_F(ParkedMemory, IsNotParkedOnceThatIsCancelled) {
  write_with_holes("a", 6);
  const std::stop_source cancel;
  cancel.request_stop();
  EXPECT_THROW(parking.park(7, kStretchesInPiece, cancel.get_token()), std::runtime_error);
  EXPECT_EQ(parking.state().stop, 0);
  EXPECT_THROW(parking.verify(), DamagedParking);
}

TEST_F(ParkedMemory, IsVerifiedWithoutBeingReadBack) {
  write_with_holes("a", 6);
  parking.park(7);
  parking.verify();
  write_fully(open_file(parking.path(), O_WRONLY), std::as_bytes(std::span("x")), "a");
  EXPECT_THROW(parking.verify(), DamagedParking);
  EXPECT_TRUE(contents_of(memory, "a").starts_with("a0"));
}

// Others use the disk too, so its room is compared only across a moment in which it has not changed.
TEST_F(ParkedMemory, CountsItsOwnFileAsFreeRoom) {
  write_with_holes("a", 6);
  parking.park(7);
  const auto room = [&] { return space(disk.path()).available; };
  EXPECT_TRUE(eventually([&] {
    const uint64_t before = room();
    return parking.keeping().free_bytes > before && room() == before;
  }));
}

TEST(ServerUnit, NeverTimesOutAStartAndStopsBeforeTheResolver) {
  const std::string unit = file_contents(PAGEPOOL_SERVER_UNIT);
  EXPECT_THAT(unit, testing::HasSubstr("\nTimeoutStartSec=infinity\n"));
  EXPECT_THAT(unit, testing::ContainsRegex("\nAfter=[^\n]*nss-lookup.target"));
}

}  // namespace
}  // namespace pagepool
