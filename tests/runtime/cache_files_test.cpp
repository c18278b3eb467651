#include "runtime/cache_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <fstream>

namespace pagepool {
namespace {

constexpr size_t kSize = 1U << 20U;

TEST(LentCache, CannotBeWrittenByABorrowerAndNeedsOnlyTheSealsOfLinux4) {
  const LentCache cache(kSize);
  const int file = cache.file().get();
  EXPECT_EQ(fcntl(file, F_GET_SEALS), F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL);
  EXPECT_TRUE(MappedMemory(kSize, PROT_READ | PROT_WRITE, file).bytes().empty());
  EXPECT_LT(write(file, "x", 1), 0);
  EXPECT_LT(fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kSize), 0);
}

TEST(LentCache, IsLeftOutOfABorrowersCoreDump) {
  const LentCache cache(kSize);
  ClientCache borrowed;
  borrowed.follow(Descriptor(dup(cache.file().get())));
  const std::string start = fmt::format("{:x}-", std::bit_cast<uintptr_t>(borrowed.memory(0).bytes().data()));
  std::ifstream maps("/proc/self/smaps");
  std::string line;
  for (const std::string& sought : {start, std::string("VmFlags:")}) {
    while (std::getline(maps, line) && !line.starts_with(sought)) {
    }
  }
  EXPECT_THAT(line, testing::HasSubstr(" dd"));
}

TEST(MappedMemory, ReleasesNothingOutsideThePart) {
  const MappedMemory memory(kSize, PROT_READ | PROT_WRITE, -1);
  std::ranges::fill(memory.bytes(), std::byte{1});
  memory.release(memory.bytes().subspan(1, kSize - 2));
  EXPECT_EQ(memory.bytes().front(), std::byte{1});
  EXPECT_EQ(memory.bytes()[kSize / 2], std::byte{0});
  EXPECT_EQ(memory.bytes().back(), std::byte{1});
}

}  // namespace
}  // namespace pagepool
