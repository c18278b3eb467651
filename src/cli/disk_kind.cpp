#include "cli/disk_kind.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <fstream>

namespace pagepool {
namespace {

/// A container cannot see the folder behind its overlay. But only a disk can say where a file's blocks are.
bool lacks_block_map(const std::filesystem::path& dir) {
  const Descriptor probe = make_nameless_file(dir);
  fiemap map{.fm_length = FIEMAP_MAX_OFFSET};
  return ioctl(probe.get(), FS_IOC_FIEMAP, &map) != 0;
}

/// `link` leads to a block device's folder in /sys.
bool is_device_in_memory(const std::filesystem::path& link) {
  std::error_code absent;
  std::filesystem::path device = canonical(link, absent);
  if (absent) return false;
  if (exists(device / "partition", absent)) device = device.parent_path();
  const std::string name = device.filename();
  if (name.starts_with("ram") || name.starts_with("zram")) return true;
  if (std::string image; std::getline(std::ifstream(device / "loop/backing_file"), image))
    return may_lie_in_memory(std::filesystem::path(image).parent_path());
  return std::ranges::any_of(std::filesystem::directory_iterator(device / "slaves", absent),
                             [](const auto& below) { return is_device_in_memory(below.path()); });
}

}  // namespace

Descriptor make_nameless_file(const std::filesystem::path& dir) {
  std::string name = dir / ".pagepool-XXXXXX";
  Descriptor file(mkostemp(name.data(), O_CLOEXEC));
  if (file) unlink(name.c_str());
  return file;
}

bool may_lie_in_memory(const std::filesystem::path& dir) {
  struct statfs system {};
  struct stat entry {};
  if (statfs(dir.c_str(), &system) != 0 || stat(dir.c_str(), &entry) != 0) return false;
  if (system.f_type == OVERLAYFS_SUPER_MAGIC) return lacks_block_map(dir);
  return system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC ||
         is_device_in_memory(fmt::format("/sys/dev/block/{}:{}", major(entry.st_dev), minor(entry.st_dev)));
}

}  // namespace pagepool
