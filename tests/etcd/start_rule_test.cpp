#include "service/etcd/start_rule.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <functional>
#include <optional>

namespace pagepool {
namespace {

using enum MemberSighting::State;
using enum StartStep::Action;
using Trio = std::array<MemberSighting, 3>;
using Rule = std::function<StartStep(std::span<const MemberSighting>, size_t)>;

constexpr std::array kLogs{LogEnd{}, LogEnd{1, 5}, LogEnd{1, 9}, LogEnd{2, 7}, LogEnd{2, 8}};

/// Three members with these logs on their disks, of which `running` never stopped.
struct Restart {
  std::array<LogEnd, 3> disks;
  LogEnd committed;
  std::optional<size_t> running;
  std::optional<size_t> damaged;  ///< etcd exits if it is started from this disk.
  uint64_t surely_committed = 0;  ///< The most that a disk can know to be committed.
};

/// Every choice of true logs, of one disk that went back or is damaged too, and of one other member that kept
/// running.
std::vector<Restart> every_restart() {
  std::vector<Restart> all;
  for (size_t choice = 0; choice < 64; ++choice) {
    const std::array truth{kLogs.at(1 + choice % 4), kLogs.at(1 + choice / 4 % 4), kLogs.at(1 + choice / 16)};
    auto sorted = truth;
    std::ranges::sort(sorted);
    for (size_t bad = 0; bad < 3; ++bad) {
      for (const LogEnd old : kLogs) {
        auto disks = truth;
        disks.at(bad) = std::min(old, truth.at(bad));
        for (const std::optional<size_t> running :
             {std::optional<size_t>(), {(bad + 1) % 3}, {(bad + 2) % 3}}) {
          all.push_back({disks, sorted[1], running});
          all.push_back({disks, sorted[1], running, bad, std::min(sorted[1].index, sorted[2].index)});
        }
      }
    }
  }
  return all;
}

MemberSighting after_checking(const Restart& restart, size_t member, const std::string& name) {
  const LogEnd log = restart.disks.at(member);
  if (member != restart.damaged) return {name, kWaiting, log};
  return {name, kDamaged, {}, std::min(log.index, restart.surely_committed)};
}

/// Lets members arrive in `order` and act as soon as they may. True if a quorum forms, and every quorum of
/// those that vote holds the last commit.
bool comes_back_whole(const Restart& restart, const std::array<size_t, 3>& order, const Rule& rule) {
  Trio seen{{{"d0"}, {"d1"}, {"d2"}}};
  if (restart.running) seen.at(*restart.running).state = kRunning;
  for (const size_t arriving : order) {
    if (seen.at(arriving).state == kAbsent)
      seen.at(arriving) = after_checking(restart, arriving, seen.at(arriving).name);
    for (const size_t self : order) {
      if (seen.at(self).state != kWaiting) continue;
      const StartStep::Action action = rule(seen, self).action;
      if (action == kResume) seen.at(self) = {seen.at(self).name, kRunning};
      if (action == kResumeWithAll) seen.at(self).state = kStarting;
    }
  }
  size_t voters = 0;
  size_t voters_behind = 0;
  for (size_t i = 0; i < 3; ++i) {
    if (seen.at(i).state != kRunning && seen.at(i).state != kStarting) continue;
    ++voters;
    voters_behind += restart.disks.at(i) < restart.committed ? 1 : 0;
  }
  return voters >= 2 && voters_behind < 2;
}

size_t failures_of(const Rule& rule) {
  size_t failures = 0;
  for (const Restart& restart : every_restart()) {
    std::array<size_t, 3> order{0, 1, 2};
    do {
      failures += comes_back_whole(restart, order, rule) ? 0 : 1;
    } while (std::ranges::next_permutation(order).found);
  }
  return failures;
}

TEST(StartRule, NoOneBadDiskLosesACommitOrKeepsTheClusterDown) { EXPECT_EQ(failures_of(next_start_step), 0); }

TEST(StartRule, StartingFromAnyDiskOnceAllArePresentWouldLoseCommits) {
  const Rule weaker = [](std::span<const MemberSighting> members, size_t self) {
    const bool all_present = std::ranges::count(members, kAbsent, &MemberSighting::state) == 0;
    return StartStep{all_present && !members[self].log.empty() ? kResume : kWait};
  };
  EXPECT_GT(failures_of(weaker), 0);
}

TEST(StartRule, AQuorumOfOthersMeansRejoiningWhateverTheDiskHolds) {
  const Trio seen{{{"d0", kWaiting, {9, 999}}, {"d1", kServing}, {"d2", kAbsent}}};
  EXPECT_EQ(next_start_step(seen, 0).action, kRejoin);
}

TEST(StartRule, AllStartIfTheirLogsAreTheSameSoThatNoOneDiskIsNeeded) {
  Trio seen{{{"d0", kWaiting, {2, 8}}, {"d1", kWaiting, {2, 8}}, {"d2", kWaiting, {2, 8}}}};
  for (const size_t self : {2, 1, 0}) {
    EXPECT_EQ(next_start_step(seen, self).action, kResumeWithAll);
    seen.at(self).state = kStarting;
  }
}

TEST(StartRule, OneThatIsAboutToStartCountsAsAVoterOnceLogsDiffer) {
  const Trio seen{{{"d0", kStarting, {2, 8}}, {"d1", kWaiting, {2, 8}}, {"d2", kWaiting, {3, 12}}}};
  EXPECT_EQ(next_start_step(seen, 1).action, kWait);
  EXPECT_EQ(next_start_step(seen, 2).action, kResume);
}

TEST(StartRule, NobodyStartsUntilEveryDiskIsChecked) {
  const Trio seen{{{"d0", kWaiting, {2, 8}}, {"d1", kWaiting, {2, 8}}, {"d2", kChecking, {1, 5}}}};
  EXPECT_EQ(next_start_step(seen, 0).action, kWait);
  EXPECT_EQ(next_start_step(seen, 2).action, kCheckDisk);
}

TEST(StartRule, ADamagedMemberNeverStartsFromItsDisk) {
  const Trio seen{{{"d0", kRunning}, {"d1", kWaiting, {1, 5}}, {"d2", kDamaged, {}, 9}}};
  EXPECT_EQ(next_start_step(seen, 2).action, kWait);
  EXPECT_EQ(next_start_step(seen, 1).action, kResume);
}

TEST(StartRule, ASoundDiskJoinsTwoThatAreStuckOnlyIfOneOfThoseIsTheBadOne) {
  Trio seen{{{"d0", kRunning}, {"d1", kWaiting, {2, 8}}, {"d2", kRunning}}};
  EXPECT_EQ(next_start_step(seen, 1).action, kWait);
  seen[0].has_damaged_table = true;
  EXPECT_EQ(next_start_step(seen, 1).action, kResume);
  for (const auto state : {kWaiting, kDamaged}) {
    seen[1] = {"d1", state};
    EXPECT_EQ(next_start_step(seen, 1).action, kWait);
  }
}

TEST(StartRule, ADiskOfAnotherClusterCountsAsEmpty) {
  Trio seen{
      {{"d0", kWaiting, {2, 8}, 0, 7}, {"d1", kWaiting, {2, 7}, 0, 7}, {"d2", kWaiting, {9, 999}, 0, 5}}};
  EXPECT_EQ(next_start_step(seen, 2).action, kWait);
  EXPECT_EQ(next_start_step(seen, 0).action, kResume);
  seen[0] = {.name = "d0", .state = kRunning, .cluster = 7};
  EXPECT_EQ(next_start_step(seen, 2).action, kWait);
  EXPECT_EQ(next_start_step(seen, 1).action, kResume);
  seen[0] = {"d0", kWaiting};
  for (size_t self = 0; self < 3; ++self) EXPECT_EQ(next_start_step(seen, self).action, kWait);
}

TEST(StartRule, TwoEmptyDisksNeverMakeANewClusterBesideAnOldOne) {
  for (const MemberSighting& old : {MemberSighting{"d2", kRunning},
                                    {"d2", kWaiting, {1, 5}},
                                    {"d2", kAbsent},
                                    {"d2", kChecking},
                                    {"d2", kDamaged}}) {
    const Trio seen{{{"d0", kWaiting}, {"d1", kWaiting}, old}};
    EXPECT_EQ(next_start_step(seen, 0).action, kWait);
  }
}

TEST(StartRule, ANewClusterStartsOnlyOnceEveryoneHasSeenThatAllAreEmpty) {
  Trio seen{{{"d0", kWaiting}, {"d1", kWaiting}, {"d2", kWaiting}}};
  for (size_t self = 0; self < 3; ++self) {
    EXPECT_NE(next_start_step(seen, 0).action, kFound);
    EXPECT_EQ(next_start_step(seen, self).action, kOfferToFound);
    seen.at(self).state = kFounding;
  }
  for (size_t self = 0; self < 3; ++self) {
    EXPECT_EQ(next_start_step(seen, self).action, kFound);
    seen.at(self).state = kRunning;
  }
}

}  // namespace
}  // namespace pagepool
