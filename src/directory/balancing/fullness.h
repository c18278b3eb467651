#pragma once

#include "directory/balancing/round.h"
#include "directory/planning/zones.h"

namespace pagepool::directory {

/// Brings each server's fullness within 5% of what is even, and no closer. Every move lessens the pages by
/// which servers miss that band, so it cannot oscillate.
class Fullness {
 public:
  explicit Fullness(Round& round) : round_(round) {}

  /// Starts what it can. True if it has found more to do, now or later.
  [[nodiscard]] bool run();

 private:
  struct Choice {
    Replica replica;
    const ShardEntry* to = nullptr;
  };

  /// What is left of a run whose primary takes several moves.
  struct Rest {
    Range range;
    ShardId from{};
    ShardId to{};
  };

  struct SplitExtent {
    Placement home;
    bool has_strays = false;  ///< Some run is about to be sent home, or folded into its neighbour.

    [[nodiscard]] bool is_home(const Placement& run) const {
      return run.primary == home.primary && run.backup == home.backup;
    }
  };

  enum class Search : uint8_t {
    kBest,
    kWide,        ///< Also among servers within the band, and for either kind of copy.
    kAnyPartner,  ///< Even if a server gets too many partners.
  };

  void start(const Replica& replica, const ShardEntry& to);
  /// Sends the rest after the part that has gone. False if there is none, or it can no longer follow.
  [[nodiscard]] bool move_rest();
  /// Moves a run off each overcommitted shard whose memory is nearly full. True if it has more to do.
  [[nodiscard]] bool relieve();
  [[nodiscard]] std::optional<Choice> choose_relief(const ShardEntry& full,
                                                    std::span<const ShardEntry* const> takers);
  [[nodiscard]] std::optional<Choice> choose(Search search);
  [[nodiscard]] std::optional<Choice> choose_between(const ServerEntry& giver, const ServerEntry& taker,
                                                     Search search);
  /// Of the runs that `is_wanted`, given whether they are primaries.
  [[nodiscard]] std::optional<Choice> choose_run(const ServerEntry& giver, const ServerEntry& taker,
                                                 Search search,
                                                 const std::function<bool(Range, bool)>& is_wanted);
  /// Whether the run `range` is in an extent whose runs are being brought together. Moving one of them would
  /// have the others sent after it, or itself sent back, and then it would be moved again, for ever.
  [[nodiscard]] bool is_being_gathered(Range range);
  [[nodiscard]] SplitExtent survey(Range extent) const;
  [[nodiscard]] bool has_mate_for(const ServerEntry& giver, const ServerEntry& taker) const;
  [[nodiscard]] bool wants_primary(const ServerEntry& giver, const ServerEntry& taker) const;
  [[nodiscard]] bool improves(const ServerEntry& giver, const ServerEntry& taker, uint64_t pages) const;
  /// The pages by which `server` would be above the band with `change` more, or below it if negative.
  [[nodiscard]] double excess(const ServerEntry& server, double change = 0) const;

  Round& round_;
  Rest rest_;
  /// Those surveyed in this run(). One may have thousands of runs, and each of them asks.
  absl::btree_map<PageKey, SplitExtent> split_extents_;
  EvenFullness even_;
  PageKey cursor_ = 0;  ///< Where the last move ended. Searches go on from there, and so pass over few runs.
  size_t turn_ = 0;     ///< Which taker is tried first.
  bool delayed_ = false;  ///< A good move was found, and had to wait.
};

}  // namespace pagepool::directory
