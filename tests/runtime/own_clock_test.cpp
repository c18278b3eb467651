#include "runtime/own_clock.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <functional>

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
      const bool noticed = after != before && after != kSteadyClock && after != OwnClock().id(clock_now());
      return noticed && clock.id(clock_now()) == after ? kNoticed : kUnnoticed;
    });
  });
  if (outcome == kNoNamespace) GTEST_SKIP() << "this process may not make a time namespace";
  EXPECT_EQ(outcome, kNoticed);
}

}  // namespace
}  // namespace pagepool
