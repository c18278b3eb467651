#include "cli/memory_folder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <mntent.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <set>

#include "runtime/config.h"
#include "runtime/require.h"
#include "runtime/units.h"
#include "server/block_source.h"

namespace pagepool {
namespace {

/// Zero unless `dir` is on a tmpfs that this user can write to.
uint64_t free_memory_in(const std::string& dir) {
  struct statfs system {};
  if (access(dir.c_str(), W_OK) != 0 || statfs(dir.c_str(), &system) != 0 || system.f_type != TMPFS_MAGIC)
    return 0;
  return system.f_blocks == 0 ? UINT64_MAX : system.f_bavail * system.f_bsize;
}

/// Such a tmpfs gives their size as its files' block size.
bool has_huge_pages(const std::string& dir) {
  const Descriptor probe(::open(dir.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  struct stat file {};
  return fstat(probe.get(), &file) == 0 && file.st_blksize > getpagesize();
}

std::string folder_prefix(PoolId pool) { return fmt::format("pagepool-{}-", format_pool_id(pool)); }

/// A file's name has at most 255 bytes, and no slash.
std::string folder_suffix(const std::string& server) {
  std::string suffix = "-" + server.substr(0, 200);
  std::ranges::replace(suffix, '/', '_');
  return suffix;
}

size_t start_of_port(const std::string& name) { return name.find('-', name.find('-') + 1) + 1; }
size_t end_of_port(const std::string& name) {
  return std::min(name.find('-', start_of_port(name)), name.size());
}

/// A folder's name without its port.
std::string server_of(std::string name) {
  return name.erase(start_of_port(name), end_of_port(name) - start_of_port(name));
}

/// Gives `take` the path of each folder in `dir` whose name starts with `prefix`, and the open folder.
template <typename Take>
void for_each_folder(const std::string& dir, const std::string& prefix, const Take& take) {
  std::error_code not_ours;
  for (const auto& entry : std::filesystem::directory_iterator(dir, not_ours)) {
    if (!entry.path().filename().string().starts_with(prefix)) continue;
    // Any user can put a link under such a name, so the path is followed only once.
    Descriptor folder(::open(entry.path().c_str(), O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
    if (folder) take(entry.path(), folder);
  }
}

std::set<std::string> memory_dirs() {
  std::set<std::string> dirs{kDefaultMemoryDir, kPackagedMemoryDir};
  const std::unique_ptr<FILE, int (*)(FILE*)> mounts(setmntent("/proc/self/mounts", "re"), endmntent);
  std::array<char, PATH_MAX> text{};
  for (mntent mount{}; mounts && getmntent_r(mounts.get(), &mount, text.data(), text.size()) != nullptr;) {
    if (mount.mnt_type == std::string_view("tmpfs")) dirs.emplace(mount.mnt_dir);
  }
  return dirs;
}

/// `matches` gets each folder's name, and the open folder.
template <typename Test>
bool remove_memory_if(PoolId pool, const Test& matches) {
  bool found = false;
  for (const std::string& dir : memory_dirs()) {
    for_each_folder(dir, folder_prefix(pool), [&](const std::filesystem::path& path, Descriptor& folder) {
      if (!matches(path.filename(), folder)) return;
      std::error_code not_ours;
      const std::string opened = fmt::format("/proc/self/fd/{}", folder.get());
      for (const auto& file : std::filesystem::directory_iterator(opened, not_ours))
        unlink(file.path().c_str());
      found = rmdir(path.c_str()) == 0 || found;
    });
  }
  return found;
}

bool is_own(const std::filesystem::path& path) {
  struct stat entry {};
  return lstat(path.c_str(), &entry) == 0 && entry.st_uid == geteuid();
}

/// The folder that an earlier process of this server has left, if any. One of another port may be stale.
std::filesystem::path find_left_folder(const std::filesystem::path& usual) {
  if (is_own(usual)) return usual;
  const std::string name = usual.filename();
  std::filesystem::path left;
  for_each_folder(usual.parent_path(), name.substr(0, end_of_port(name)) + ".",
                  [&](const std::filesystem::path& path, const Descriptor& /*folder*/) {
                    if (server_of(path.filename()) == server_of(name) && is_own(path)) left = path;
                  });
  return left;
}

/// Any user can take the usual name. A number that nobody can guess then follows the port.
std::filesystem::path make_own_folder(std::filesystem::path path) {
  if (mkdir(path.c_str(), 0700) == 0 || is_own(path)) return path;
  std::string name = path.filename();
  path.replace_filename(name.insert(end_of_port(name), fmt::format(".{:x}", random_value<uint64_t>())));
  if (mkdir(path.c_str(), 0700) != 0) throw_errno("cannot make " + path.string());
  return path;
}

}  // namespace

uint64_t room_in(const std::string& dir) { return dir == kNoMemoryDir ? UINT64_MAX : free_memory_in(dir); }

void require_memory_in(const std::string& dir, uint64_t bytes, uint64_t with_others) {
  const uint64_t room = room_in(dir);
  require(room == UINT64_MAX ||
              (room >= bytes && (room >= with_others || std::filesystem::space(dir).capacity >= with_others)),
          fmt::format("--memory-dir: {} must be a tmpfs that this user can write to, with {} free. With "
                      "'--memory-dir none', the pages end with the process",
                      dir, format_size(with_others)));
}

std::string cost_of_memory_dir(const std::string& dir) {
  if (dir == kNoMemoryDir) {
    return fmt::format(
        "pages end with a server's process, and `pagepool restart` is refused, unless {} or a "
        "--memory-dir has room for them",
        kDefaultMemoryDir);
  }
  if (has_huge_pages(dir)) return "";
  return fmt::format(
      "{} is not mounted with huge=always, so memory is slower to fill. Before Linux 6.1, an "
      "access also takes 0.2 us longer, and a restart 0.2 s for each GiB",
      dir);
}

std::string folder_name_of(PoolId pool, const ShardProfile& profile) {
  return folder_prefix(pool) + std::to_string(profile.address.port) + folder_suffix(profile.server);
}

MemoryFolder::MemoryFolder(const std::optional<std::string>& dir, const std::string& name, uint64_t bytes)
    : dir_(dir.value_or(kDefaultMemoryDir)) {
  if (dir_ == kNoMemoryDir) return;
  const std::filesystem::path usual = std::filesystem::path(dir_) / name;
  std::filesystem::path path = find_left_folder(usual);
  // The pages that are there have taken their room already.
  if (path.empty()) require_memory_in(dir_, bytes, bytes);
  if (path.empty()) path = make_own_folder(usual);
  lock_ = open_file(path, O_DIRECTORY | O_NOFOLLOW);
  struct stat folder {};
  require(
      fstat(lock_.get(), &folder) == 0 && folder.st_uid == geteuid() && (folder.st_mode & 0077) == 0,
      fmt::format("{} is not this user's alone, so no page is kept there or taken from it", path.string()));
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0)
    throw Error(Status::exists, fmt::format("the memory in {} is in use by another process", path.string()));
  path_ = path;
  for (const auto& file : std::filesystem::directory_iterator(path_))
    std::ignore = open(file.path().filename());
  is_kept_ = !files_.empty();
}

MemoryFolder::~MemoryFolder() {
  if (is_kept_ || path_.empty()) return;
  remove_files();
  rmdir(path_.c_str());
}

Descriptor MemoryFolder::open(const std::string& name) {
  Descriptor& file = files_[name];
  if (!file && lock_)
    file = Descriptor(openat(lock_.get(), name.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  // The folder may have been removed, as a user's files in /dev/shm are at logout.
  if (!file && (!lock_ || errno == ENOENT)) file = Descriptor(memfd_create(name.c_str(), MFD_CLOEXEC));
  Descriptor copy(file ? fcntl(file.get(), F_DUPFD_CLOEXEC, 0) : -1);
  if (!copy) throw_errno("cannot open " + (path_ / name).string());
  return copy;
}

uint64_t MemoryFolder::held_bytes() const {
  uint64_t bytes = 0;
  struct stat entry {};
  for (const auto& [name, file] : files_) {
    if (fstat(file.get(), &entry) == 0) bytes += entry.st_blocks * uint64_t{S_BLKSIZE};
  }
  return bytes;
}

bool MemoryFolder::is_full() const { return !path_.empty() && free_memory_in(path_) < kBlockSize; }

void MemoryFolder::remove(const std::string& name) {
  unlinkat(lock_.get(), name.c_str(), 0);
  files_.erase(name);
}

void MemoryFolder::remove_files(std::string_view except) {
  for (auto next = files_.begin(); next != files_.end();) {
    if (const std::string name = (next++)->first; name != except) remove(name);
  }
}

bool move_memory_to_port(const std::string& dir, const std::string& name,
                         const std::filesystem::path& parked) {
  const std::filesystem::path usual = std::filesystem::path(dir) / name;
  if (dir == kNoMemoryDir || !find_left_folder(usual).empty()) return false;
  std::filesystem::path latest;
  Descriptor lock;
  for_each_folder(dir, name.substr(0, start_of_port(name)),
                  [&](const std::filesystem::path& path, Descriptor& folder) {
                    std::error_code gone;
                    if (server_of(path.filename()) != server_of(name) || !is_own(path) ||
                        is_empty(path, gone) || last_write_time(path, gone) < last_write_time(latest, gone) ||
                        flock(folder.get(), LOCK_EX | LOCK_NB) != 0)
                      return;
                    latest = path;
                    lock = std::move(folder);
                  });
  std::error_code absent;
  return lock && last_write_time(latest, absent) > last_write_time(parked, absent) &&
         renameat2(AT_FDCWD, latest.c_str(), AT_FDCWD, usual.c_str(), RENAME_NOREPLACE) == 0;
}

bool has_memory_of(PoolId pool, const std::string& dir) {
  bool found = false;
  for_each_folder(dir, folder_prefix(pool),
                  [&](const std::filesystem::path& path, const Descriptor& /*folder*/) {
                    found = found || (is_own(path) && !is_empty(path));
                  });
  return found;
}

void remove_memory_of(PoolId pool) {
  remove_memory_if(pool, [](const std::string& /*name*/, const Descriptor& /*folder*/) { return true; });
}

bool remove_memory_of(PoolId pool, const std::string& server) {
  return remove_memory_if(pool, [&](const std::string& name, const Descriptor& folder) {
    return server_of(name) == folder_prefix(pool) + folder_suffix(server) &&
           flock(folder.get(), LOCK_EX | LOCK_NB) == 0;
  });
}

}  // namespace pagepool
