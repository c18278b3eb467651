#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <functional>
#include <map>

#include "directory/table/bars.h"
#include "directory/table/changes.h"
#include "directory/table/client_lookup.h"
#include "directory/table/dropped_regions.h"
#include "directory/table/fenced_nonces.h"
#include "directory/table/layout_changes.h"
#include "directory/table/marks.h"
#include "directory/table/retirees.h"

namespace pagepool {

using RangeSet = RangeMap<std::monostate>;

/// An elective operation: the move of a primary, or of a whole backup.
struct Move {
  Epoch id{};
  ShardId sender{};
  ShardId from{};
  ShardId to{};
  bool swaps = false;  ///< `to` is the backup, and `from` takes its place.

  [[nodiscard]] bool of_primary() const { return from == sender; }
  bool operator==(const Move&) const = default;
};

[[nodiscard]] std::optional<Move> move_of(const Placement& placement);

/// The run lacks a copy, and no shard is to make it.
[[nodiscard]] inline bool has_vacancy(const Placement& run) {
  return run.phase() == Phase::kAlone || (run.phase() == Phase::kMerging && run.incoming == kNoShard);
}

/// The pages that may have runs: the region's own, and those that it is growing by.
[[nodiscard]] inline Range placed_keys(const RegionRecord& record) {
  const Range keys = keys_of(record.region);
  return {keys.first, std::max(keys.end, keys.first + record.growing_to)};
}

/// Pages, as the runs add up.
struct Usage {
  uint64_t copies = 0;  ///< Of every kind, unfinished ones too.
  uint64_t primaries = 0;
  uint64_t arriving_primaries = 0;
  uint64_t leaving_primaries = 0;
  uint64_t leaving = 0;   ///< Of either kind.
  uint64_t unpaired = 0;  ///< Primaries with no backup, whole or unfinished.

  /// Once the moves in flight have finished.
  [[nodiscard]] uint64_t planned_copies() const { return copies - leaving; }
  [[nodiscard]] uint64_t planned_primaries() const {
    return primaries + arriving_primaries - leaving_primaries;
  }
};

struct ServerEntry;

struct ShardEntry {
  ShardRecord record;
  ServerEntry* server = nullptr;
  Usage usage;
  uint64_t retained_copy = 0;   ///< Pages whose lineage names it although it has no assigned copy.
  uint64_t retained_again = 0;  ///< Those of them that name an earlier shard of its memory too.
  uint64_t passed_on = 0;       ///< Pages that name both it and a later shard of its memory.
  uint64_t repairing = 0;       ///< Pages that it is filling or being filled with, after an eviction.
  uint64_t witnessed = 0;       ///< Pages that a survivor serves with it as their witness.
  uint64_t changed_at = 0;      ///< No run that names it, or did, has changed since this index.
  RangeSet runs;                ///< All that name it.
  absl::btree_map<ShardId, uint64_t> partners;  ///< Pages of which one is primary and the other has a copy.
  absl::btree_map<ShardId, RangeSet> idle;      ///< By their backup. See Table::first_idle_run().
  RangeMap<Move> moves;                         ///< All that it has a part in.

  [[nodiscard]] ShardId id() const { return record.member.id; }
  [[nodiscard]] bool evicted() const { return record.member.evicted; }
};

struct ServerEntry {
  ServerRecord record;
  std::vector<const ShardEntry*> members;  ///< In the order of their shards.
  std::vector<const ShardEntry*> evicted;
  uint64_t capacity = 0;  ///< Of the members.
  Usage usage;
  absl::btree_map<ServerId, uint64_t> partners;     ///< Pages with a replica on each.
  absl::btree_map<ServerId, uint64_t> whole_pairs;  ///< The same, without copies that are still being made.

  [[nodiscard]] const std::string& name() const { return record.profile.server; }
  [[nodiscard]] const std::string& zone() const { return record.profile.zone; }
  [[nodiscard]] const Address& address() const {
    return members.empty() ? record.profile.address : members.front()->record.member.address;
  }
  [[nodiscard]] bool is_complete() const { return members.size() == record.profile.shards; }
  [[nodiscard]] bool is_draining() const { return record.drain.active; }
  [[nodiscard]] bool is_sick() const { return !members.empty() && record.health.reason != SickReason::kNone; }
  [[nodiscard]] bool is_cut_from_clients() const {
    return record.health.reason == SickReason::kCutFromHosts ||
           record.health.reason == SickReason::kCutFromOnlyHost;
  }
  [[nodiscard]] bool is_to_restart() const {
    return record.absence.step >= AbsenceStep::kQueued && record.absence.step <= AbsenceStep::kReturning;
  }
  /// The process that has its name is to end, and so to restart it.
  [[nodiscard]] bool is_sent_away() const {
    return record.absence.step == AbsenceStep::kAway && record.absence.process == record.process;
  }
  [[nodiscard]] bool is_stopped() const { return record.absence.step >= AbsenceStep::kParking; }
  /// Its copies are to go elsewhere.
  [[nodiscard]] bool is_emptying() const { return is_draining() || is_sick(); }
  [[nodiscard]] bool takes_copies() const { return !members.empty() && !is_emptying(); }
};

/// The page location table, its members, and indexes that spare everyone a scan of the runs.
/// It is a function of the changes applied to it, and checks none of them.
class Table {
 public:
  Table() = default;
  ~Table() = default;
  Table(const Table&) = delete;
  Table& operator=(const Table&) = delete;
  Table(Table&&) noexcept = default;
  Table& operator=(Table&&) noexcept = default;

  /// Applies the next change of the log.
  void apply(const Change& change);
  /// Undoes the last change, which must be a BeginTerm.
  void take_back_term();
  /// Applies a change of a snapshot, which leaves the position alone.
  void restore(const Change& change);
  /// Yields the changes that restore an empty table to this one.
  void describe(const std::function<void(const Change&)>& yield) const;
  /// The same without the runs, the clients and the fenced nonces. Those may follow, mixed in any way that
  /// keeps the nonces in order.
  void describe_records(const std::function<void(const Change&)>& yield) const;

  [[nodiscard]] Position position() const {
    return {terms_.empty() ? 0 : terms_.back().term, totals_.index, marks_.last()};
  }
  [[nodiscard]] const Marks& marks() const { return marks_; }
  [[nodiscard]] LifeId life() const { return LifeId{terms_.empty() ? 0 : terms_.front().term}; }
  [[nodiscard]] Bookmark bookmark() const { return {life(), position()}; }
  /// Whether this table's history passes through `position`.
  [[nodiscard]] bool extends(Position position) const;
  [[nodiscard]] const Totals& totals() const { return totals_; }
  [[nodiscard]] Epoch next_epoch() const { return Epoch{raw(totals_.horizon) + 1}; }

  [[nodiscard]] const RangeMap<Placement>& runs() const { return runs_; }
  /// The pages that are not lost and have no whole backup.
  [[nodiscard]] const RangeSet& damaged() const { return damaged_; }
  [[nodiscard]] const RangeMap<Move>& moves() const { return moves_; }
  /// Pages that are not lost.
  [[nodiscard]] uint64_t pages() const { return pages_; }
  [[nodiscard]] uint64_t damaged_pages() const { return damaged_pages_; }
  [[nodiscard]] const absl::btree_map<uint32_t, uint64_t>& merging_by_region() const { return merging_; }
  [[nodiscard]] const absl::btree_map<uint32_t, uint64_t>& lost_by_region() const { return lost_; }
  /// Calls `visit(range, placement)` for each run that is damaged().
  template <typename Visit>
  void for_each_damaged(Visit&& visit) const {
    damaged_.for_each(kEverything, [&](Range range, std::monostate /*in*/) { runs_.for_each(range, visit); });
  }
  /// Zero, but for the few commits between an eviction and the changes that follow from it.
  [[nodiscard]] uint64_t copies_on_evicted_shards() const;
  /// Of the regions that are ready, and since they have been.
  [[nodiscard]] const LayoutChanges& layout_changes() const { return layout_changes_; }

  /// The part of `range`, which lies in one region, that is in use. Runs are placed and swept in slices, and
  /// until that is over they may have gaps between them, and may yet be taken back. So only repairs touch
  /// them. Whoever moves, folds or locates runs finds them by the next three, which show no others.
  [[nodiscard]] Range usable_part_of(Range range) const;
  /// The run that holds `key`, if that is in use.
  [[nodiscard]] const RangeMap<Placement>::Entry* usable_run_at(PageKey key) const;
  /// The first run in use, among `keys`, that has this pair and may move. Null if there is none.
  [[nodiscard]] const RangeMap<Placement>::Entry* first_idle_run(const ShardEntry& primary, ShardId backup,
                                                                 Range keys = kEverything) const;
  /// What is in use of the extent that holds `key`, whose region must exist.
  [[nodiscard]] Range extent_of(PageKey key) const { return usable_part_of(placed_extent_of(key)); }
  /// The same, with the pages that are being placed or swept.
  [[nodiscard]] Range placed_extent_of(PageKey key) const;

  [[nodiscard]] const std::map<ShardId, ShardEntry>& shards() const { return shards_; }
  [[nodiscard]] const ShardEntry& shard(ShardId id) const { return shards_.at(id); }
  /// Null unless `id` is listed and not evicted.
  [[nodiscard]] const ShardEntry* member(ShardId id) const;
  [[nodiscard]] const std::map<ServerId, ServerEntry>& servers() const { return servers_; }
  [[nodiscard]] const ServerEntry* server_named(std::string_view name) const;

  [[nodiscard]] const std::map<uint32_t, RegionRecord>& regions() const { return regions_; }
  /// Null unless the region is ready.
  [[nodiscard]] const Region* region_named(const std::string& name) const;
  /// Likewise.
  [[nodiscard]] const RegionRecord* ready_region(uint32_t id) const;
  [[nodiscard]] const std::map<ClientId, ClientRecord>& clients() const { return clients_; }
  /// Clients that were retired for silence, and have not been fenced since. Their clients may come back.
  [[nodiscard]] const std::map<ClientId, ClientRecord>& timed_out() const { return timed_out_; }
  [[nodiscard]] const FencedNonces& fenced_nonces() const { return fenced_nonces_; }
  [[nodiscard]] const Bars& bars() const { return bars_; }
  [[nodiscard]] const Retirees& retirees() const { return retirees_; }
  [[nodiscard]] const ClientLookup& client_lookup() const { return client_lookup_; }
  /// The record, live or timed out, with this id or else the next higher one. Null if there is none.
  [[nodiscard]] const ClientRecord* first_client_from(ClientId id) const;
  /// The ids, live or timed out, that are listed under this name.
  [[nodiscard]] std::vector<const ClientRecord*> clients_named(const std::string& name) const;
  /// The latest of each kind, so that a flood of one kind pushes out no other.
  [[nodiscard]] const std::map<std::string, std::deque<EventRecord>>& events() const { return events_; }
  /// Whether it is being restored again after a drop, which took what earlier parts had restored.
  [[nodiscard]] bool is_begun_again(const RegionRecord& record) const;
  /// Null unless the last region with this name has expired.
  [[nodiscard]] const ExpiredRegion* expired_region(const std::string& name) const;
  [[nodiscard]] const DroppedRegions& dropped_regions() const { return dropped_regions_; }
  [[nodiscard]] TimeLed time_led() const { return time_led_; }
  [[nodiscard]] const SettingsRecord& settings() const { return settings_; }
  [[nodiscard]] const RebalanceOrder& rebalance() const { return rebalance_; }
  [[nodiscard]] const absl::btree_set<PageKey>& pins() const { return pins_; }

 private:
  /// Whether a run is being added to the indexes or taken from them.
  enum class Way : bool { kOut, kIn };

  void describe_members(const std::function<void(const Change&)>& yield) const;
  void describe_regions(const std::function<void(const Change&)>& yield) const;
  void note_layout_change(const Run& run);
  void take(const Run& run);
  void take(const ServerRecord& record);
  void take(const ShardRecord& record);
  void take(const ClientRecord& record);
  void take(const RegionRecord& record);
  void take(const RebalanceOrder& order) { rebalance_ = order; }
  void take(const FinishRegion& finish);
  void take(const DropRegion& drop);
  void take(const DroppedRestore& dropped);
  void take(const ExpiredRegion& expired);
  void take(const DroppedRegion& dropped) { dropped_regions_.add(dropped); }
  void take(const FencedNonce& fenced) { fenced_nonces_.add(fenced.nonce); }
  void take(const Bar& bar) { bars_.add(bar); }
  void take(const ForgetShard& forget);
  void take(const ForgetServer& forget) { servers_.erase(forget.id); }
  void take(const RetireClient& retire);
  void take(const Retiree& retiree) { retirees_.take(retiree); }
  void take(const RetirementMark& mark) { retirees_.take(mark); }
  void take(const Pin& pin);
  void take(const BeginTerm& begin) { terms_.push_back(begin.start); }
  void take(const Mark& mark) { marks_.take(mark); }
  void take(const Totals& totals);
  void take(const EventRecord& event);
  void take(const TimeLed& time) { time_led_ = time; }
  void take(const SettingsRecord& record) { settings_ = record; }
  void forget_expiry(const std::string& name);
  void unlist(ClientId client);
  void remember(RequestId caller, const Region& region);

  void index(Way way, Range range, const Placement& placement);
  void index_shards(Way way, Range range, const Placement& placement);
  void index_successions(Way way, Range range, const Placement& placement);
  void index_pairs(Way way, Range range, const Placement& placement);
  void index_move(Way way, Range range, const Move& move);
  void count(Way way, ShardId shard, uint64_t Usage::*field, Range range);

  Totals totals_;
  std::vector<Position> terms_;
  Marks marks_;
  RangeMap<Placement> runs_;
  std::map<ShardId, ShardEntry> shards_;
  std::map<ServerId, ServerEntry> servers_;
  std::map<uint32_t, RegionRecord> regions_;
  std::map<ClientId, ClientRecord> clients_;
  std::map<ClientId, ClientRecord> timed_out_;
  RebalanceOrder rebalance_;
  absl::btree_set<PageKey> pins_;
  std::map<std::string, std::deque<EventRecord>> events_;
  std::vector<DroppedRestore> dropped_restores_;  ///< The latest, oldest first.
  std::deque<ExpiredRegion> expired_regions_;     ///< Likewise.
  DroppedRegions dropped_regions_;
  FencedNonces fenced_nonces_;
  Bars bars_;
  Retirees retirees_;
  TimeLed time_led_;
  SettingsRecord settings_;

  ClientLookup client_lookup_;
  std::map<std::string, uint32_t> region_ids_;
  RangeSet damaged_;
  RangeMap<Move> moves_;
  LayoutChanges layout_changes_;
  uint64_t pages_ = 0;
  uint64_t damaged_pages_ = 0;
  absl::btree_map<uint32_t, uint64_t> merging_;
  absl::btree_map<uint32_t, uint64_t> lost_;
};

/// Calls `visit(id)` once for each shard that has a copy of the run or is in its lineage.
template <typename Visit>
void for_each_named(const Placement& placement, Visit&& visit) {
  const ShardId target = placement.swaps() ? kNoShard : placement.target;
  for (const ShardId id : {placement.primary, placement.backup, placement.incoming, target}) {
    if (id != kNoShard) visit(id);
  }
  const auto visit_retained_copy = [&](ShardId id) {
    if (id != kNoShard && !placement.has_copy_on(id)) visit(id);
  };
  visit_retained_copy(placement.lineage.former);
  visit_retained_copy(placement.lineage.survivor);
  for (const ShardId id : placement.lineage.partial_backups) visit_retained_copy(id);
}

}  // namespace pagepool
