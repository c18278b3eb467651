// Clients that join after the takeover or the fence that concerns them.
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

class LateClients : public Stage {
 protected:
  struct Joined {
    LinkId link{};
    ClientId id{};
  };

  void SetUp() override { start(2); }

  Joined join(Enrol enrol) {
    enrol.nonce = ++nonces_;
    const LinkId link = leader().connect(Role::kClient, now);
    return {link, ask<Enrolled>(link, enrol).client};
  }
  void leave(Joined client) {
    deliver(leader().directory, client.link, Leave{}, now);
    run_for(100ms);
  }
  bool is_in(Joined client) { return table().clients().contains(client.id); }

  /// Whether it could take the name over. It then leaves.
  bool runs(const std::string& name, uint64_t attempt, const std::string& job = "17") {
    const Joined client = join({.name = name, .job = job, .attempt = attempt});
    deliver(leader().directory, client.link, RegionCall{1, RegionVerb::kTakeOver}, now);
    run_for(2s);
    const bool has_taken_over = !leader().network.take<RegionReply>(client.link).empty();
    EXPECT_EQ(is_in(client), has_taken_over);
    if (has_taken_over) leave(client);
    return has_taken_over;
  }

  Joined copy_of(Joined origin, const std::string& job = "17/step") {
    return join({.name = "copy", .job = job, .origin = origin.id});
  }
  void fence(Json call) {
    call["command"] = "fence";
    run_until([&] { return admin(call)["done"] == true; });
  }

 private:
  uint64_t nonces_ = 0;
};

TEST_F(LateClients, AnEarlierAttemptIsFencedAfterTheLaterHasLeftAlsoByTheNextLeader) {
  EXPECT_TRUE(runs("task", 2));
  kill_leader();
  EXPECT_FALSE(runs("task", 1));
  EXPECT_TRUE(runs("task", 2));
  EXPECT_TRUE(runs("task", 0));
  EXPECT_TRUE(runs("other", 1));
  EXPECT_TRUE(runs("task", 1, "18"));
  EXPECT_TRUE(runs("task", 3));
  EXPECT_FALSE(runs("task", 2));
}

TEST_F(LateClients, SoItIsUnderANameForAllJobsOrOneThatCoversIt) {
  EXPECT_TRUE(runs("*/a/b", 2));
  for (const char* name : {"*/a/b", "*/a/", "*/"}) EXPECT_FALSE(runs(name, 1)) << name;
  for (const char* name : {"*/a", "*/a/c", "*/a/b/"}) EXPECT_TRUE(runs(name, 1)) << name;
  EXPECT_TRUE(runs("*/d/", 2));
  EXPECT_FALSE(runs("*/d/e/f", 1));
  EXPECT_TRUE(runs("*/a/b", 1, "18"));
}

TEST_F(LateClients, AnEarlierAttemptFencesNoLaterOneUnderANameForAllJobs) {
  const Joined successor = join({.name = "*/indexer", .job = "17", .attempt = 2});
  EXPECT_FALSE(runs("*/indexer", 1));
  EXPECT_TRUE(is_in(successor));
}

TEST_F(LateClients, CopiesAreFencedWithTheirOrigin) {
  const Joined origin = join({.name = "origin"});
  const Joined other = join({.name = "other"});
  const Joined copy = copy_of(origin, "");
  ASSERT_TRUE(is_in(copy));
  fence({{"host", raw(origin.id)}});
  EXPECT_FALSE(is_in(copy));
  kill_leader();
  EXPECT_FALSE(is_in(copy_of(origin, "")));
  EXPECT_TRUE(is_in(copy_of(other, "")));
}

TEST_F(LateClients, SoTheyAreIfItHasLeft) {
  const Joined origin = join({.name = "origin"});
  leave(origin);
  const Joined copy = copy_of(origin, "");
  ASSERT_TRUE(is_in(copy));
  fence({{"host", raw(origin.id)}});
  EXPECT_FALSE(is_in(copy));
  EXPECT_FALSE(is_in(copy_of(origin, "")));
}

TEST_F(LateClients, CopiesAreFencedWithTheirOriginsJobThoughTheOriginHasLeft) {
  const Joined origin = join({.name = "origin", .job = "17/step"});
  leave(origin);
  const Joined copy = copy_of(origin);
  ASSERT_TRUE(is_in(copy));
  fence({{"job", "1"}});
  ASSERT_TRUE(is_in(copy_of(origin)));
  fence({{"job", "17"}, {"newest", raw(origin.id)}});
  EXPECT_FALSE(is_in(copy));
  kill_leader();
  EXPECT_FALSE(is_in(copy_of(origin)));
  EXPECT_TRUE(is_in(copy_of(join({.name = "successor", .job = "17/step"}))));
}

TEST(Bars, TheOldestOfAKindIsForgottenAndASnapshotHasTheRest) {
  Table table;
  table.apply(Bar{Bar::Kind::kAttempt, 1, 5});
  for (const uint64_t key : {1, 2}) table.apply(Bar{Bar::Kind::kJob, key, 1});
  table.apply(Bar{Bar::Kind::kJob, 1, 2});
  for (uint64_t count = 1; count < Bars::kMost[raw(Bar::Kind::kJob)]; ++count)
    table.apply(Bar{Bar::Kind::kJob, 2 + count, 1});
  Table snapshot;
  table.describe([&](const Change& change) { snapshot.restore(change); });
  for (const Table* each : {&table, &snapshot}) {
    EXPECT_EQ(each->bars().height(Bar::Kind::kAttempt, 1), 5);
    EXPECT_EQ(each->bars().height(Bar::Kind::kJob, 1), 2);
    EXPECT_EQ(each->bars().height(Bar::Kind::kJob, 2), 0);
  }
}

}  // namespace
}  // namespace pagepool
