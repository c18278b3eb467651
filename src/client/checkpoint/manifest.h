// The text file that says what a checkpoint consists of. docs/checkpoints.md gives the format.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "pagepool/checkpoint.hpp"
#include "protocol/scan.h"

namespace pagepool::checkpoints {

using Path = std::filesystem::path;

inline constexpr uint64_t kFormat = 1;
inline constexpr uint32_t kMostParts = 4096;

/// What one file of pages holds.
struct FileFacts {
  uint64_t written = 0;
  uint64_t versions = 0;  ///< Their sum.
  uint64_t end = 0;       ///< Its pages come before this one.
  uint32_t checksum = 0;  ///< Of its last block, which continues from those of all the others.
};

struct Manifest {
  uint64_t id = 0;  ///< Tells its files from those of any other. Never zero.
  std::string region;
  uint64_t pages = 0;
  PageSums sums;
  std::vector<FileFacts> files;
};

[[nodiscard]] inline Path manifest_path(const Path& folder) { return folder / "pagepool-manifest"; }
/// Each checkpoint has its own, so that saving one never touches the files of the last.
[[nodiscard]] Path files_folder(const Path& folder, uint64_t id);
/// `number` counts from 1.
[[nodiscard]] Path file_path(const Path& folder, uint64_t id, size_t number);

/// False if it merely cannot be reached.
[[nodiscard]] bool is_absent(const Path& path);
/// Empty if the folder has gone.
[[nodiscard]] std::set<std::string> names_in(const Path& folder);
/// The folders of files of every checkpoint but `id`, finished or not.
[[nodiscard]] std::vector<Path> other_checkpoints(const Path& folder, uint64_t id);

/// Throws `corrupt`, or `invalid` if the file cannot be read or is of a newer format.
[[nodiscard]] Manifest read_manifest(const Path& path);
/// The same, of the `text` that has been read from there.
[[nodiscard]] Manifest parse_manifest(const Path& path, const std::string& text);
/// Replaces the file in one step, and syncs it and its folder.
void write_manifest(const Path& path, const Manifest& manifest);

/// Throws Error(corrupt) that names the file.
[[noreturn]] void refuse_file(const Path& path, std::string_view fault);
/// Throws Error(invalid) unless the arguments make sense.
void check_arguments(const Path& folder, const CheckpointOptions& options);

}  // namespace pagepool::checkpoints
