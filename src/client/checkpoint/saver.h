#pragma once

#include "client/checkpoint/plan.h"
#include "client/checkpoint/snapshot_hold.h"

namespace pagepool::checkpoints {

/// One part's save of some regions.
///
/// All rests on sums that are of one moment. A page that is read later has that version or a higher one, so a
/// file with the planned sums has the pages of that moment. The sums come from a snapshot, or else from
/// regions that are shown at the end to have stood still.
class Saver {
 public:
  struct Source {
    Region region;
    uint64_t issuer = 0;         ///< As for make_plan().
    uint64_t restored_from = 0;  ///< Likewise.
  };

  /// `sources` are in the order of their names.
  Saver(Client& client, Client::Impl& impl, std::vector<Source> sources, const CheckpointOptions& options)
      : client_(client), impl_(impl), sources_(std::move(sources)), options_(options) {}

  /// The sources must have their sizes at the cut. False unless every server could show it.
  [[nodiscard]] bool plan_at_cut(SnapshotHold& snapshot);
  /// The save will fail if any region changes, and then give `advice`.
  void plan_at_rest(std::string advice);
  CheckpointResult save(const std::string& folder, bool replaces);

 private:
  [[nodiscard]] Bulk bulk_of(const Source& source);
  [[nodiscard]] Plan sum_and_plan();
  [[nodiscard]] std::vector<uint64_t> seconds_left();
  [[nodiscard]] bool is_of_one_moment();

  Client& client_;
  Client::Impl& impl_;
  std::vector<Source> sources_;
  const CheckpointOptions& options_;
  SnapshotHold* snapshot_ = nullptr;
  bool has_seen_only_the_cut_ = true;
  std::string advice_;
  Plan plan_;
};

[[noreturn]] void fail_as_dropped(std::string_view name);

}  // namespace pagepool::checkpoints
