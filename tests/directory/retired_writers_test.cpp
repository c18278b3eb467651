// Whom a write holds up, if it cannot finish and its client has gone.
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class RetiredWriter : public Stage {
 protected:
  struct Task {
    LinkId link{};
    ClientId id{};
  };

  void SetUp() override {
    settings.host_retirement = 10min;
    start(3);
    writer_ = join("17", "writer");
  }

  Task join(const std::string& job, const std::string& name) {
    const LinkId link = leader().connect(Role::kClient, now);
    return {link, ask<Enrolled>(link, Enrol{.name = name, .nonce = ++nonces_, .job = job}).client};
  }
  void hold_its_write() {
    shard("s0").settles_to = table().totals().index;
    shard("s0").retired_writers = {writer_.id};
  }
  void leave_with_a_held_write() {
    hold_its_write();
    deliver(leader().directory, writer_.link, Leave{}, now);
    run_for(5s);
  }
  void finish_the_write() {
    shard("s0").settles_to = UINT64_MAX;
    shard("s0").retired_writers.clear();
  }
  bool fence_ends(Json command) {
    command["command"] = "fence";
    if (const Json first = admin(command); first.contains("retired_by"))
      command["retired_by"] = first["retired_by"];
    run_for(2s);
    return admin(command).at("done");
  }
  bool takes_over(const std::string& name) {
    const LinkId link = join("17", name).link;
    deliver(leader().directory, link, RegionCall{1, RegionVerb::kTakeOver}, now);
    run_for(2s);
    return !leader().network.take<RegionReply>(link).empty();
  }

  Task writer_;

 private:
  uint64_t nonces_ = 0;
};

TEST_F(RetiredWriter, HoldsUpOnlyItsOwnFence) {
  const Task other = join("17", "other");
  leave_with_a_held_write();
  EXPECT_TRUE(fence_ends({{"host", raw(other.id)}}));
  EXPECT_FALSE(fence_ends({{"host", raw(writer_.id)}}));
  finish_the_write();
  EXPECT_TRUE(fence_ends({{"host", raw(writer_.id)}}));
}

TEST_F(RetiredWriter, HoldsUpOnlyItsOwnJob) {
  join("18", "writer");
  leave_with_a_held_write();
  EXPECT_TRUE(fence_ends({{"job", "18"}}));
  EXPECT_FALSE(fence_ends({{"job", "17"}}));
}

TEST_F(RetiredWriter, HoldsUpOnlyItsOwnName) {
  join("17", "other");
  leave_with_a_held_write();
  EXPECT_TRUE(takes_over("other"));
  EXPECT_TRUE(fence_ends({{"retired_by", UINT64_MAX}, {"name", "gone"}}));
  EXPECT_FALSE(takes_over("writer"));
  EXPECT_FALSE(fence_ends({{"retired_by", UINT64_MAX}, {"name", "writer"}}));
  EXPECT_FALSE(fence_ends({{"retired_by", UINT64_MAX}}));
  finish_the_write();
  EXPECT_TRUE(takes_over("writer"));
}

TEST_F(RetiredWriter, IsKnownByItsFirstIdAfterATimeout) {
  const ClientId first = writer_.id;
  run_until([&] { return table().timed_out().contains(first); }, 20min);
  const LinkId link = leader().connect(Role::kClient, now);
  writer_ = {link,
             ask<Enrolled>(link, Enrol{.name = "writer", .nonce = 1, .client = first, .job = "17"}).client};
  ASSERT_NE(writer_.id, first);
  leave_with_a_held_write();
  EXPECT_FALSE(fence_ends({{"host", raw(first)}}));
}

TEST_F(RetiredWriter, ThatHasTimedOutHoldsUpOnlyItsOwnName) {
  hold_its_write();
  run_until([&] { return table().timed_out().contains(writer_.id); }, 20min);
  join("17", "other");
  EXPECT_TRUE(takes_over("other"));
  EXPECT_FALSE(takes_over("writer"));
}

TEST_F(RetiredWriter, HoldsUpEverybodyIfItsShardDoesNotNameIt) {
  const Task other = join("17", "other");
  leave_with_a_held_write();
  shard("s0").retired_writers.clear();
  EXPECT_FALSE(fence_ends({{"host", raw(other.id)}}));
}

TEST_F(RetiredWriter, HoldsUpNobodyElseUnderANewLeader) {
  const Task other = join("17", "other");
  leave_with_a_held_write();
  kill_leader();
  EXPECT_TRUE(fence_ends({{"host", raw(other.id)}}));
  EXPECT_TRUE(takes_over("other"));
}

TEST_F(RetiredWriter, MayBeServedByTwoPartnersThatNobodyHearsUntilOneIsBack) {
  create("r", 1);
  const Placement run = all_runs().at(0).value;
  FakeShard& primary = shard(name_of(run.primary));
  primary.reaches_directory = shard(name_of(run.backup)).reaches_directory = false;
  run_for(1min);
  EXPECT_FALSE(fence_ends({{"host", raw(writer_.id)}}));
  shard(name_of(run.backup)).reaches_directory = true;
  run_for(1min);
  EXPECT_TRUE(fence_ends({{"host", raw(writer_.id)}}));
}

TEST_F(RetiredWriter, StillHoldsUpItsNameUnderALeaderThatNeverKnewIt) {
  leave_with_a_held_write();
  add_directory();
  kill_leader();
  EXPECT_FALSE(takes_over("writer"));
  EXPECT_FALSE(fence_ends({{"job", "17"}}));
}

}  // namespace
}  // namespace pagepool
