// How much memory and CPU time this process may have.
#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>
#include <string>

namespace pagepool {

struct Resources {
  /// The most that the process can use before it is killed or throttled.
  uint64_t memory = UINT64_MAX;
  std::string memory_source;  ///< What sets that limit, for messages.
  /// CPU time, in cores, after which every thread stops until the next period.
  double cpu_quota = std::numeric_limits<double>::infinity();
  size_t cores = 1;  ///< Those that it may run on.
};

/// The tightest of the machine's size and the limits of the process's cgroups and their ancestors, in both
/// versions of cgroups. `root` holds /proc and the cgroup mounts.
[[nodiscard]] Resources read_resources(const std::filesystem::path& root = "/");

}  // namespace pagepool
