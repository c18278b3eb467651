#include "client/checkpoint/attempt.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <charconv>

namespace pagepool::checkpoints {
namespace {

namespace fs = std::filesystem;

// The kinds of note that a part leaves beside its pages.
constexpr const char* kProgress = "progress";
constexpr const char* kSaved = "saved";
constexpr const char* kWarned = "warned";

std::optional<Manifest> read_if_sound(const Path& path) {
  if (is_absent(path)) return std::nullopt;
  try {
    return read_manifest(path);
  } catch (const Error& error) {
    if (error.status() != Status::corrupt) throw;
    return std::nullopt;
  }
}

/// What is left only wastes space, and the next checkpoint tries again.
void remove_where(const Path& folder, const std::function<bool(const Path&)>& is_unwanted) {
  std::error_code ignored;
  for (fs::directory_iterator entry(folder, ignored), end; entry != end; entry.increment(ignored)) {
    if (is_unwanted(entry->path())) fs::remove_all(entry->path(), ignored);
  }
}

/// Removes the parts of every checkpoint but `kept`, and drafts that a kill has left.
void remove_all_but(const Path& folder, uint64_t kept) {
  remove_where(folder, [&](const Path& path) {
    const std::string name = path.filename();
    if (name.starts_with("pagepool-unfinished.partial-")) return true;
    uint64_t id = 0;
    std::from_chars(name.data() + (name.find('-') + 1), name.data() + name.size(), id, 16);
    return id != kept && path == parts_folder(folder, id);
  });
}

}  // namespace

Attempt::Attempt(Path folder, Manifest wanted, uint32_t part) : folder_(std::move(folder)), part_(part) {
  make_folder(folder_);
  const Descriptor held = lock();
  if (const auto last = read_if_sound(manifest_path(folder_)); last && last->region != wanted.region) {
    throw Error(Status::exists, fmt::format("{} holds a checkpoint of region {}, which this would replace",
                                            folder_.string(), last->region));
  }
  plan_ = read_if_sound(plan_path()).value_or(Manifest{});
  if (plan_.region != wanted.region || plan_.pages != wanted.pages || plan_.sums != wanted.sums ||
      plan_.parts.size() != wanted.parts.size() || is_absent(parts_folder(folder_, plan_.id))) {
    warn_before_discarding(wanted);
    discard();
    plan_ = std::move(wanted);
    make_folder(parts_folder(folder_, plan_.id));
    write_manifest(plan_path(), plan_);
  }
  file_.emplace(folder_, plan_.id, part_);
  const auto saved = read_note(part_, kSaved);
  const Part noted = saved ? *saved : read_note(part_, kProgress).value_or(Part{});
  file_->resume(noted);
  if (file_->part().written == noted.written) return;
  // Somebody has cut or removed the file. Once it is long again, nothing would show that the notes are false.
  for (const char* kind : {kSaved, kProgress}) ::unlink(note_path(part_, kind).c_str());
  sync_folder(parts_folder(folder_, plan_.id));
}

Descriptor Attempt::lock() const {
  const Path path = folder_ / "pagepool-lock";
  Descriptor file = open_file(path, O_WRONLY | O_CREAT, 0666);
  while (::flock(file.get(), LOCK_EX) != 0) {
    if (errno != EINTR) throw_errno("cannot lock " + path.string());
  }
  return file;
}

// Parts that are saved have returned already. If this one silently began anew, every part would report
// success and no checkpoint would be complete. One that comes for the second time belongs to a new round.
void Attempt::warn_before_discarding(const Manifest& wanted) const {
  if (wanted.parts.size() == 1 || read_note(part_, kSaved) || !is_absent(note_path(part_, kWarned))) return;
  for (size_t other = 1; other <= plan_.parts.size(); ++other) {
    if (!read_note(other, kSaved)) continue;
    write_text(note_path(part_, kWarned), "", 0666);
    if (plan_.parts.size() == wanted.parts.size()) fail_as_written();
    throw Error(Status::conflict,
                fmt::format("{} has an unfinished checkpoint in {} parts, not {}. Run every part again",
                            folder_.string(), plan_.parts.size(), wanted.parts.size()));
  }
}

void Attempt::discard() const {
  ::unlink(plan_path().c_str());
  // After a kill, the rename that replaced the last manifest may not be on disk yet.
  sync_folder(folder_);
  if (const auto last = read_if_sound(manifest_path(folder_)); last || is_absent(manifest_path(folder_))) {
    remove_all_but(folder_, last ? last->id : 0);
  }
}

Path Attempt::note_path(size_t part, const char* kind) const {
  return part_path(folder_, plan_.id, part).replace_extension(kind);
}

void Attempt::write_note(const char* kind) const {
  if (read_if_sound(plan_path()).value_or(Manifest{}).id != plan_.id) fail_as_written();
  write_manifest(note_path(part_, kind), {.id = plan_.id, .parts = {file_->part()}});
}

std::optional<Part> Attempt::read_note(size_t part, const char* kind) const {
  const auto note = read_if_sound(note_path(part, kind));
  return note && note->id == plan_.id ? std::optional(note->parts.front()) : std::nullopt;
}

void Attempt::note_progress() {
  file_->sync();
  write_note(kProgress);  // Only this part reads it, so it takes no lock.
}

bool Attempt::finish(const std::function<PageSums()>& sum_region) {
  file_->sync();
  const Descriptor held = lock();
  if (read_if_sound(manifest_path(folder_)).value_or(Manifest{}).id == plan_.id) return true;
  write_note(kSaved);

  PageSums saved{.checksums = plan_.sums.checksums};
  for (size_t number = 1; number <= plan_.parts.size(); ++number) {
    const auto part = read_note(number, kSaved);
    if (!part) return false;
    plan_.parts[number - 1] = *part;
    saved += {part->written, part->versions};
  }
  if (saved != plan_.sums || sum_region() != plan_.sums) {
    discard();
    fail_as_written();
  }
  for (uint32_t number = 1; number <= plan_.parts.size(); ++number) {
    const PartReader checked(folder_, plan_, number);
  }

  write_manifest(plan_path(), plan_);
  if (::rename(plan_path().c_str(), manifest_path(folder_).c_str()) != 0) {
    throw_errno("cannot write " + manifest_path(folder_).string());
  }
  sync_folder(folder_);
  remove_all_but(folder_, plan_.id);
  remove_where(parts_folder(folder_, plan_.id),
               [](const Path& path) { return path.extension() != ".pages"; });
  return true;
}

void Attempt::fail_as_written() const {
  throw Error(
      Status::conflict,
      fmt::format("region {} was written while the checkpoint was being taken, so {} holds what it held "
                  "before. Pause every writer, and run {} again",
                  plan_.region, folder_.string(), plan_.parts.size() > 1 ? "every part" : "it"));
}

}  // namespace pagepool::checkpoints
