// The text file that says what a checkpoint consists of. docs/reference/checkpoints.md gives the format.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "pagepool/checkpoint.hpp"
#include "protocol/scan.h"

namespace pagepool::checkpoints {

using Path = std::filesystem::path;

/// The newest. A manifest is written in the oldest format that can hold it.
inline constexpr uint64_t kFormat = 3;
inline constexpr uint32_t kMostParts = 4096;

/// What one file of pages holds.
struct FileFacts {
  uint64_t written = 0;
  uint64_t versions = 0;  ///< Their sum.
  uint64_t end = 0;       ///< Its pages come before this one.
  uint32_t checksum = 0;  ///< Of its last block, which continues from those of all the others.
};

/// One region of a checkpoint.
struct SavedRegion {
  uint64_t id = 0;  ///< What a checkpoint of this region alone would have.
  std::string name;
  uint64_t pages = 0;
  PageSums sums;
  uint64_t expires_in_s = 0;
  Range files;  ///< Their places in Manifest::files.
};

/// For several regions, `region` lists their names, and `pages` and `sums` are their totals.
struct Manifest {
  /// In the order of their names.
  [[nodiscard]] std::vector<SavedRegion> regions() const {
    return several.empty()
               ? std::vector{SavedRegion{id, region, pages, sums, expires_in_s, {0, files.size()}}}
               : several;
  }

  uint64_t id = 0;  ///< Tells its files from those of any other. Never zero.
  std::string region;
  uint64_t pages = 0;
  PageSums sums;
  std::vector<FileFacts> files;
  uint64_t expires_in_s = 0;         ///< What the region had left, or zero for no expiry. It needs format 2.
  std::vector<SavedRegion> several;  ///< Empty for one region. It needs format 3.
};

inline constexpr std::string_view kCommitPrefix = "pagepool-commit-";
// In a commit folder: a subfolder that names the checkpoint which it adds, the manifest's second copy, and a
// manifest that was taken back. Among a checkpoint's files, the last marks a second copy that was taken back.
inline constexpr std::string_view kAdds = "adds";
inline constexpr std::string_view kSpare = "spare";
inline constexpr std::string_view kWithdrawn = "withdrawn";

[[nodiscard]] inline Path manifest_path(const Path& folder) { return folder / "pagepool-manifest"; }
/// Each checkpoint has its own, so that saving one never touches the files of the last.
[[nodiscard]] Path files_folder(const Path& folder, uint64_t id);
/// The second copy of the manifest. Releases before 0.4.0 wrote none.
[[nodiscard]] inline Path spare_manifest_path(const Path& files) { return files / "manifest"; }
/// `number` counts from 1.
[[nodiscard]] Path file_path(const Path& folder, uint64_t id, size_t number);

/// False if it merely cannot be reached.
[[nodiscard]] bool is_absent(const Path& path);
/// Whether this user may not list them.
[[nodiscard]] bool is_private(const Path& files);
/// Empty if the folder has gone.
[[nodiscard]] std::set<std::string> names_in(const Path& folder);
/// Whether a save has got as far as to give one of these files the name that a manifest uses.
[[nodiscard]] bool has_published_names(const Path& files);
[[nodiscard]] bool may_have_been_published(const Path& files);
[[nodiscard]] bool has_spare(const Path& files);
/// The files that would withdraw a spare which only another user may take, best first. Each has a time in
/// its name, so it is void once that checkpoint is saved again.
[[nodiscard]] std::vector<Path> outer_marks(const Path& files);
/// Whether a save has found that these files are not the folder's checkpoint, and has withdrawn their spare.
[[nodiscard]] bool is_withdrawn(const Path& files);
/// Whether a commit folder shows that the checkpoint which it adds has been published.
[[nodiscard]] bool has_published(const Path& commit);
/// The folders of files of every checkpoint but `id`, finished or not.
[[nodiscard]] std::vector<Path> other_checkpoints(const Path& folder, uint64_t id);
/// Those that may be the folder's checkpoint, going by all but its manifest.
[[nodiscard]] std::vector<Path> possible_checkpoints(const Path& folder);

/// Throws `corrupt`, or `invalid` if the file cannot be read or is of a newer format.
[[nodiscard]] Manifest read_manifest(const Path& path);
/// The folder's manifest, from its second copy if the first is damaged, missing or unreadable. Throws as
/// read_manifest() does of the first. `earlier` is the id that the caller has found before, if any.
[[nodiscard]] Manifest find_manifest(const Path& folder, uint64_t earlier = 0);
/// Throws `corrupt` unless both copies of `found` are sound.
void check_both_manifests(const Path& folder, const Manifest& found);
/// Replaces the file in one step, and syncs it and its folder. Throws `corrupt` unless it reads back.
void write_manifest(const Path& path, const Manifest& manifest, mode_t mode = 0600);

/// Throws Error(corrupt) that names the file.
[[noreturn]] void refuse_file(const Path& path, std::string_view fault);
/// Throws Error(invalid) unless the arguments make sense.
void check_arguments(const Path& folder, const CheckpointOptions& options);

}  // namespace pagepool::checkpoints
