#include "runtime/own_clock.h"

#ifdef __x86_64__
#include <cpuid.h>
#endif

#include <filesystem>
#include <fstream>

#include "runtime/system.h"

namespace pagepool {
namespace {

/// The kernel gives its first time namespace this fixed inode.
constexpr std::string_view kFirstTimeNamespace = "time:[4026531834]";

bool may_be_virtual() {
#ifdef __x86_64__
  constexpr unsigned kHypervisorBit = 1U << 31U;
  unsigned unused = 0;
  unsigned features = 0;
  return __get_cpuid(1, &unused, &unused, &features, &unused) == 0 || (features & kHypervisorBit) != 0;
#else
  return true;
#endif
}

std::string own_namespace(const std::string& kind) {
  std::error_code ignored;
  return std::filesystem::read_symlink("/proc/self/ns/" + kind, ignored);
}

}  // namespace

ClockId own_clock() {
  // A container can be checkpointed alone, and is restored into a time namespace that hides the gap.
  const std::string time = own_namespace("time");
  if (!may_be_virtual() && time == kFirstTimeNamespace) return kSteadyClock;
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  // Clones of one snapshot have one boot id, so the host's name counts too.
  const uint64_t id = boot.empty()
                          ? random_value<uint64_t>()
                          : std::hash<std::string>{}(boot + host_name() + time + own_namespace("net"));
  return ClockId{id | 1U};
}

}  // namespace pagepool
