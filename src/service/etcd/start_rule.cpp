#include "service/etcd/start_rule.h"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>
#include <vector>

namespace pagepool {
namespace {

using enum MemberSighting::State;
using enum StartStep::Action;

// A founder's identity has never voted, so it is always safe to start. It waits because, once it runs, the
// others can no longer see that every disk was empty. Founders go in turn because two that start together
// wait a second for each other.
StartStep founding_step(std::span<const MemberSighting> members, size_t self) {
  for (size_t i = 0; i < members.size(); ++i) {
    const MemberSighting& member = members[i];
    if (member.state == kAbsent || member.state == kChecking ||
        (member.state == kWaiting && member.log.empty()) || (member.state == kFounding && i < self)) {
      return {kWait, "waiting for " + member.name};
    }
  }
  return {kFound, "starting a new cluster"};
}

// Terms and indexes start again when a pool is discarded and made anew. So a disk from another cluster than
// that of most members counts as empty, however long its log is.
std::vector<MemberSighting> without_strangers(std::span<const MemberSighting> seen) {
  const auto backing = [&](const MemberSighting& member) {
    return std::pair(
        member.cluster == 0 ? 0 : std::ranges::count(seen, member.cluster, &MemberSighting::cluster),
        member.cluster);
  };
  const uint64_t cluster = std::ranges::max(seen, {}, backing).cluster;
  std::vector members(seen.begin(), seen.end());
  for (MemberSighting& member : members) {
    const bool checked = member.state != kChecking && member.state != kServing;
    if (checked && member.cluster != 0 && member.cluster != cluster) member = {member.name, kWaiting};
  }
  return members;
}

bool have_one_log(std::span<const MemberSighting> members) {
  return std::ranges::all_of(members, [&](const MemberSighting& member) {
    return (member.state == kWaiting || member.state == kStarting) && !member.log.empty() &&
           member.log == members.front().log;
  });
}

}  // namespace

StartStep next_start_step(std::span<const MemberSighting> seen, size_t self) {
  std::vector<MemberSighting> members = without_strangers(seen);
  // Whoever is elected has every commit, and with all of them a slow disk is outvoted.
  if (have_one_log(members)) return {kResumeWithAll, "no quorum is up and every log is the same: starting"};
  for (MemberSighting& member : members) {
    if (member.state == kStarting) member = {member.name, kRunning};
  }
  const auto count = [&](auto matches) {
    return static_cast<size_t>(std::ranges::count_if(members, matches));
  };
  const auto in_state = [&](MemberSighting::State state) {
    return count([=](const MemberSighting& member) { return member.state == state; });
  };
  const MemberSighting& own = members[self];

  if (own.state == kFounding) return founding_step(members, self);
  if (in_state(kServing) > 0) return {kRejoin, "the others have a quorum: rejoining as a learner"};
  if (own.state == kChecking) return {kCheckDisk, "no quorum is up: checking this disk"};
  if (const auto absent = std::ranges::find(members, kAbsent, &MemberSighting::state);
      absent != members.end()) {
    return {kWait,
            fmt::format("waiting for {}: with no quorum, any member may hold the only copy of a commit. "
                        "If its machine is gone, start it on another with an empty disk",
                        absent->name)};
  }
  if (in_state(kChecking) > 0) return {kWait, "waiting for the others to check their disks"};
  const size_t running = in_state(kRunning);
  const size_t with_log = count([](const MemberSighting& member) { return !member.log.empty(); });
  if (running + with_log + in_state(kDamaged) == 0) return {kOfferToFound, "every member's disk is empty"};

  const size_t majority = members.size() / 2 + 1;
  if (running + with_log < majority) {
    return {kWait, "most members have lost their disks, so commits may be lost: see 'pagepool etcd --help'"};
  }
  // A commit is on most disks. If only a damaged one has it, a second disk is bad too.
  const MemberSighting& surest = *std::ranges::max_element(members, {}, &MemberSighting::committed);
  const auto has_commit = [&](const MemberSighting& member) { return member.log.index >= surest.committed; };
  if (running == 0 && count(has_commit) == 0) {
    return {kWait,
            fmt::format("only the damaged disk of {} has the latest commits, so another disk is old or "
                        "empty: see 'pagepool etcd --help'",
                        surest.name)};
  }
  if (own.state == kDamaged) return {kWait, "this disk is damaged: waiting for the others to form a quorum"};
  // That is the one bad disk, so this one is sound. A member that is far behind refuses that one's database,
  // and would never make a quorum with it.
  const auto spoilt = std::ranges::find(members, true, &MemberSighting::has_damaged_table);
  if (spoilt != members.end() && !own.log.empty())
    return {kResume, fmt::format("the data of {} is damaged: starting from this disk", spoilt->name)};
  const size_t newer = count([&](const MemberSighting& member) {
    return std::tie(member.log, member.name) > std::tie(own.log, own.name);
  });
  if (running + newer >= majority) return {kWait, "waiting for members with newer logs to form a quorum"};
  return {kResume, "no quorum is up and this log is among the newest: starting from it"};
}

}  // namespace pagepool
