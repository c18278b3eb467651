#pragma once

#include <optional>

#include "client/checkpoint/part_file.h"

namespace pagepool::checkpoints {

/// One part's hold on an unfinished checkpoint. The parts agree through files alone, under a lock on the
/// folder, and any of them may be killed at any point.
///
/// The first part writes a plan: a manifest with the region's sums from before any page was read. The last
/// compares them with the region's again, and one rename then makes the plan the folder's manifest.
class Attempt {
 public:
  /// Joins the unfinished checkpoint that matches `wanted`, or begins a new one. Throws `conflict` rather
  /// than discard what other parts have reported as saved without anyone being told.
  Attempt(Path folder, Manifest wanted, uint32_t part);

  /// It goes on from the last note_progress() or finish() of this part, by any process.
  [[nodiscard]] PartWriter& file() { return *file_; }
  void note_progress();
  /// Marks this part as saved. If it is the last, completes the checkpoint and returns true, or throws
  /// `conflict` if `sum_region()` shows a write.
  [[nodiscard]] bool finish(const std::function<PageSums()>& sum_region);

 private:
  [[nodiscard]] Descriptor lock() const;
  [[nodiscard]] Path plan_path() const { return folder_ / "pagepool-unfinished"; }
  [[nodiscard]] Path note_path(size_t part, const char* kind) const;
  void warn_before_discarding(const Manifest& wanted) const;
  void discard() const;
  void write_note(const char* kind) const;
  [[nodiscard]] std::optional<Part> read_note(size_t part, const char* kind) const;
  [[noreturn]] void fail_as_written() const;

  Path folder_;
  Manifest plan_;
  uint32_t part_;
  std::optional<PartWriter> file_;
};

}  // namespace pagepool::checkpoints
