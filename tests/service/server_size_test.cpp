#include "service/server_size.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include "pagepool/pagepool.hpp"
#include "runtime/system.h"
#include "tests/support/program.h"

namespace pagepool {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr uint64_t kMiB = uint64_t{1} << 20U;
constexpr uint64_t kGiB = uint64_t{1} << 30U;

// The limit on data counts the same mappings as strict overcommit.
TEST(AddressSpace, MemoryThatAnEarlierProcessLeftIsNotAskedForAgain) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer cannot run under such a limit";
#endif
  rlimit before{};
  ASSERT_EQ(getrlimit(RLIMIT_DATA, &before), 0);
  const rlimit tight{8 * kGiB, before.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_DATA, &tight), 0);
  EXPECT_THROW(check_address_space({16 * kGiB, 1}, 0), Error);
  EXPECT_NO_THROW(check_address_space({16 * kGiB, 1}, 16 * kGiB));
  setrlimit(RLIMIT_DATA, &before);
}

/// The /proc and /sys of a machine with 64 GiB.
struct FakeMachine : testing::Test {
  FakeMachine() { write("proc/meminfo", "MemTotal:       67108864 kB\nMemFree:         1000 kB"); }

  void write(const std::string& file, const std::string& text) const {
    create_directories((root.path() / file).parent_path());
    write_text(root / file, text + "\n");
  }

  void join_version_2(const std::string& path, const std::string& mounted = "/") const {
    write("proc/self/cgroup", "0::" + path);
    write("proc/self/mountinfo", "22 1 8:1 / / rw - ext4 /dev/sda1 rw\n30 22 0:26 " + mounted +
                                     " /sys/fs/cgroup rw shared:4 - cgroup2 cgroup2 rw,nsdelegate");
  }

  [[nodiscard]] Resources resources() const { return read_resources(root.path()); }

  TemporaryFolder root;
};

TEST_F(FakeMachine, WithNoCgroupsAServerMayNotHaveAllOfItsMemory) {
  EXPECT_THAT(
      [&] {
        check_server_size({64 * kGiB, 4}, resources());
      },
      ThrowsMessage<Error>(HasSubstr("machine")));
  EXPECT_THROW(check_server_size({62 * kGiB, 4}, resources()), Error);
  EXPECT_NO_THROW(check_server_size({60 * kGiB, 4}, resources()));
  EXPECT_TRUE(may_poll(64, resources()));
}

TEST_F(FakeMachine, Version2TakesTheTightestLimitOfAnyAncestor) {
  join_version_2("/pool.slice/system-pagepool\\x2dserver.slice/s0:a.service");
  const std::string slice = "sys/fs/cgroup/pool.slice/";
  const std::string own = slice + "system-pagepool\\x2dserver.slice/s0:a.service/";
  write(own + "memory.max", "max");
  write(own + "cpu.max", "max 100000");
  write(slice + "memory.max", std::to_string(8 * kGiB));
  write(slice + "cpu.max", "150000 50000");
  write(slice + "other.service/memory.max", "4096");
  EXPECT_EQ(resources().memory, 8 * kGiB);
  EXPECT_EQ(resources().cpu_quota, 3);
  EXPECT_THAT(
      [&] {
        check_server_size({8 * kGiB, 1}, resources());
      },
      ThrowsMessage<Error>(AllOf(HasSubstr("pool.slice/memory.max allows 8"), HasSubstr("MiB"))));

  write(own + "memory.high", std::to_string(2 * kGiB));
  write(own + "cpu.max", "50000 100000");
  EXPECT_EQ(resources().memory, 2 * kGiB);
  EXPECT_EQ(resources().cpu_quota, 0.5);
}

TEST_F(FakeMachine, AContainerFindsItsLimitAtTheTopOfItsMount) {
  write("sys/fs/cgroup/memory.max", std::to_string(kGiB));
  join_version_2("/");
  EXPECT_EQ(resources().memory, kGiB);
  join_version_2("/my pods/a", "/my\\040pods/a");
  EXPECT_EQ(resources().memory, kGiB);
  join_version_2("/pods/ab", "/pods/a");
  EXPECT_GT(resources().memory, kGiB) << "the mount is of another cgroup";
}

TEST_F(FakeMachine, Version1HasAHierarchyForEachController) {
  write("proc/self/cgroup", "5:cpuset:/pinned\n4:memory:/job/step\n3:cpu,cpuacct:/batch/7\n0::/");
  write("proc/self/mountinfo",
        "37 36 0:33 / /cg/cpu,cpuacct rw - cgroup cgroup rw,cpu,cpuacct\n"
        "39 36 0:35 / /cg/cpuset rw - cgroup cgroup rw,cpuset\n"
        "40 36 0:36 /job /cg/memory rw master:9 - cgroup cgroup rw,memory\n"
        "46 36 0:42 / /cg/unified rw - cgroup2 cgroup2 rw");
  write("cg/memory/step/memory.limit_in_bytes", "9223372036854771712");
  write("cg/memory/memory.limit_in_bytes", std::to_string(4 * kGiB));
  for (const auto& [folder, quota] : {std::pair{"batch/7", "-1"}, {"batch", "250000"}, {"pinned", "1000"}}) {
    write(std::string("cg/cpu,cpuacct/") + folder + "/cpu.cfs_quota_us", quota);
    write(std::string("cg/cpu,cpuacct/") + folder + "/cpu.cfs_period_us", "100000");
  }
  EXPECT_EQ(resources().memory, 4 * kGiB);
  EXPECT_EQ(resources().cpu_quota, 2.5);

  write("cg/memory/step/memory.stat", "cache 0\nhierarchical_memory_limit " + std::to_string(3 * kGiB));
  EXPECT_EQ(resources().memory, 3 * kGiB) << "from an ancestor that is not mounted";
}

TEST(ServerSize, TheSizeThatARefusalSuggestsIsTheLargestThatFits) {
  for (const uint64_t limit : {2 * kGiB, 24 * kGiB + 12345, 1400 * kGiB}) {
    const uint64_t most = memory_that_fits(limit, 8);
    EXPECT_LE(memory_needed({most, 8}), limit);
    EXPECT_GT(memory_needed({most + kMiB, 8}), limit);
    EXPECT_NO_THROW(check_server_size({most, 8}, {limit}));
    EXPECT_THAT(
        [&] {
          check_server_size({UINT64_MAX, 8}, {limit});
        },
        ThrowsMessage<Error>(HasSubstr("--memory " + std::to_string(most / kMiB) + "MiB")));
  }
  EXPECT_EQ(memory_that_fits(100 * kMiB, 1), 0);
}

TEST(ServerSize, AQuotaBoundsShardsAndPolling) {
  EXPECT_EQ(default_shards({.cores = 32}), 4);
  EXPECT_EQ(default_shards({.cpu_quota = 4.5, .cores = 32}), 2);
  EXPECT_EQ(default_shards({.cpu_quota = 0.5, .cores = 32}), 1);
  EXPECT_TRUE(may_poll(2, {.cpu_quota = 3, .cores = 32}));
  EXPECT_FALSE(may_poll(2, {.cpu_quota = 2, .cores = 32}));
  EXPECT_TRUE(may_poll(2, {.cpu_quota = 2, .cores = 2})) << "the quota can never run out";
}

}  // namespace
}  // namespace pagepool
