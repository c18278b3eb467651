#include "runtime/own_clock.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <functional>
#include <map>

#include "runtime/system.h"

namespace pagepool {
namespace {

enum Outcome : int { kNoticed, kUnnoticed, kNoNamespace };

int in_child(const std::function<int()>& work) {
  const pid_t child = fork();
  if (child == 0) _exit(work());
  int status = 0;
  return waitpid(child, &status, 0) == child && WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

/// As CRIU does for a process that it restores: children get a clock that has missed a second.
bool hide_a_second() {
  if (unshare(CLONE_NEWUSER | CLONE_NEWTIME) != 0) return false;
  return static_cast<bool>(std::ofstream("/proc/self/timens_offsets")
                           << CLOCK_BOOTTIME << " -1 0" << std::endl);
}

/// Asks about a process whose folder of namespaces has these links and no others.
bool reads_kernel_clock_with(const std::map<std::string, uint32_t>& links) {
  const std::filesystem::path folder = testing::TempDir() + "namespaces-" + std::to_string(getpid());
  std::filesystem::create_directory(folder);
  for (const auto& [kind, inode] : links)
    std::filesystem::create_symlink(kind + ":[" + std::to_string(inode) + "]", folder / kind);
  const bool reads = reads_kernel_clock(folder);
  std::filesystem::remove_all(folder);
  return reads;
}

constexpr uint32_t kFirstTime = 0xEFFFFFFA;
constexpr uint32_t kFirstPid = 0xEFFFFFFC;
constexpr uint32_t kFirstUser = 0xEFFFFFFD;
constexpr uint32_t kLater = 0xF0000123;

TEST(OwnClock, IsTheKernelsOnlyInTheFirstTimeNamespace) {
  EXPECT_TRUE(reads_kernel_clock_with({{"time", kFirstTime}, {"pid", kLater}, {"user", kLater}}));
  EXPECT_FALSE(reads_kernel_clock_with({{"time", kLater}, {"pid", kFirstPid}, {"user", kFirstUser}}));
}

TEST(OwnClock, IsTheKernelsWhereLinuxHasNoTimeNamespaces) {
  EXPECT_TRUE(reads_kernel_clock_with({{"pid", kFirstPid}, {"user", kLater}}));
  EXPECT_TRUE(reads_kernel_clock_with({{"pid", kLater}, {"user", kFirstUser}}));
}

TEST(OwnClock, IsNotTrustedInASandboxOrWithoutProc) {
  EXPECT_FALSE(reads_kernel_clock_with({{"pid", kLater}, {"user", kLater}}));
  EXPECT_FALSE(reads_kernel_clock_with({}));
}

TEST(OwnClock, StaysTheSameWhileNothingHappens) {
  OwnClock first;
  const ClockId id = first.id(clock_now());
  EXPECT_EQ(first.id(clock_now()), id);
  EXPECT_EQ(OwnClock().id(clock_now()), id);
}

TEST(OwnClock, IsOneThatCanStopAndThatNobodySharesAfterARestore) {
  OwnClock clock;
  const ClockId before = clock.id(clock_now());
  const int outcome = in_child([&]() -> int {
    if (!hide_a_second()) return kNoNamespace;
    return in_child([&] {
      const ClockId after = clock.id(clock_now());
      const bool noticed = after != before && !seems_steady(after) && after != OwnClock().id(clock_now());
      return noticed && clock.id(clock_now()) == after ? kNoticed : kUnnoticed;
    });
  });
  if (outcome == kNoNamespace) GTEST_SKIP() << "this process may not make a time namespace";
  EXPECT_EQ(outcome, kNoticed);
}

}  // namespace
}  // namespace pagepool
