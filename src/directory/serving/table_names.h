#pragma once

#include "directory/term/term.h"

namespace pagepool::directory {

/// Keeps a task that is rerun from making its hash table anew, empty, once that has been dropped or has
/// expired. The task would succeed, and the other tasks' keys would be missing.
class TableNames {
 public:
  /// So many drops are remembered. One that bars a name is remembered for kLeastMemory however many follow.
  static constexpr size_t kMostDrops = 65536;
  static constexpr std::chrono::seconds kLeastMemory = std::chrono::weeks(1);
  /// A table that more jobs have used is barred to all.
  static constexpr size_t kMostJobs = 16;

  struct Refusal {
    Status status{};
    std::string message;
  };

  explicit TableNames(Term& term) : term_(term) {}

  /// `name` is the table's for the region, and `own_name` the caller's.
  [[nodiscard]] std::optional<Refusal> refuses_to_make(const std::string& name, const std::string& own_name,
                                                       ClientId caller) const;
  /// For a region that is about to be made.
  void stamp_new(RegionRecord& record, ClientId caller, bool is_table) const;
  /// Stores that `caller` uses the region as a table, unless it refuses that.
  [[nodiscard]] std::optional<Refusal> join(RegionRecord record, ClientId caller);
  void on_drop(const RegionRecord& record, ClientId caller);
  void on_expiry(const RegionRecord& record);

 private:
  /// Empty if the client has none.
  [[nodiscard]] std::string job_of(ClientId client) const;
  void add_user(RegionRecord& record, ClientId caller) const;
  [[nodiscard]] std::optional<Refusal> refuses_another_table() const;
  /// The record that the next would replace, if there are kMostDrops and any may go.
  [[nodiscard]] const DroppedRegion* next_to_forget() const;
  void remember(const RegionRecord& record, Barred barred, bool has_expired);
  [[nodiscard]] uint64_t date_s() const { return term_.outbox.date(term_.now()) / 1s; }

  Term& term_;
};

}  // namespace pagepool::directory
