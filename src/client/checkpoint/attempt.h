#pragma once

#include <optional>
#include <set>

#include "client/checkpoint/pages_file.h"
#include "client/checkpoint/plan.h"
#include "client/checkpoint/sharing.h"

namespace pagepool::checkpoints {

/// One part's work in the folder of a checkpoint that is being taken.
///
/// It takes no lock, since many file systems offer none and a child process inherits one. Instead:
/// - A file gets its name only when it is synced and known to hold what the plan says, and is never written
///   again. So any part may be killed, paused or run twice.
/// - That name ends in `.saved`, which no manifest refers to. So the files of an abandoned attempt can be
///   removed without asking which checkpoint is the folder's, to which a mount may give a stale answer.
/// - Only the last part renames them, replaces the manifest and then removes the old checkpoint.
/// - Just before that it reads every file back, since one may go bad while it waits for another.
///
/// A mount may remember that a name was missing, so a name is looked up only once a listing has shown it.
class Attempt {
 public:
  using Meanwhile = std::function<void()>;
  /// Says why no snapshot has kept the pages as they were, and what to do about it.
  using Advice = std::function<std::string()>;

  /// Throws `exists` if the folder has a checkpoint that this one does not descend from, and otherwise if it
  /// has one that cannot be read, unless `replaces`. `meanwhile` is called now and then while it waits or
  /// reads.
  Attempt(Path folder, Plan plan, const CheckpointOptions& options, bool replaces, Meanwhile meanwhile,
          Advice advice);

  /// Whether file `number`, from 1, is left from an earlier try.
  [[nodiscard]] bool can_skip(uint32_t number) const { return !repeats_ && find_file(number); }
  /// Saves the pages that `fill` appends. Throws `conflict` unless they are those of the plan, or `corrupt`
  /// if they do not read back.
  void save_file(uint32_t number, const std::function<void(PagesWriter&)>& fill);

  /// Throws `conflict` if the other parts leave files unsaved.
  void await_files();
  /// Reads every file back. Those that it returns must be saved again before commit().
  [[nodiscard]] std::vector<uint32_t> find_damaged();
  /// Makes this the folder's checkpoint. Throws `conflict` unless `is_unchanged()`. `expiries_s` has an entry
  /// for each region.
  void commit(std::span<const uint64_t> expiries_s, const std::function<bool()>& is_unchanged);

 private:
  /// The folder's checkpoint, if it has one and this one may replace it without being told to.
  std::optional<Manifest> check_last() const;
  [[nodiscard]] std::optional<Path> find_file(uint32_t number) const;
  [[nodiscard]] bool reads_back(const Path& path, uint32_t number);
  [[noreturn]] void fail_as_written() const;
  [[noreturn]] void fail_as_overtaken() const;

  Path folder_;
  Sharing sharing_;
  Plan plan_;
  Path files_;
  Duration patience_;
  bool replaces_;
  bool checks_later_;  ///< This is the last part, and find_damaged() is yet to come.
  Meanwhile meanwhile_;
  Advice advice_;
  /// The folder has this very checkpoint already. Its files are saved again, in case they are damaged.
  uint64_t last_id_ = 0;  ///< Of the folder's checkpoint when this began.
  bool repeats_ = false;
  std::set<std::string> names_;  ///< In `files_`, at the last look.
};

}  // namespace pagepool::checkpoints
