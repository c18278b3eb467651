// Takeovers of names, while two servers that are evicted may still be serving a region.
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class Takeovers : public Stage {
 protected:
  void SetUp() override {
    start(5);
    create("r", 1);
    holders_ = {name_of(all_runs().at(0).value.primary), name_of(all_runs().at(0).value.backup)};
  }

  LinkId enrol(const std::string& name) {
    const LinkId link = leader().connect(Role::kClient, now);
    ask<Enrolled>(link, Enrol{name, ++nonces_});
    return link;
  }
  void leave(LinkId link) {
    deliver(leader().directory, link, Leave{}, now);
    run_for(1s);
  }
  void lose_both_holders() {
    for (const std::string& name : holders_) set_state(name, FakeShard::State::kPaused);
    run_until([&] { return !table().merging_by_region().empty(); });
  }
  void bring_them_back() {
    for (const std::string& name : holders_) set_state(name, FakeShard::State::kRunning);
    run_until_whole();
  }
  bool takes_over(const std::string& name) {
    const LinkId link = enrol(name);
    deliver(leader().directory, link, RegionCall{1, RegionVerb::kTakeOver}, now);
    run_for(2s);
    return !leader().network.take<RegionReply>(link).empty();
  }

 private:
  std::vector<std::string> holders_;
  uint64_t nonces_ = 0;
};

TEST_F(Takeovers, OneWhosePredecessorsHadStoppedBeforeDoesNotWait) {
  leave(enrol("finished"));
  const LinkId other = enrol("other");
  lose_both_holders();
  leave(other);
  EXPECT_TRUE(takes_over("finished"));
  EXPECT_TRUE(takes_over("new"));
}

class Attempts : public Stage {
 protected:
  void SetUp() override { start(2); }

  LinkId enrol(uint64_t attempt, const std::string& job = "17") {
    const LinkId link = leader().connect(Role::kClient, now);
    const Enrol enrol{.name = "task", .nonce = ids_.size() + 1, .job = job, .attempt = attempt};
    ids_[link] = ask<Enrolled>(link, enrol).client;
    return link;
  }
  bool takes_over(LinkId link) {
    deliver(leader().directory, link, RegionCall{1, RegionVerb::kTakeOver}, now);
    run_for(2s);
    return !leader().network.take<RegionReply>(link).empty();
  }
  bool is_fenced(LinkId link) { return !table().clients().contains(ids_.at(link)); }

 private:
  std::map<LinkId, ClientId> ids_;
};

TEST_F(Attempts, AnEarlierOneThatComesLateIsFencedItselfAlsoByTheNextLeader) {
  const LinkId successor = enrol(2);
  EXPECT_TRUE(takes_over(successor));
  kill_leader();
  const LinkId late = enrol(1);
  EXPECT_FALSE(takes_over(late));
  EXPECT_TRUE(is_fenced(late));
  EXPECT_FALSE(is_fenced(successor));
}

TEST_F(Attempts, ALaterOneFencesAnEarlierOneThatJoinedAfterIt) {
  const LinkId successor = enrol(2);
  const LinkId late = enrol(1);
  EXPECT_TRUE(takes_over(successor));
  EXPECT_TRUE(is_fenced(late));
}

TEST_F(Attempts, ArrivalDecidesUnlessBothAreKnownAndDifferWithinOneJob) {
  LinkId last = enrol(2);
  for (const auto& [attempt, job] : {std::pair(2, "17"), {0, "17"}, {3, "17"}, {2, ""}, {1, ""}}) {
    const LinkId next = enrol(attempt, job);
    EXPECT_TRUE(takes_over(next)) << attempt << job;
    EXPECT_TRUE(is_fenced(std::exchange(last, next))) << attempt << job;
  }
}

TEST_F(Takeovers, OneWaitsForEvictedServersThatKnowItsPredecessor) {
  enrol("running");
  const LinkId leaving = enrol("left");
  lose_both_holders();
  leave(leaving);
  for (const char* name : {"running", "running", "left"}) EXPECT_FALSE(takes_over(name)) << name;
  bring_them_back();
  for (const char* name : {"running", "left"}) EXPECT_TRUE(takes_over(name)) << name;
}

TEST_F(Takeovers, OneOfAPrefixWaitsForEachNameThatItCovers) {
  enrol("*/running/b");
  const LinkId leaving = enrol("*/left/b");
  lose_both_holders();
  leave(leaving);
  for (const char* name : {"*/running/", "*/left/"}) EXPECT_FALSE(takes_over(name)) << name;
  for (const char* name : {"*/left", "*/left/a", "*/lef/"}) EXPECT_TRUE(takes_over(name)) << name;
  bring_them_back();
  for (const char* name : {"*/running/", "*/left/"}) EXPECT_TRUE(takes_over(name)) << name;
}

TEST_F(Takeovers, NorDoesANewLeaderWaitForNamesThatHadStopped) {
  leave(enrol("finished"));
  const LinkId other = enrol("other");
  lose_both_holders();
  leave(other);
  kill_leader();
  EXPECT_TRUE(takes_over("finished"));
  EXPECT_TRUE(takes_over("new"));
}

TEST_F(Takeovers, ANameIsStoredUntilItHasStoppedAndOutlastsASnapshot) {
  const LinkId leaving = enrol("left");
  lose_both_holders();
  leave(leaving);
  Table restored;
  table().describe([&](const Change& change) { restored.restore(change); });
  EXPECT_GT(restored.retirees().index_for("left"), restored.retirees().mark().stopped);
  EXPECT_LE(restored.retirees().index_for("new"), restored.retirees().mark().stopped);
  bring_them_back();
  run_until([&] { return table().retirees().listed().empty(); });
}

TEST(Retirees, TooManyStandForEveryName) {
  Retirees retirees;
  for (uint64_t id = 1; id <= Retirees::kMost + 1; ++id) retirees.take(Retiree{ClientId{id}, id});
  EXPECT_EQ(retirees.index_for("any"), Retirees::kMost + 1);
}

TEST_F(Takeovers, ANewLeaderWaitsForPredecessorsThatItNeverKnew) {
  const LinkId leaving = enrol("left");
  lose_both_holders();
  leave(leaving);
  kill_leader();
  EXPECT_FALSE(takes_over("left"));
  bring_them_back();
  EXPECT_TRUE(takes_over("left"));
}

}  // namespace
}  // namespace pagepool
