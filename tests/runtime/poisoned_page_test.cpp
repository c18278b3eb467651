#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <bit>
#include <csignal>

#include "runtime/memory_file.h"

namespace pagepool {
namespace {

/// Sends this thread the signal by which the kernel tells of a fault.
void fault_at(std::byte* address, int code) {
  siginfo_t info{};
  info.si_signo = SIGBUS;
  info.si_code = code;
  info.si_addr = address;
  info.si_addr_lsb = std::countr_zero(kPageSize);
  syscall(SYS_rt_tgsigqueueinfo, getpid(), gettid(), SIGBUS, &info);
}

TEST(PoisonedPage, LeavesTheFileAsItsProcessEnds) {
  MemoryFile file(Descriptor(memfd_create("pages", MFD_CLOEXEC)));
  const MutableBytes bytes = file.map_more(1).first(3 * kPageSize);
  std::ranges::fill(bytes, std::byte{1});
  EXPECT_EXIT(fault_at(&bytes[9], BUS_ADRERR), testing::KilledBySignal(SIGBUS), "");
  EXPECT_EXIT(fault_at(&bytes[kPageSize + 9], BUS_MCEERR_AR), testing::KilledBySignal(SIGBUS), "");
  EXPECT_EQ(bytes[kPageSize], std::byte{});
  EXPECT_EQ(std::ranges::count(bytes, std::byte{}), kPageSize);
}

}  // namespace
}  // namespace pagepool
