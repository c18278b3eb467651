// A server keeps its pages in files on a tmpfs, so they outlive its process. docs/reference/restarting.md.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "protocol/directory_messages.h"
#include "runtime/system.h"

namespace pagepool {

inline constexpr const char* kDefaultMemoryDir = "/dev/shm";
/// The mount that the packages make.
inline constexpr const char* kPackagedMemoryDir = "/run/pagepool";
/// For --memory-dir: the pages end with the process.
inline constexpr const char* kNoMemoryDir = "none";

/// How much a `--memory-dir` has free for this user.
[[nodiscard]] uint64_t room_in(const std::string& dir);
/// Throws Error unless it has `bytes` free, and a size that holds `with_others`, of which they are a part.
void require_memory_in(const std::string& dir, uint64_t bytes, uint64_t with_others);
/// Unless there is a folder `name`, gives that name to the last one that its server has left at another port.
/// False if there is none, or the file `parked` is newer.
bool move_memory_to_port(const std::string& dir, const std::string& name,
                         const std::filesystem::path& parked = {});
/// What an operator loses by keeping pages in `dir`, as a clause. Empty if nothing.
[[nodiscard]] std::string cost_of_memory_dir(const std::string& dir);
/// Tells a server's folder from those of all others that could share its machine.
[[nodiscard]] std::string folder_name_of(PoolId pool, const ShardProfile& profile);

/// The files that hold one server's pages. Only one process at a time has them.
class MemoryFolder {
 public:
  /// Takes the folder `name` in `dir`, or in the default, or one like it if another user has that name.
  /// Throws Error if it is in use or open to others, or if `dir` is no tmpfs with room for `bytes`.
  MemoryFolder(const std::optional<std::string>& dir, const std::string& name, uint64_t bytes);
  ~MemoryFolder();
  MemoryFolder(const MemoryFolder&) = delete;
  MemoryFolder& operator=(const MemoryFolder&) = delete;

  /// For reading and writing. A new file is empty.
  [[nodiscard]] Descriptor open(const std::string& name);
  [[nodiscard]] const std::map<std::string, Descriptor>& files() const { return files_; }
  void remove(const std::string& name);
  void remove_files(std::string_view except = {});

  [[nodiscard]] const std::string& dir() const { return dir_; }
  /// Empty if the files have no names, and so end with the process.
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  /// The memory that its files take.
  [[nodiscard]] uint64_t held_bytes() const;
  /// Whether its tmpfs has no room for another block.
  [[nodiscard]] bool is_full() const;
  /// Whether the files stay when this object goes. At first they do only if an earlier process left them.
  void set_kept(bool is_kept) { is_kept_ = is_kept; }

 private:
  std::string dir_;
  std::filesystem::path path_;
  Descriptor lock_;
  std::map<std::string, Descriptor> files_;
  bool is_kept_ = false;
};

/// Whether `pool`'s servers have left memory in `dir`.
[[nodiscard]] bool has_memory_of(PoolId pool, const std::string& dir);
/// Gives back the memory that `pool`'s servers have left on this machine.
void remove_memory_of(PoolId pool);
/// The same for one server, unless a process is using it. False if there was none.
bool remove_memory_of(PoolId pool, const std::string& server);

}  // namespace pagepool
