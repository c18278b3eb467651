#include "client/checkpoint/manifest.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <charconv>
#include <functional>
#include <optional>
#include <sstream>

#include "runtime/require.h"
#include "runtime/system.h"

namespace pagepool::checkpoints {
namespace {

int format_for(const Manifest& manifest) {
  if (!manifest.several.empty()) return 3;
  return manifest.expires_in_s != 0 ? 2 : 1;
}

std::string to_text(const Manifest& manifest) {
  std::string text = fmt::format("pagepool-checkpoint {}\nid {:016x}\nregion {}\npages {}\nsums {} {} {}\n",
                                 format_for(manifest), manifest.id, manifest.region, manifest.pages,
                                 manifest.sums.written, manifest.sums.versions, manifest.sums.checksums);
  if (manifest.expires_in_s != 0) text += fmt::format("expires-in {}\n", manifest.expires_in_s);
  for (const SavedRegion& region : manifest.several) {
    text += fmt::format("member {:016x} {} {} {} {} {} {} {}\n", region.id, region.pages, region.sums.written,
                        region.sums.versions, region.sums.checksums, region.expires_in_s, region.files.size(),
                        region.name);
  }
  for (const FileFacts& file : manifest.files) {
    text += fmt::format("part {} {} {} {:08x}\n", file.written, file.versions, file.end, file.checksum);
  }
  return text + fmt::format("checksum {:08x}\n", crc32c(std::as_bytes(std::span(text))));
}

bool is_consistent(const SavedRegion& region, std::span<const FileFacts> files) {
  if (region.id == 0 || region.files.empty() || region.files.end > files.size()) return false;
  uint64_t written = 0;
  uint64_t versions = 0;
  for (const FileFacts& file : files.subspan(region.files.first, region.files.size())) {
    if (file.written > file.end || file.end > region.pages) return false;
    written += file.written;
    versions += file.versions;
  }
  return region.pages > 0 && region.pages <= kMaxRegionPages && written == region.sums.written &&
         versions == region.sums.versions;
}

bool is_consistent(const Manifest& manifest) {
  const std::vector<SavedRegion> regions = manifest.regions();
  uint64_t pages = 0;
  PageSums sums;
  for (const SavedRegion& region : regions) {
    if (!is_consistent(region, manifest.files)) return false;
    pages += region.pages;
    sums += region.sums;
  }
  return pages == manifest.pages && sums == manifest.sums &&
         regions.back().files.end == manifest.files.size() &&
         std::ranges::adjacent_find(regions, std::greater_equal(), &SavedRegion::name) == regions.end();
}

Manifest parse_manifest(const Path& path, const std::string& text) {
  std::istringstream in(text);
  in.imbue(std::locale::classic());
  std::string label;
  uint64_t format = 0;
  in >> label >> format;
  Manifest manifest;
  in >> label >> std::hex >> manifest.id >> std::dec >> label;
  std::getline(in.ignore(), manifest.region);
  in >> label >> manifest.pages;
  in >> label >> manifest.sums.written >> manifest.sums.versions >> manifest.sums.checksums;
  if (in >> label && label == "expires-in") in >> manifest.expires_in_s >> label;
  for (uint64_t first = 0; in && label == "member"; in >> label) {
    SavedRegion& region = manifest.several.emplace_back();
    uint64_t files = 0;
    in >> std::hex >> region.id >> std::dec >> region.pages;
    in >> region.sums.written >> region.sums.versions >> region.sums.checksums >> region.expires_in_s >>
        files;
    std::getline(in.ignore(), region.name);
    region.files = {first, first + files};
    first += files;
  }
  for (; in && label == "part"; in >> label) {
    FileFacts& file = manifest.files.emplace_back();
    in >> file.written >> file.versions >> file.end >> std::hex >> file.checksum >> std::dec;
  }
  const std::string sound = to_text(manifest);
  // The checksum covers the first line too, so it tells a newer format from a damaged digit.
  require(format <= kFormat || text.ends_with(sound.substr(sound.find('\n'))),
          fmt::format("{} is in format {}, and this pagepool reads up to {}: use a newer one", path.string(),
                      format, kFormat));
  // This checks every label, number and space at once, and the checksum.
  if (sound != text || manifest.id == 0 || manifest.files.empty()) {
    refuse_file(path, "is damaged or cut short");
  }
  if (!is_consistent(manifest)) refuse_file(path, "has numbers that do not add up");
  return manifest;
}

bool is_marked_from_outside(const Path& files) {
  const std::set<std::string> names = names_in(files.parent_path());
  return std::ranges::any_of(outer_marks(files),
                             [&](const Path& mark) { return names.contains(mark.filename()); });
}

/// Those of `candidates` that may be the folder's checkpoint, going by what unfinished commits have left.
std::vector<Path> not_ruled_out(const Path& folder, std::vector<Path> candidates) {
  std::erase_if(candidates, is_withdrawn);
  for (const std::string& commit : names_in(folder)) {
    if (!commit.starts_with(kCommitPrefix)) continue;
    for (const Path& added : other_checkpoints(folder / commit / kAdds, 0)) {
      const bool is_published = has_published(folder / commit);
      std::erase_if(candidates, [&](const Path& files) {
        return (files.filename() == added.filename()) != is_published;
      });
    }
  }
  return candidates;
}

std::vector<Path> with_published_names(const Path& folder) {
  std::vector<Path> found = other_checkpoints(folder, 0);
  std::erase_if(found, is_marked_from_outside);
  std::erase_if(found, std::not_fn(may_have_been_published));
  return found;
}

/// A killed save may have left other checkpoints' files. So a spare counts only if what is `left` of the
/// first copy points to it, or if no other checkpoint can be the one that was published last.
std::optional<Manifest> find_spare(const Path& folder, const std::string& left, uint64_t earlier) {
  const std::vector<Path> possible = possible_checkpoints(folder);
  // Only a first copy proves that any was published.
  const std::vector<Path> candidates =
      is_absent(manifest_path(folder)) ? possible : with_published_names(folder);
  for (const Path& files : candidates) {
    try {
      Manifest spare = read_manifest(spare_manifest_path(files));
      const std::string text = to_text(spare);
      const bool is_meant = candidates.size() == 1 || spare.id == earlier || possible == std::vector{files} ||
                            left.find(fmt::format("{:016x}", spare.id)) != std::string::npos ||
                            left.ends_with(text.substr(text.rfind("checksum ")));
      if (is_meant && files == files_folder(folder, spare.id)) return spare;
    } catch (const Error&) {
      continue;  // The caller reports the first copy's fault.
    }
  }
  return std::nullopt;
}

}  // namespace

Path files_folder(const Path& folder, uint64_t id) { return folder / fmt::format("pagepool-{:016x}", id); }

Path file_path(const Path& folder, uint64_t id, size_t number) {
  return files_folder(folder, id) / fmt::format("{}.pages", number);
}

bool is_absent(const Path& path) { return ::access(path.c_str(), F_OK) != 0 && errno == ENOENT; }

bool is_private(const Path& files) { return ::access(files.c_str(), R_OK) != 0 && errno == EACCES; }

std::set<std::string> names_in(const Path& folder) {
  std::set<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error), end; entry != end; entry.increment(error)) {
    names.insert(entry->path().filename());
  }
  errno = error.value();
  if (error && errno != ENOENT && errno != ESTALE) throw_errno("cannot list " + folder.string());
  return names;
}

bool has_published_names(const Path& files) {
  return std::ranges::any_of(names_in(files),
                             [](const std::string& name) { return name.ends_with(".pages"); });
}

bool may_have_been_published(const Path& files) { return is_private(files) || has_published_names(files); }

bool has_spare(const Path& files) { return names_in(files).contains(spare_manifest_path(files).filename()); }

std::vector<Path> outer_marks(const Path& files) {
  std::vector<Path> marks;
  for (const Path& dated : {spare_manifest_path(files), files}) {
    struct stat facts {};
    if (::stat(dated.c_str(), &facts) != 0) continue;
    marks.emplace_back(
        fmt::format("{}.{}-{}-{}", files.string(), kWithdrawn, facts.st_mtim.tv_sec, facts.st_mtim.tv_nsec));
  }
  return marks;
}

bool is_withdrawn(const Path& files) {
  if (is_marked_from_outside(files)) return true;
  return !is_private(files) && names_in(files).contains(std::string(kWithdrawn)) && !has_spare(files);
}

bool has_published(const Path& commit) {
  const std::set<std::string> names = names_in(commit);
  return names.contains(std::string(kAdds)) && !names.contains(manifest_path(commit).filename()) &&
         !names.contains(std::string(kWithdrawn));
}

std::vector<Path> other_checkpoints(const Path& folder, uint64_t id) {
  std::vector<Path> found;
  for (const std::string& name : names_in(folder)) {
    uint64_t other = 0;
    std::from_chars(name.data() + (name.find('-') + 1), name.data() + name.size(), other, 16);
    if (other != id && folder / name == files_folder(folder, other)) found.push_back(folder / name);
  }
  return found;
}

std::vector<Path> possible_checkpoints(const Path& folder) {
  return not_ruled_out(folder, with_published_names(folder));
}

Manifest read_manifest(const Path& path) { return parse_manifest(path, read_text(path)); }

Manifest find_manifest(const Path& folder, uint64_t earlier) {
  const Path path = manifest_path(folder);
  std::optional<std::string> text;
  try {
    return parse_manifest(path, text.emplace(read_text(path)));
  } catch (const Error& error) {
    const bool is_harmed = !text || error.status() == Status::corrupt;
    std::optional<Manifest> spare = is_harmed ? find_spare(folder, text.value_or(""), earlier) : std::nullopt;
    if (!spare) throw;
    return std::move(*spare);
  }
}

void check_both_manifests(const Path& folder, const Manifest& found) {
  const Path spare = spare_manifest_path(files_folder(folder, found.id));
  for (const auto& [path, other] :
       {std::pair(manifest_path(folder), spare), {spare, manifest_path(folder)}}) {
    try {
      std::ignore = read_manifest(path);
    } catch (const Error& error) {
      if (path == spare && is_absent(path)) continue;
      throw Error(Status::corrupt,
                  fmt::format("{}. The checkpoint can still be restored by way of {}. Copy that over it",
                              error.what(), other.string()));
    }
  }
}

void write_manifest(const Path& path, const Manifest& manifest, mode_t mode) {
  write_text(path, to_text(manifest), mode);
  ::posix_fadvise(open_file(path, O_RDONLY).get(), 0, 0, POSIX_FADV_DONTNEED);
  if (read_text(path) != to_text(manifest)) refuse_file(path, "does not read back as it was written");
}

void refuse_file(const Path& path, std::string_view fault) {
  throw Error(Status::corrupt, fmt::format("{} {}", path.string(), fault));
}

void check_arguments(const Path& folder, const CheckpointOptions& options) {
  require(!folder.empty(), "a checkpoint's folder needs a name");
  require(folder.native().find('\0') == std::string::npos, "a folder's name cannot hold a zero byte");
  require(options.parts >= 1 && options.parts <= kMostParts,
          fmt::format("there can be 1 to {} parts, not {}", kMostParts, options.parts));
  require(options.part >= 1 && options.part <= options.parts,
          fmt::format("parts count from 1 to {}, so there is no part {}", options.parts, options.part));
  require(options.timeout.count() > 0, "timeout must be positive");
}

}  // namespace pagepool::checkpoints
