#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "server/copying/absentees.h"
#include "server/copying/takeover.h"
#include "server/links/directory_link.h"

namespace pagepool {

/// Fills the incoming backups of this node's runs. A run that is merging first pulls its sources.
class Repairer {
 public:
  Repairer(NodeContext& context, DirectoryLink& directory, Partners& partners, Transfers& transfers,
           const Takeover& takeover)
      : context_(context),
        directory_(directory),
        partners_(partners),
        transfers_(transfers),
        takeover_(takeover) {}

  void on_change(Range range, const Placement& placement);
  /// All that `origin` had of `range` is now here.
  void on_merged(NodeId origin, Range range);
  /// This node is too full to merge `range`.
  void on_no_room(Range range);
  /// Repeats the reports that the previous link to the directory may have lost.
  void on_new_directory();
  void on_turn();

 private:
  struct Source {
    NodeId origin{};
    NodeId elder{};  ///< Set if `origin` is a witness.
    PageKey merged_to = 0;
    Instant ask_at{};
  };
  struct Job {
    Range range;
    Epoch epoch{};
    NodeId incoming{};
    bool elective = false;  ///< A backup that moves, as opposed to one that is missing.
    Priority priority{};
    std::vector<Source> sources;
    std::shared_ptr<Transfer> fill;
    uint32_t setbacks = 0;  ///< The times that it has found a node full since it was admitted.
    NodeId elder{};
    bool compares = false;  ///< `incoming` is the elder's heir, so it has most of the pages already.
    std::shared_ptr<Transfer> comparison;
  };

  void resume_deferred();
  void admit();
  [[nodiscard]] bool advance(Job& job);
  void start_fill(Job& job);
  [[nodiscard]] bool pull_sources(Job& job);
  void on_setback(Job& job);
  void report(const Filled& filled);

  NodeContext& context_;
  DirectoryLink& directory_;
  Partners& partners_;
  Transfers& transfers_;
  const Takeover& takeover_;
  absl::btree_map<PageKey, Job> waiting_;  ///< Repairs, by the ends of their ranges.
  PageKey admitted_to_ = 0;                ///< They take their turns in the order of their keys.
  Absentees absentees_{context_};
  absl::btree_map<PageKey, Job> deferred_;  ///< Like `waiting_`, but their elders are expected back.
  std::vector<Job> active_;
  std::vector<Filled> reported_;
};

}  // namespace pagepool
