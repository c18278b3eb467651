#include "runtime/own_clock.h"

#ifdef __x86_64__
#include <cpuid.h>
#endif

#include <filesystem>
#include <fstream>
#include <utility>

#include "runtime/system.h"

namespace pagepool {
namespace {

// Linux gives the first namespace of each kind a fixed inode.
constexpr std::string_view kFirstTimeNamespace = "time:[4026531834]";
constexpr std::string_view kFirstPidNamespace = "pid:[4026531836]";
constexpr std::string_view kFirstUserNamespace = "user:[4026531837]";
/// No checkpoint and restore is quicker.
constexpr Duration kLeastRestore = 1ms;

constexpr const char* kOwnNamespaces = "/proc/self/ns";

std::string own_namespace(const char* kind, const std::filesystem::path& folder = kOwnNamespaces) {
  std::error_code ignored;
  return std::filesystem::read_symlink(folder / kind, ignored);
}

std::string text_of(const char* path) {
  std::string text;
  std::getline(std::ifstream(path), text, '\0');
  return text;
}

std::string boot_id() { return text_of("/proc/sys/kernel/random/boot_id"); }

/// Empty if it cannot be told. The kernel reuses a namespace's inode, but each restore has other offsets.
std::string read_origin() {
  const std::string boot = boot_id();
  return boot.empty() ? "" : boot + own_namespace("time") + text_of("/proc/self/timens_offsets");
}

Duration wall_time_of_boot() {
  const Duration uptime = clock_now().time_since_epoch();
  return std::chrono::system_clock::now().time_since_epoch() - uptime;
}

ClockId stoppable(uint64_t name) { return ClockId{name | 1U}; }

ClockId identify(const std::string& origin) {
  if (origin.empty()) return stoppable(random_value<uint64_t>());
  // Clones of one snapshot have one boot id, so the client's name counts too.
  const uint64_t name = std::hash<std::string>{}(origin + own_hostname() + own_namespace("net"));
  return may_be_virtual() || !reads_kernel_clock(kOwnNamespaces) ? stoppable(name) : ClockId{name << 1U};
}

}  // namespace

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

bool reads_kernel_clock(const std::filesystem::path& namespaces) {
  std::error_code error;
  const std::string time = std::filesystem::read_symlink(namespaces / "time", error);
  if (error != std::errc::no_such_file_or_directory) return time == kFirstTimeNamespace;
  // Linux without time namespaces cannot shift a process's clock. A sandbox with a kernel of its own can, so
  // the missing link counts only beside a namespace that shows this to be the machine's kernel.
  return own_namespace("pid", namespaces) == kFirstPidNamespace ||
         own_namespace("user", namespaces) == kFirstUserNamespace;
}

std::string own_network() { return boot_id() + own_namespace("net", "/proc/thread-self/ns"); }

uint64_t own_boot() {
  const std::string boot = boot_id();
  return boot.empty() ? 0 : std::hash<std::string>{}(boot);
}

MachineId own_machine() {
  return MachineId{std::hash<std::string>{}(boot_id() + own_hostname() + own_namespace("net")) | 1U};
}

// In this order, so that a restore between any two steps is seen by the next call to id().
OwnClock::OwnClock() : boot_(wall_time_of_boot()), origin_(read_origin()), id_(identify(origin_)) {}

ClockId OwnClock::id(Instant now) {
  if (std::exchange(checked_, now) == now) return id_;
  // Reading /proc is too slow for every access. No namespace shifts the wall clock, so a restore parts it
  // from ours. Setting the wall clock does too, which is why this only says when to look.
  const Duration boot = wall_time_of_boot();
  if (std::chrono::abs(boot - boot_) < kLeastRestore) return id_;
  boot_ = boot;
  // For good: leases that are still running were timed partly by the old clock.
  if (read_origin() != origin_) id_ = stoppable(random_value<uint64_t>());
  return id_;
}

}  // namespace pagepool
