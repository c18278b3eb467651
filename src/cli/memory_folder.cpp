#include "cli/memory_folder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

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

/// `matches` gets each folder's name from its port on, and the open folder.
template <typename Test>
bool remove_memory_if(PoolId pool, const Test& matches) {
  const std::string prefix = folder_prefix(pool);
  bool found = false;
  std::error_code not_ours;
  for (const char* dir : {kDefaultMemoryDir, kPackagedMemoryDir}) {
    for (const auto& entry : std::filesystem::directory_iterator(dir, not_ours)) {
      const std::string name = entry.path().filename();
      if (!name.starts_with(prefix)) continue;
      // Any user can put a link under such a name, so the path is followed only once.
      const Descriptor folder(::open(entry.path().c_str(), O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
      if (!folder || !matches(name.substr(prefix.size()), folder)) continue;
      const std::string opened = fmt::format("/proc/self/fd/{}", folder.get());
      for (const auto& file : std::filesystem::directory_iterator(opened, not_ours))
        unlink(file.path().c_str());
      found = rmdir(entry.path().c_str()) == 0 || found;
    }
  }
  return found;
}

}  // namespace

std::string default_memory_dir(uint64_t bytes) {
  return free_memory_in(kDefaultMemoryDir) >= bytes ? kDefaultMemoryDir : kNoMemoryDir;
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

MemoryFolder::MemoryFolder(const std::optional<std::string>& dir, const std::string& name, uint64_t bytes) {
  // The pages that are there have taken their room already.
  const std::string wanted = dir.value_or(kDefaultMemoryDir);
  const bool is_left = access((wanted + "/" + name).c_str(), F_OK) == 0;
  dir_ = dir || is_left ? wanted : default_memory_dir(bytes);
  if (dir_ == kNoMemoryDir) return;
  require(is_left || free_memory_in(dir_) >= bytes,
          fmt::format("--memory-dir: {} must be a tmpfs that this user can write to, with {} free", dir_,
                      format_size(bytes)));
  const std::filesystem::path path = std::filesystem::path(dir_) / name;
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) throw_errno("cannot make " + path.string());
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

void remove_memory_of(PoolId pool) {
  remove_memory_if(pool, [](const std::string& /*name*/, const Descriptor& /*folder*/) { return true; });
}

bool remove_memory_of(PoolId pool, const std::string& server) {
  return remove_memory_if(pool, [&](const std::string& name, const Descriptor& folder) {
    return name.substr(std::min(name.find('-'), name.size())) == folder_suffix(server) &&
           flock(folder.get(), LOCK_EX | LOCK_NB) == 0;
  });
}

}  // namespace pagepool
