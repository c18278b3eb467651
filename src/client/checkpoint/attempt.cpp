#include "client/checkpoint/attempt.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <charconv>
#include <cstdio>

#include "base/check.h"
#include "client/checkpoint/pulse.h"
#include "client/driver.h"

namespace pagepool::checkpoints {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kHowToReplace =
    "To discard it, give --replace, or in a program call replace_checkpoint (Python: replace=True)";
constexpr Duration kLongestPause = 200ms;

bool is_draft(const std::string& name) { return name.find(".partial-") != std::string::npos; }

/// Whatever cannot be removed only wastes space, and the next save tries again.
void remove_uncommitted(const Path& files) {
  if (::access(files.c_str(), R_OK | W_OK) != 0) return;
  for (const std::string& name : names_in(files)) {
    if (is_draft(name) || name.ends_with(".saved")) ::unlink((files / name).c_str());
  }
  ::rmdir(files.c_str());
}

/// What has gone was taken by a later save, and what is another user's must not hold this one up.
void throw_if_disk_failed(const Path& path) {
  if (errno != ENOENT && errno != ESTALE && errno != EACCES && errno != EPERM && errno != EEXIST)
    throw_errno("cannot write " + path.string());
}

/// Whether a commit will never publish. Of this rename and the one that publishes, only one can succeed.
bool withdraw(const Path& commit) {
  if (::rename(manifest_path(commit).c_str(), (commit / kWithdrawn).c_str()) == 0) return true;
  throw_if_disk_failed(commit);
  return names_in(commit).contains(std::string(kWithdrawn));
}

/// Puts aside what a commit that was killed has left: the checkpoints before its own if it got as far as to
/// publish that, and otherwise its own. They go into its folder, so nothing moves once a later one has begun.
/// `last` is the folder's checkpoint, which a mount may show late, and `own` the one that is being saved.
void put_leftovers_aside(const Path& commit, uint64_t last, uint64_t own) {
  const Path folder = commit.parent_path();
  const std::vector<Path> adds = other_checkpoints(commit / kAdds, 0);
  if (adds.empty()) return;
  const Path added = folder / adds.front().filename();
  std::vector<Path> leftovers;
  if (added == files_folder(folder, last)) {
    if (!has_published(commit)) return;
    sync_folder(folder);
    leftovers = other_checkpoints(folder, last);
  } else if (added != files_folder(folder, own) && withdraw(commit)) {
    leftovers = {added};
  }
  std::erase(leftovers, files_folder(folder, own));
  for (const Path& files : leftovers)
    std::ignore = ::rename(files.c_str(), (commit / files.filename()).c_str());
}

/// Frees the room that killed commits hold. One of checkpoint `own` keeps its right to commit.
void remove_leftovers(const Path& folder, uint64_t last, uint64_t own) {
  for (const std::string& commit : names_in(folder)) {
    if (!commit.starts_with(kCommitPrefix)) continue;
    put_leftovers_aside(folder / commit, last, own);
    for (const Path& files : other_checkpoints(folder / commit, 0)) {
      for (const std::string& name : names_in(files)) ::unlink((files / name).c_str());
    }
  }
}

void make_mark(const Path& path) {
  const Descriptor mark(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0444));
  if (!mark) throw_if_disk_failed(path.parent_path());
}

/// The mark comes out of `commit`, so none appears once a later save has begun.
void mark_from_outside(const Path& files, const Path& commit) {
  const std::vector<Path> marks = outer_marks(files);
  if (marks.empty()) return;
  make_mark(commit / "mark");
  if (::rename((commit / "mark").c_str(), marks.front().c_str()) != 0) return throw_if_disk_failed(files);
  sync_folder(files.parent_path());
}

/// Removes those of files that have gone, and those of `own`.
void remove_outer_marks(const Path& own) {
  const Path folder = own.parent_path();
  const std::set<std::string> names = names_in(folder);
  for (const std::string& name : names) {
    const size_t end = name.find(fmt::format(".{}-", kWithdrawn));
    if (!name.starts_with("pagepool-") || end == std::string::npos) continue;
    if (const std::string files = name.substr(0, end); files == own.filename() || !names.contains(files))
      ::unlink((folder / name).c_str());
  }
}

/// The spare goes into `commit`, so it stays once a later save has begun. The mark alone means nothing.
void withdraw_spare(const Path& files, const Path& commit) {
  make_mark(files / kWithdrawn);
  if (::rename(spare_manifest_path(files).c_str(), (commit / "withdrawn-spare").c_str()) == 0)
    return sync_folder(files);
  const bool is_anothers = errno == EACCES || errno == EPERM;
  throw_if_disk_failed(files);
  if (is_anothers) mark_from_outside(files, commit);
}

/// Zero if the manifest's first copy cannot be read.
uint64_t named_checkpoint(const Path& folder) {
  try {
    return read_manifest(manifest_path(folder)).id;
  } catch (const Error&) {
    return 0;
  }
}

/// Only a commit folder tells which of two spares is meant. So before it goes, this leaves only that one.
void settle(const Path& commit) {
  const Path folder = commit.parent_path();
  const std::vector<Path> adds = other_checkpoints(commit / kAdds, 0);
  if (adds.empty()) return;
  const Path added = folder / adds.front().filename();
  std::vector<Path> losers{added};
  if (has_published(commit) || !withdraw(commit)) {
    if (!has_published(commit)) return;
    losers = other_checkpoints(folder, 0);
    std::erase_if(losers,
                  [&](const Path& files) { return files == added || !may_have_been_published(files); });
    if (losers.empty() || !has_spare(added)) return;
    sync_folder(folder);
  }
  ::unlink((commit / kSpare).c_str());  // Its owner may still be about to put that among the files.
  std::erase(losers, files_folder(folder, named_checkpoint(folder)));
  for (const Path& files : losers) withdraw_spare(files, commit);
}

/// In this order, or what is left of it could look as if it had published its manifest.
void remove_commit(const Path& commit, std::error_code& error) {
  fs::remove_all(commit / kAdds, error);
  if (!error) fs::remove_all(commit, error);
}

void rename_file(const Path& from, const Path& to) {
  if (::rename(from.c_str(), to.c_str()) != 0) throw_errno("cannot write " + to.string());
}

/// The right to change which checkpoint a folder has. It is a subfolder, out of which the manifest is renamed
/// and into which old checkpoints are. The next to want the right removes it, so a process that is paused
/// holds up nobody, and can neither publish nor remove anything when it wakes.
class CommitFolder {
 public:
  CommitFolder(const Path& folder, const Sharing& sharing)
      : sharing_(sharing), path_(folder / fmt::format("{}{:016x}", kCommitPrefix, random_value<uint64_t>())) {
    sharing_.make_subfolder(path_);
    for (const std::string& name : names_in(folder)) {
      if (name.starts_with(kCommitPrefix) && folder / name != path_) take_over_from(folder / name);
    }
  }
  ~CommitFolder() {
    try {
      settle(path_);
    } catch (const std::exception&) {
      return;  // It stays as after a kill, and the next save settles it.
    }
    remove_commit(path_, error_);
  }
  CommitFolder(const CommitFolder&) = delete;
  CommitFolder& operator=(const CommitFolder&) = delete;

  [[nodiscard]] const Path& path() const { return path_; }
  /// It must come before anything else is put there, and never makes the commit folder again.
  void prepare_note() const { sharing_.make_subfolder(path_ / kAdds); }
  /// It must come after the manifest, and fails once another has begun to take over.
  void note_added(uint64_t id) const { sharing_.make_subfolder(files_folder(path_ / kAdds, id)); }

 private:
  /// While any of it is left, its owner could still publish.
  void take_over_from(const Path& other) {
    // These succeed only if it has noted no checkpoint, and then it never can. So settle() misses none.
    if (::rmdir(other.c_str()) == 0) return;
    ::rmdir((other / kAdds).c_str());
    settle(other);
    std::error_code failure;
    remove_commit(other, failure);
    if (!failure || is_absent(other)) return;
    fs::remove_all(path_, error_);
    throw Error(Status::conflict, fmt::format("another save may be finishing, since {} cannot be removed: "
                                              "{}. Run this one again, or remove that if no other runs",
                                              other.string(), failure.message()));
  }

  const Sharing& sharing_;
  Path path_;
  std::error_code error_;
};

/// Such as another user's. The save is good, so it must not fail, and its result has no room to say this.
void warn_of_leftover(const Path& files) {
  const std::string warning = fmt::format(
      "pagepool: WARNING: {} could not be removed. Its owner can, while no save runs and the manifest has "
      "another id.\n",
      files.string());
  std::ignore = std::fputs(warning.c_str(), stderr);
}

Path made(Path folder) {
  make_folder(folder);
  return folder;
}

}  // namespace

Attempt::Attempt(Path folder, Plan plan, const CheckpointOptions& options, bool replaces, Meanwhile meanwhile,
                 Advice advice)
    : folder_(made(std::move(folder))),
      sharing_(folder_),
      plan_(std::move(plan)),
      files_(files_folder(folder_, plan_.manifest.id)),
      // Another part may itself be waiting a whole timeout for a page.
      patience_(2 * std::min<std::chrono::microseconds>(options.timeout, std::chrono::years(1))),
      replaces_(replaces),
      checks_later_(options.part == options.parts),
      meanwhile_(std::move(meanwhile)),
      advice_(std::move(advice)) {
  last_id_ = check_last().value_or(Manifest{}).id;
  repeats_ = last_id_ == plan_.manifest.id;
  std::ranges::for_each(other_checkpoints(folder_, plan_.manifest.id), remove_uncommitted);
  remove_leftovers(folder_, last_id_, plan_.manifest.id);
  sharing_.make_subfolder(files_);
  sync_folder(folder_);
  names_ = names_in(files_);
  for (const std::string& name : names_) {
    size_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    const bool is_own = number - 1 < plan_.jobs.size() && plan_.jobs[number - 1].part == options.part;
    if (is_own && is_draft(name)) ::unlink((files_ / name).c_str());
  }
}

std::optional<Manifest> Attempt::check_last() const {
  const Path path = manifest_path(folder_);
  const bool is_listed = names_in(folder_).contains(path.filename());
  const auto is_another = [&](const Path& files) {
    return files != files_ && (is_private(files) || has_spare(files));
  };
  if (!is_listed && std::ranges::none_of(possible_checkpoints(folder_), is_another)) return std::nullopt;
  for (const Instant end = clock_now() + patience_; is_listed && is_absent(path) && clock_now() < end;) {
    Context::Impl::sleep_for(kLongestPause);
  }
  Manifest last;
  try {
    last = find_manifest(folder_, last_id_);
  } catch (const Error& error) {
    // The fault may pass or be mended, and the checkpoint may be another job's.
    if (replaces_) return std::nullopt;
    throw Error(error.status(), fmt::format("{}. {}", error.what(), kHowToReplace));
  }
  const std::string reason = why_not_descended(plan_.manifest, last);
  if (replaces_ || reason.empty()) return last;
  throw Error(Status::exists,
              fmt::format("{} holds a checkpoint of region {}. Today's region {} does not descend from it, "
                          "since {}. Restore it or choose another folder. {}",
                          folder_.string(), last.region, plan_.manifest.region, reason, kHowToReplace));
}

std::optional<Path> Attempt::find_file(uint32_t number) const {
  const Path pages = file_path(folder_, plan_.manifest.id, number);
  const Path saved = Path(pages).replace_extension("saved");
  // In this order, and whichever was listed, because the last part may be renaming the first to the second.
  bool listed = false;
  for (const Path& path : {saved, pages}) {
    listed = listed || names_.contains(path.filename());
    std::error_code missing;
    if (listed && fs::file_size(path, missing) == bytes_for(plan_.manifest.files[number - 1].written))
      return path;
  }
  return std::nullopt;
}

void Attempt::save_file(uint32_t number, const std::function<void(PagesWriter&)>& fill) {
  const FileFacts& planned = plan_.manifest.files[number - 1];
  const std::optional<Path> earlier = find_file(number);
  const Path path = earlier.value_or(
      file_path(folder_, plan_.manifest.id, number).replace_extension(repeats_ ? "pages" : "saved"));
  // It is damaged, no manifest names it, and the disk may have no room for both.
  if (earlier && earlier->extension() == ".saved") ::unlink(earlier->c_str());
  const DraftFile draft(path, sharing_.file_mode());
  PagesWriter file(draft.draft_path(), plan_.manifest.id, number, planned.written);
  fill(file);
  // Versions only rise, so the same sum means the same pages.
  const FileFacts found = file.finish();
  if (found.written != planned.written || found.versions != planned.versions) fail_as_written();
  try {
    // The last part reads its own as late as it can, unless they are to take the place of others.
    if (!checks_later_ || earlier) {
      const Pulse pulse(draft.file());
      sync_file(draft.file(), path);
      plan_.manifest.files[number - 1] =
          PagesReader(draft.draft_path(), plan_.manifest, number).check_against_plan(meanwhile_);
    }
  } catch (const Error& error) {
    if (error.status() != Status::corrupt || !is_absent(draft.draft_path())) throw;
  }
  if (is_absent(draft.draft_path())) fail_as_overtaken();
  draft.publish();
}

void Attempt::await_files() {
  std::pair<size_t, fs::file_time_type> progress;
  Instant deadline{};
  uint32_t missing = 1;
  for (Duration pause = 1ms;; pause = std::min(pause + pause / 8, kLongestPause)) {
    names_ = names_in(files_);
    while (missing <= plan_.jobs.size() && find_file(missing)) ++missing;
    if (missing > plan_.jobs.size()) return;

    std::pair now{names_.size(), fs::file_time_type::min()};
    for (const std::string& name : names_) {
      std::error_code gone;
      if (is_draft(name)) now.second = std::max(now.second, fs::last_write_time(files_ / name, gone));
    }
    if (std::exchange(progress, now) != now) deadline = clock_now() + patience_;
    if (clock_now() > deadline) break;
    meanwhile_();
    Context::Impl::sleep_for(pause);
  }
  throw Error(Status::conflict,
              fmt::format("{} has no new checkpoint, because part {}/{} has not been saved there. Run every "
                          "part again: on machines that share the folder, while nobody writes region {}, and "
                          "with part {} last or beside the others",
                          folder_.string(), plan_.jobs[missing - 1].part, plan_.parts, plan_.manifest.region,
                          plan_.parts));
}

// A disk that gives an error, as for a bad sector, has lost the file as surely as one that gives other bytes.
bool Attempt::reads_back(const Path& path, uint32_t number) {
  bool is_reading = true;
  try {
    plan_.manifest.files[number - 1] = PagesReader(path, plan_.manifest, number).check_against_plan([&] {
      is_reading = false;
      meanwhile_();
      is_reading = true;
    });
  } catch (const Error&) {
    if (!is_reading) throw;
    return false;
  }
  return true;
}

std::vector<uint32_t> Attempt::find_damaged() {
  checks_later_ = false;
  std::vector<uint32_t> damaged;
  for (uint32_t number = 1; number <= plan_.jobs.size(); ++number) {
    const std::optional<Path> found = find_file(number);
    if (found && reads_back(*found, number)) continue;
    if (!find_file(number)) fail_as_overtaken();
    damaged.push_back(number);
  }
  return damaged;
}

void Attempt::commit(std::span<const uint64_t> expiries_s, const std::function<bool()>& is_unchanged) {
  if (plan_.manifest.several.empty()) plan_.manifest.expires_in_s = expiries_s.front();
  for (size_t index = 0; SavedRegion & region : plan_.manifest.several)
    region.expires_in_s = expiries_s[index++];
  const CommitFolder own(folder_, sharing_);
  check_last();
  const std::vector<Path> older = other_checkpoints(folder_, plan_.manifest.id);
  if (!is_unchanged()) fail_as_written();

  uint64_t saved = 0;
  std::vector<Path> paths;
  for (uint32_t number = 1; number <= plan_.jobs.size(); ++number) {
    const std::optional<Path> found = find_file(number);
    if (!found || is_absent(own.path())) fail_as_overtaken();
    saved += plan_.manifest.files[number - 1].written;
    paths.push_back(*found);
  }
  POOL_CHECK(saved == plan_.manifest.sums.written, "the files of a checkpoint hold {} pages of {}", saved,
             plan_.manifest.sums.written);
  POOL_CHECK(std::ranges::count(older, files_) == 0, "{} would be removed once it is published",
             files_.string());
  own.prepare_note();
  for (const Path& copy : {own.path() / kSpare, manifest_path(own.path())})
    write_manifest(copy, plan_.manifest, sharing_.file_mode());
  // With such a file it may have been published before, whatever manifest this mount shows.
  const bool was_withdrawn = is_withdrawn(files_);
  if (!has_published_names(files_) || was_withdrawn) own.note_added(plan_.manifest.id);
  for (const Path& path : paths) {
    if (path.extension() != ".pages") rename_file(path, Path(path).replace_extension("pages"));
  }
  rename_file(own.path() / kSpare, spare_manifest_path(files_));
  if (was_withdrawn) ::unlink((files_ / kWithdrawn).c_str());
  remove_outer_marks(files_);
  sync_folder(files_);
  rename_file(manifest_path(own.path()), manifest_path(folder_));
  sync_folder(folder_);
  for (const Path& old : older) {
    if (::rename(old.c_str(), (own.path() / old.filename()).c_str()) != 0 && errno != ENOENT)
      warn_of_leftover(old);
  }
}

void Attempt::fail_as_written() const {
  remove_uncommitted(files_);
  throw Error(
      Status::conflict,
      fmt::format(
          "region {} was written while the checkpoint was being taken, or grew, so {} holds what it held "
          "before. {}",
          plan_.manifest.region, folder_.string(), advice_()));
}

void Attempt::fail_as_overtaken() const {
  throw Error(Status::conflict,
              fmt::format("a later save to {} has taken this one's place. Either a part ran twice, or the "
                          "parts differ in their number, or region {} was written between their starts",
                          folder_.string(), plan_.manifest.region));
}

}  // namespace pagepool::checkpoints
