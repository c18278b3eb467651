#include "runtime/vmclock.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "runtime/system.h"
#include "tests/support/program.h"

namespace pagepool {
namespace {

/// A file stands in for the device. The offsets are those of <linux/vmclock-abi.h>.
class VmClock : public testing::Test {
 protected:
  static constexpr off_t kDisruptions = 16;
  static constexpr off_t kFlags = 24;
  static constexpr off_t kGeneration = 104;

  VmClock() { setenv("PAGEPOOL_VMCLOCK", path.c_str(), 1); }  // NOLINT(concurrency-mt-unsafe)
  ~VmClock() override { unsetenv("PAGEPOOL_VMCLOCK"); }       // NOLINT(concurrency-mt-unsafe)

  void store(off_t offset, uint64_t word) {
    ASSERT_EQ(pwrite(open_file(path, O_WRONLY | O_CREAT).get(), &word, sizeof word, offset), sizeof word);
  }
  void make_page(uint64_t flags, uint64_t size = 4096) {
    store(0, size << 32U | 0x4b4c4356U);
    store(kFlags, flags);
    store(kGeneration, 5);
  }
  Generation look() {
    return own_generation([&](std::string_view line) { lines.emplace_back(line); });
  }

  TemporaryFolder folder;
  const std::string path = folder / "vmclock";
  std::vector<std::string> lines;
};

TEST_F(VmClock, AGenerationEndsWithASnapshotAndNotWithAMigration) {
  make_page(0x300);
  const Generation first = look();
  ASSERT_TRUE(first.is_counted());
  store(kDisruptions, 1);
  EXPECT_FALSE(first.has_ended());
  store(kGeneration, 6);
  EXPECT_TRUE(first.has_ended());
  EXPECT_FALSE(look().has_ended());
  EXPECT_THAT(lines, testing::IsEmpty());
}

TEST_F(VmClock, OnlyAPageThatSaysSoHasACounter) {
  std::ignore = open_file(path, O_WRONLY | O_CREAT);
  EXPECT_FALSE(look().is_counted());
  make_page(0x2ff);
  EXPECT_FALSE(look().is_counted());
  make_page(0x100, 104);
  EXPECT_FALSE(look().is_counted());
  store(0, uint64_t{4096} << 32U);
  EXPECT_FALSE(look().is_counted());
}

TEST_F(VmClock, OneThatCannotBeReadIsLogged) {
  EXPECT_FALSE(look().is_counted());
  EXPECT_THAT(lines, testing::ElementsAre(testing::HasSubstr("cannot read")));
}

}  // namespace
}  // namespace pagepool
