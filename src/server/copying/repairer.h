#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <vector>

#include "server/copying/absentees.h"
#include "server/copying/takeover.h"
#include "server/links/held_output.h"

namespace pagepool {

/// Fills the incoming backups of this shard's runs. A run that is merging first pulls its sources.
class Repairer {
 public:
  Repairer(ShardContext& context, DirectoryLink& directory, Partners& partners, const Replicator& replicator,
           Transfers& transfers, const Takeover& takeover, Mender& mender, HeldOutput& output)
      : context_(context),
        directory_(directory),
        partners_(partners),
        replicator_(replicator),
        transfers_(transfers),
        takeover_(takeover),
        mender_(mender),
        output_(output) {}

  void on_change(Range range, const Placement& placement);
  /// All that `origin` had of `range` is now here.
  void on_merged(ShardId origin, Range range);
  /// This shard is too full to merge `range`.
  void on_no_room(Range range);
  /// Repeats the reports that the previous link to the directory may have lost.
  void on_new_directory();
  void on_heartbeat();
  void on_turn();

  /// Whether the page's backup is moving, and the directory has yet to be told that the new one is whole.
  [[nodiscard]] bool is_moving_backup(PageKey key) const {
    return std::ranges::any_of(active_,
                               [&](const Job& job) { return job.elective && job.range.contains(key); });
  }

 private:
  struct Source {
    ShardId origin{};
    ShardId former{};  ///< Set if `origin` is a partial backup.
    PageKey merged_to = 0;
    Instant ask_at{};
  };
  struct Job {
    Range range;
    Epoch epoch{};
    ShardId incoming{};
    bool elective = false;  ///< A backup that moves, as opposed to one that is missing.
    Priority priority{};
    std::vector<Source> sources;
    std::shared_ptr<Transfer> fill;
    uint32_t setbacks = 0;   ///< The times that it has found a shard full since it was admitted.
    ShardId absentee{};      ///< It has the pages, and may be worth waiting for.
    bool compares = false;   ///< `incoming` may have most of the pages already.
    bool resumes = false;    ///< So may this shard, in a merge.
    PageKey checked_to = 0;  ///< No partial backup has the only sound copy of a page before this.

    /// The same job for some of its pages, whose fill starts again.
    [[nodiscard]] Job part(Range within) const;
    [[nodiscard]] bool copies_little() const {
      return absentee == kNoShard && compares && (sources.empty() || resumes);
    }
  };
  /// Repairs that wait, by the ends of their ranges. They take their turns in that order.
  struct Line {
    absl::btree_map<PageKey, Job> jobs;
    PageKey admitted_to = 0;
  };

  void cut_out(Range range);
  void plan_merge(Job& job, const Placement& placement) const;
  void follow_sharing(Range range, const Placement& placement);
  /// As in TransferPlan.
  [[nodiscard]] Epoch third_copies_since(const Job& job) const;
  void resume_deferred();
  [[nodiscard]] Line& line_of(const Job& job) {
    return lines_.at((job.sources.empty() ? 2 : 0) + (job.copies_little() ? 0 : 1));
  }
  void admit(Line& line);
  [[nodiscard]] bool advance(Job& job);
  void start_fill(Job& job);
  [[nodiscard]] bool pull_sources(Job& job);
  [[nodiscard]] bool may_report(Range copied) const;
  void on_setback(Job& job);
  void check_own_pages(Job& job);
  void report_copied(const Job& job, Range copied);
  void report(const Filled& filled);
  void send(const Filled& filled);

  ShardContext& context_;
  DirectoryLink& directory_;
  Partners& partners_;
  const Replicator& replicator_;
  Transfers& transfers_;
  const Takeover& takeover_;
  Mender& mender_;
  HeldOutput& output_;
  /// A merge does not wait behind fills, whose pages are in service. Nor do differences behind whole copies.
  std::array<Line, 4> lines_;
  Absentees absentees_{context_};
  absl::btree_map<PageKey, Job> deferred_;  ///< Like a line, but their absentees are expected back.
  absl::btree_map<PageKey, Job> unmended_;  ///< Likewise, but each waits for a sound copy of its first page.
  /// For the runs that this shard has survived: it has sent partial backups no page from before this epoch.
  RangeMap<Epoch> shared_since_;
  std::vector<Job> active_;
  std::vector<Filled> reported_;
};

}  // namespace pagepool
