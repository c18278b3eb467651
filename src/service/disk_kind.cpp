#include "service/disk_kind.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/btrfs.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <mntent.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <memory>
#include <vector>

namespace pagepool {
namespace {

namespace fs = std::filesystem;

/// A mount that hides its own source seems to lie on itself.
constexpr int kMostLayers = 8;

/// File systems that, like a virtual disk, are for the machine that serves them to know.
constexpr auto kOfOtherMachines = std::to_array<std::string_view>(
    {"virtiofs", "9p", "nfs", "nfs4", "cifs", "smb3", "ceph", "lustre", "gpfs", "beegfs"});

struct Mount {
  std::string type;
  fs::path source;  ///< For an overlay, the folder that takes its writes.
  bool ignores_flushes = false;
  bool lacks_barriers = false;  ///< It never has its device flush a cache.
};

bool is_in_memory(const fs::path& path, int layers);

std::vector<fs::path> entries_of(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code absent;
  for (fs::directory_iterator entry(folder, absent), end; entry != end; entry.increment(absent))
    entries.push_back(entry->path());
  return entries;
}

Mount mount_of(const fs::path& path) {
  Mount found;
  struct stat own {};
  struct statfs system {};
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/thread-self/mounts", "re"), endmntent);
  if (!table || stat(path.c_str(), &own) != 0 || statfs(path.c_str(), &system) != 0) return found;
  std::error_code absent;
  const std::string inside = canonical(path, absent) / "";
  std::vector<char> line(1U << 16U);
  for (mntent entry{};
       getmntent_r(table.get(), &entry, line.data(), static_cast<int>(line.size())) != nullptr;) {
    if (!inside.starts_with((fs::path(entry.mnt_dir) / "").string())) continue;
    struct stat top {};
    // Each subvolume of a btrfs has a device number of its own.
    const bool may_hold_it =
        system.f_type == BTRFS_SUPER_MAGIC && entry.mnt_type == std::string_view("btrfs");
    if (stat(entry.mnt_dir, &top) != 0 || (top.st_dev != own.st_dev && !may_hold_it)) continue;
    found = {entry.mnt_type, entry.mnt_fsname,
             hasmntopt(&entry, "volatile") != nullptr || hasmntopt(&entry, "fsync=volatile") != nullptr,
             hasmntopt(&entry, "nobarrier") != nullptr || hasmntopt(&entry, "barrier=0") != nullptr};
    if (const char* option = hasmntopt(&entry, "upperdir")) {
      const std::string_view rest = std::string_view(option).substr(std::size("upperdir"));
      found.source = rest.substr(0, rest.find(','));
    }
  }
  return found;
}

bool is_of_another_machine(const Mount& mount) {
  return std::ranges::count(kOfOtherMachines, mount.type) > 0;
}

uint64_t bytes_of(const struct statfs& system) { return system.f_blocks * system.f_frsize; }

/// In a container, that name may mean nothing, or another folder.
bool leads_below(const fs::path& source, const struct statfs& system) {
  struct statfs below {};
  std::error_code absent;
  return source.is_absolute() && statfs(source.c_str(), &below) == 0 &&
         (!is_directory(source, absent) || bytes_of(below) == bytes_of(system));
}

/// Only a block device can say where a file's blocks are.
bool lacks_block_map(const fs::path& dir) {
  const Descriptor probe = make_nameless_file(dir);
  fiemap map{.fm_length = FIEMAP_MAX_OFFSET};
  return ioctl(probe.get(), FS_IOC_FIEMAP, &map) != 0;
}

fs::path link_of(dev_t number) { return fmt::format("/sys/dev/block/{}:{}", major(number), minor(number)); }

/// `link` leads to a block device's folder in /sys. Empty if it leads nowhere.
fs::path whole_device_at(const fs::path& link) {
  std::error_code absent;
  const fs::path device = canonical(link, absent);
  return !absent && exists(device / "partition", absent) ? device.parent_path() : device;
}

bool begins_with(const fs::path& file, std::string_view words) {
  std::string line;
  return std::getline(std::ifstream(file), line) && line.starts_with(words);
}

bool is_device_in_memory(const fs::path& link, int layers) {
  const fs::path device = whole_device_at(link);
  const std::string name = device.filename();
  if (name.empty() || name.starts_with("ram") || name.starts_with("zram") || name.starts_with("nullb") ||
      begins_with(device / "device/model", "scsi_debug"))
    return true;
  if (std::string image; std::getline(std::ifstream(device / "loop/backing_file"), image)) {
    const bool is_private = access(image.c_str(), F_OK) != 0 && errno == EACCES;
    return is_in_memory(is_private ? fs::path(image).parent_path() : fs::path(image), layers + 1);
  }
  return std::ranges::any_of(entries_of(device / "slaves"),
                             [&](const fs::path& below) { return is_device_in_memory(below, layers); });
}

/// `devices` are all that a file system may lie on. If none was found, it could be anywhere.
bool is_any_in_memory(const std::vector<fs::path>& devices, int layers) {
  return devices.empty() || std::ranges::any_of(devices, [&](const fs::path& device) {
           return is_device_in_memory(device, layers);
         });
}

bool is_btrfs_in_memory(const fs::path& dir, int layers) {
  const Descriptor folder(open(dir.c_str(), O_RDONLY | O_CLOEXEC));
  btrfs_ioctl_fs_info_args facts{};
  if (ioctl(folder.get(), BTRFS_IOC_FS_INFO, &facts) != 0) return true;
  std::string id = fmt::format("{:02x}", fmt::join(facts.fsid, ""));
  for (const size_t dash : {8, 13, 18, 23}) id.insert(dash, 1, '-');
  return is_any_in_memory(entries_of(fs::path("/sys/fs/btrfs") / id / "devices"), layers);
}

/// The devices of each mounted file system that has room for so much. /sys shows the host's too.
std::vector<fs::path> devices_with_room_for(uint64_t bytes) {
  std::vector<fs::path> found;
  for (const fs::path& kind : entries_of("/sys/fs")) {
    for (const fs::path& system : entries_of(kind)) {
      std::vector<fs::path> devices = entries_of(system / "devices");
      if (devices.empty()) devices = {"/sys/class/block" / system.filename()};
      uint64_t room = 0;
      for (const fs::path& device : devices) {
        if (uint64_t sectors = 0; std::ifstream(device / "size") >> sectors) room += sectors * S_BLKSIZE;
      }
      if (room >= bytes) found.insert(found.end(), devices.begin(), devices.end());
    }
  }
  return found;
}

bool is_in_memory(const fs::path& path, int layers) {
  struct statfs system {};
  struct stat entry {};
  if (layers > kMostLayers || statfs(path.c_str(), &system) != 0 || stat(path.c_str(), &entry) != 0)
    return true;
  if (S_ISBLK(entry.st_mode)) return is_device_in_memory(link_of(entry.st_rdev), layers);
  if (!S_ISDIR(entry.st_mode)) return is_in_memory(path.parent_path(), layers);
  if (system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC) return true;
  if (layers == 0 && access((path / kVouchingFile).c_str(), F_OK) == 0) return false;
  const Mount mount = mount_of(path);
  if (mount.ignores_flushes) return true;
  if (is_of_another_machine(mount)) return false;  // First, since Lustre makes up a device number.
  const fs::path device = link_of(entry.st_dev);
  if (mount.lacks_barriers && !begins_with(whole_device_at(device) / "queue/write_cache", "write through"))
    return true;
  if (system.f_type == BTRFS_SUPER_MAGIC) return is_btrfs_in_memory(path, layers);
  const bool is_overlay = system.f_type == OVERLAYFS_SUPER_MAGIC;
  if (!is_overlay && major(entry.st_dev) != 0) return is_device_in_memory(device, layers);
  if (leads_below(mount.source, system)) return is_in_memory(mount.source, layers + 1);
  return !is_overlay || lacks_block_map(path) ||
         is_any_in_memory(devices_with_room_for(bytes_of(system)), layers);
}

}  // namespace

Descriptor make_nameless_file(const std::filesystem::path& dir) {
  std::string name = dir / ".pagepool-XXXXXX";
  Descriptor file(mkostemp(name.data(), O_CLOEXEC));
  if (file) unlink(name.c_str());
  return file;
}

bool may_lie_in_memory(const std::filesystem::path& dir) { return is_in_memory(dir, 0); }

bool may_be_shared(const std::filesystem::path& dir) {
  const Mount mount = mount_of(dir);
  return is_of_another_machine(mount) || mount.type.starts_with("fuse");
}

}  // namespace pagepool
