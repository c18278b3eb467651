#include "runtime/resources.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <fstream>
#include <optional>
#include <vector>

#include "runtime/system.h"

namespace pagepool {
namespace {

namespace fs = std::filesystem;
using Fields = std::vector<std::string>;

/// None if the file is missing, as those of a controller that is not in use are.
Fields lines_of(const fs::path& path) {
  std::ifstream file(path);
  Fields lines;
  for (std::string line; std::getline(file, line);) lines.push_back(line);
  return lines;
}

/// The word at `place` in the line that starts with `label`, if any. Empty for "max" and -1, which mean no
/// limit.
std::optional<uint64_t> number_in(const fs::path& path, size_t place = 0, std::string_view label = {}) {
  for (const std::string& line : lines_of(path)) {
    const Fields words = absl::StrSplit(line, ' ', absl::SkipEmpty());
    if (words.size() <= place || (!label.empty() && words[0] != label)) continue;
    if (uint64_t number = 0; absl::SimpleAtoi(words[place], &number)) return number;
  }
  return std::nullopt;
}

/// mountinfo writes a space as \040.
fs::path unescaped(const std::string& field) {
  std::string text;
  return absl::CUnescape(field, &text) ? text : field;
}

/// Whether a mount with these `options` shows the hierarchy of `controllers`, which are empty in version 2.
bool is_hierarchy(const std::string& type, const std::string& options, const std::string& controllers) {
  if (controllers.empty()) return type == "cgroup2";
  const Fields mounted = absl::StrSplit(options, ',');
  return type == "cgroup" && std::ranges::count(mounted, controllers.substr(0, controllers.find(','))) > 0;
}

/// The folders of the process's cgroups, and of those ancestors that are mounted. A container's mount may
/// start anywhere in the hierarchy.
std::vector<fs::path> cgroup_folders(const fs::path& root) {
  std::vector<fs::path> folders;
  const Fields memberships = lines_of(root / "proc/self/cgroup");
  for (const std::string& line : lines_of(root / "proc/self/mountinfo")) {
    // ID PARENT DEVICE ROOT MOUNT-POINT OPTIONS [TAG...] - TYPE SOURCE SUPER-OPTIONS
    const Fields mount = absl::StrSplit(line, ' ');
    if (mount.size() < 10) continue;
    for (const std::string& membership : memberships) {
      const Fields own = absl::StrSplit(membership, absl::MaxSplits(':', 2));  // ID:CONTROLLERS:PATH
      if (own.size() < 3 || !is_hierarchy(mount.end()[-3], mount.back(), own[1])) continue;
      const fs::path below = fs::path(own[2]).lexically_relative(unescaped(mount[3]));
      if (below.empty() || *below.begin() == "..") continue;
      folders.push_back(root / unescaped(mount[4]).relative_path());
      for (const fs::path& name : below) {
        if (name != ".") folders.push_back(folders.back() / name);
      }
    }
  }
  return folders;
}

}  // namespace

Resources read_resources(const fs::path& root) {
  Resources found{.cores = usable_cores().size()};
  const auto limit_memory = [&](std::optional<uint64_t> bytes, const std::string& source) {
    if (!bytes || *bytes >= found.memory) return;
    found.memory = *bytes;
    found.memory_source = source;
  };
  const auto limit_cpu = [&](std::optional<uint64_t> time, std::optional<uint64_t> period) {
    if (!time || !period) return;
    found.cpu_quota = std::min(found.cpu_quota, static_cast<double>(*time) / static_cast<double>(*period));
  };

  const auto installed = number_in(root / "proc/meminfo", 1, "MemTotal:");
  const uint64_t total = installed ? *installed * 1024 : sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  const uint64_t for_system = std::min(total / 4, (uint64_t{256} << 20U) + total / 100);
  limit_memory(total - for_system, "this machine, less a share for the system,");

  for (const fs::path& folder : cgroup_folders(root)) {
    // Past memory.high, a process that has nothing to swap out is slowed almost to a stop.
    for (const char* file : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      limit_memory(number_in(folder / file), folder / file);
    }
    // Version 1 also tells of ancestors that are out of sight.
    limit_memory(number_in(folder / "memory.stat", 1, "hierarchical_memory_limit"),
                 "a cgroup above " + folder.string());
    limit_cpu(number_in(folder / "cpu.max"), number_in(folder / "cpu.max", 1));
    limit_cpu(number_in(folder / "cpu.cfs_quota_us"), number_in(folder / "cpu.cfs_period_us"));
  }
  return found;
}

}  // namespace pagepool
