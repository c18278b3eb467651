// Every change that a run can undergo: docs/internals/protocol/table.md, as pure functions. `next` is a fresh
// epoch.
#pragma once

#include <functional>
#include <optional>

#include "protocol/directory_messages.h"

namespace pagepool::transition {

enum class Fate : uint8_t {
  kMember,
  kAway,       ///< Evicted, and its copies are out of reach.
  kInherited,  ///< Evicted, and its successor is a member.
  kDoubted,    ///< The same, but its memory may be an old image of its machine.
  kOld,        ///< The same, and it is known to be one. It can only be compared with other copies.
  kDead,
};

/// Tells the fate of any shard that a run names.
using Fates = std::function<Fate(ShardId)>;
/// Tells Member::successor of any shard that a run names.
using Successors = std::function<ShardId(ShardId)>;
/// Finds a member for a new copy, on another server than `beside` if that is a shard. It may find none.
using Recruit = std::function<ShardId(ShardId beside)>;

[[nodiscard]] Placement create(PageKey extent, ShardId primary, ShardId backup, Epoch next);

/// Served, with a whole backup and no operation.
[[nodiscard]] bool is_idle(const Placement& run);
[[nodiscard]] Placement move_primary(Placement run, ShardId target, uint32_t slice, Epoch next);
[[nodiscard]] Placement move_backup(Placement run, ShardId incoming, Epoch next);
/// Ends a move of either kind.
[[nodiscard]] Placement cancel(Placement run, Epoch next);

[[nodiscard]] bool has_intent(const Placement& run, Epoch since);
/// `remainder` is the run that holds the start of the request's range. If that has the intent and the answer
/// is empty, the intent must be cancelled.
[[nodiscard]] std::optional<Placement> publish(const Run& remainder, const Publish& request, ShardId sender,
                                               const Fates& fate);

/// Whether `sender` may speak for the fill of `run` that was assigned at `epoch`.
[[nodiscard]] bool is_filling(const Placement& run, Epoch epoch, ShardId sender, const Fates& fate);
[[nodiscard]] Placement filled(Placement run, Epoch next);
/// Empty if the incoming backup must stay, full though it is. `is_checked` if the primary has seen that no
/// partial backup has the only sound copy of a page.
[[nodiscard]] std::optional<Placement> fill_failed(Placement run, const Fates& fate, const Recruit& recruit,
                                                   Epoch next, bool is_checked = true);
/// The former replica's server is back, and `successor` takes over the fill. Empty if the run is past that,
/// or has had enough.
[[nodiscard]] std::optional<Placement> readmit(Placement run, ShardId successor, const Fates& fate,
                                               Epoch next);
/// The server of one of a merge's whole copies is back, as `successor`, and takes a role in it where it is.
/// `mate` is the other whole copy's successor, if it can work with that. `may_pair` says the same of any
/// other member. Empty if it has resumed already, or cannot.
[[nodiscard]] std::optional<Placement> resume(Placement run, ShardId retained, ShardId successor,
                                              ShardId mate, const std::function<bool(ShardId)>& may_pair,
                                              const Fates& fate, Epoch next);
/// Lists each shard that has a role in the merge and the memory of a partial backup, so that the pages which
/// it is sent can replace those. Empty if there is none to list.
[[nodiscard]] std::optional<Placement> list_successors(Placement run, const Successors& successor_of,
                                                       const Fates& fate, Epoch next);
/// `successor` has said that the retained copy of `spent` holds nothing, and that its grants have run out.
/// Empty if it stays listed.
[[nodiscard]] std::optional<Placement> prune(Placement run, ShardId spent, ShardId successor,
                                             const Fates& fate, Epoch next);
/// For a survivor that is known to have heard of `run`. Empty unless that gives it a backup after it had
/// none, or a witness after it was solo.
[[nodiscard]] std::optional<Placement> end_solo(const Placement& run, const Fates& fate, Epoch next);
/// The survivor goes on without its incoming backup, which stays a partial backup.
[[nodiscard]] Placement dismiss_incoming(Placement run, Epoch next);
/// The survivor goes on without its witness, and so solo.
[[nodiscard]] Placement dismiss_witness(Placement run, Epoch next);
/// Gives a solo survivor a witness. It stays solo, since it may never hear of that.
[[nodiscard]] Placement name_witness(Placement run, ShardId witness, Epoch next);
/// In a merge, no client is left that could read from the survivor.
[[nodiscard]] Placement release_survivor(Placement run, const Fates& fate, Epoch next);
/// In a merge, the witness has said that its grants to the survivor have run out.
[[nodiscard]] Placement release_witness(Placement run, const Fates& fate, Epoch next);
/// Empty unless `sender` is the survivor, with no whole backup, and has adopted nothing yet.
[[nodiscard]] std::optional<Placement> adopt(Placement run, const Adopt& request, ShardId sender,
                                             const Fates& fate, Epoch next);
/// The primary of a merge is full. Empty if it must stay.
[[nodiscard]] std::optional<Placement> merge_failed(Placement run, const Fates& fate, const Recruit& recruit,
                                                    Epoch next);

[[nodiscard]] bool can_fold(const Placement& left, const Placement& right);
[[nodiscard]] Placement fold(Placement left, const Placement& right, Epoch next);

/// Takes evicted shards out of their roles, fills the vacant ones, and brings a merge's sources up to date.
/// Empty if there is nothing to change. `find_witness` is for a survivor that is left with no backup.
[[nodiscard]] std::optional<Placement> repair(const Placement& run, const Fates& fate, const Recruit& recruit,
                                              Epoch next, const Recruit& find_witness = {});

}  // namespace pagepool::transition
