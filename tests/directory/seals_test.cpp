#include <gmock/gmock.h>

#include "protocol/cache_messages.h"
#include "tests/directory/stage.h"

namespace pagepool {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Seals : public Stage {
 protected:
  void SetUp() override {
    start(4);
    region = create("r", 100).regions.at(0).id;
  }

  Status call(RegionVerb verb, uint32_t id) {
    const RegionCall message{.tag = 1, .verb = verb, .name = "r", .key = page_key(id, 0)};
    return ask<RegionReply>(leader().connect(Role::kOperator, now), message).status;
  }
  Status seal() { return call(RegionVerb::kSeal, region); }

  LinkId enrol() {
    const LinkId link = leader().connect(Role::kClient, now);
    client = ask<Enrolled>(link, Enrol{"reader", 7, client}).client;
    return link;
  }

  /// Seals the region, and gives a client a permit for it.
  LinkId cache() {
    EXPECT_EQ(seal(), Status::ok);
    const LinkId link = enrol();
    EXPECT_THAT(ask<Permit>(link, AskPermit{{region}}).regions, ElementsAre(region));
    permitted = now;
    return link;
  }

  void begin_drop() {
    deliver(leader().directory, leader().connect(Role::kOperator, now), drop_of("r"), now);
  }
  bool is_dropped() { return table().region_named("r") == nullptr; }
  bool fence() { return admin({{"command", "fence"}, {"host", raw(client)}}).at("done"); }
  void take_over(const std::string& name, uint64_t nonce) {
    const LinkId link = leader().connect(Role::kClient, now);
    ask<Enrolled>(link, Enrol{name, nonce});
    EXPECT_EQ(ask<RegionReply>(link, RegionCall{1, RegionVerb::kTakeOver}).status, Status::ok);
  }

  uint32_t region = 0;
  ClientId client{};
  Instant permitted{};
};

TEST_F(Seals, ASealHappensWhollyOrNotAtAllAndOutlastsItsLeader) {
  const LinkId link = enrol();
  shard("s0").reaches_directory = false;
  EXPECT_EQ(seal(), Status::unavailable);
  EXPECT_FALSE(table().regions().begin()->second.sealed);
  EXPECT_THAT(ask<Permit>(link, AskPermit{{region}}).regions, IsEmpty());

  shard("s0").reaches_directory = true;
  EXPECT_EQ(seal(), Status::ok);
  EXPECT_THAT(leader().network.take<Members>(link).back().message.sealed_regions, ElementsAre(region));
  kill_leader();
  EXPECT_EQ(seal(), Status::ok);
  EXPECT_THAT(leader().network.take_one<Members>(enrol()).sealed_regions, ElementsAre(region));
}

TEST_F(Seals, ALateSealLeavesANewRegionOfThatNameAlone) {
  EXPECT_EQ(call(RegionVerb::kDrop, region), Status::ok);
  create("r", 1);
  EXPECT_EQ(seal(), Status::no_region);
  EXPECT_FALSE(table().regions().begin()->second.sealed);
}

TEST_F(Seals, ARegionIsNotSealedUntilItsRestoreIsFinished) {
  EXPECT_EQ(call(RegionVerb::kDrop, region), Status::ok);
  const RegionCall restore{
      .tag = 1, .verb = RegionVerb::kRestore, .name = "r", .pages = 100, .checkpoint = 2};
  region = ask<RegionReply>(leader().connect(Role::kOperator, now), restore).regions.at(0).id;
  EXPECT_EQ(seal(), Status::unavailable);
  EXPECT_EQ(call(RegionVerb::kFinishRestore, region), Status::ok);
  EXPECT_EQ(seal(), Status::ok);
}

TEST_F(Seals, OneLeaderDropsOneSealedRegionAfterAnother) {
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(seal(), Status::ok);
    EXPECT_EQ(call(RegionVerb::kDrop, region), Status::ok);
    EXPECT_TRUE(is_dropped());
    region = create("r", 100).regions.at(0).id;
  }
}

TEST_F(Seals, ADropEndsAsSoonAsTheCacheAnswersItsRecall) {
  const LinkId link = cache();
  begin_drop();
  run_for(1s);
  const auto recall = leader().network.take_one<Recall>(link);
  deliver(leader().directory, link, Recall{region, recall.number - 1}, now);
  EXPECT_THAT(ask<Permit>(link, AskPermit{{region}}).regions, IsEmpty());
  EXPECT_FALSE(is_dropped());

  deliver(leader().directory, link, recall, now);
  run_until([&] { return is_dropped(); }, 100ms);
  EXPECT_THAT(ask<Permit>(link, AskPermit{{region}}).dropped, ElementsAre(region));
}

TEST_F(Seals, ADropWaitsOutThePermitOfASilentClient) {
  cache();
  EXPECT_EQ(call(RegionVerb::kDrop, region), Status::ok);
  EXPECT_GE(now - permitted, settings.host_lease - 2 * kStep);
}

/// More clients than one turn deals with. The last has the only permit for "r", and the others for "other".
class ManyHolders : public Seals {
 protected:
  static constexpr uint64_t kOthers = 20'000;  ///< A recall takes longer to pass them than a heartbeat.

  void SetUp() override {
    Seals::SetUp();
    const uint32_t other = create("other", 100).regions.at(0).id;
    ask<RegionReply>(
        leader().connect(Role::kOperator, now),
        RegionCall{.tag = 1, .verb = RegionVerb::kSeal, .name = "other", .key = page_key(other, 0)});
    for (uint64_t nonce = 100; links.size() < kOthers; ++nonce) {
      links.push_back(leader().connect(Role::kClient, now));
      deliver(leader().directory, links.back(), Enrol{"other", nonce}, now);
    }
    run_for(100ms);
    for (const LinkId link : links) deliver(leader().directory, link, AskPermit{{other}}, now);
  }

  std::vector<LinkId> links;
};

TEST_F(ManyHolders, AreAnsweredAPartAtATime) {
  size_t answered = 0;
  run_until(
      [&] {
        const size_t before = answered;
        for (const LinkId link : links) answered += leader().network.take<Permit>(link).size();
        EXPECT_LE(answered - before, kOthers / 2);
        return answered == kOthers;
      },
      200ms);
}

TEST_F(ManyHolders, ADropWaitsOutThePermitOfTheLast) {
  const LinkId link = cache();
  begin_drop();
  run_until([&] { return is_dropped(); });
  EXPECT_GE(now - permitted, settings.host_lease - 2 * kStep);
  EXPECT_EQ(leader().network.take<Recall>(link).size(), 1);
}

TEST_F(ManyHolders, AFenceWaitsOutThePermitOfTheLastAndThenClosesItsLink) {
  const LinkId link = cache();
  run_until([&] { return fence(); });
  EXPECT_GE(now - permitted, settings.host_lease - 2 * kStep);
  run_until([&] { return !leader().network.is_open(link); }, 1s);
}

TEST_F(Seals, ANewLeaderWaitsOutThePermitsOfTheLast) {
  cache();
  kill_leader();
  begin_drop();
  run_until([&] { return fence() || is_dropped(); });
  EXPECT_GE(now - permitted, settings.host_lease);
}

/// A client with a permit, whose link therefore outlives a fence, drops another region while that must wait.
class QueuedDrops : public Seals {
 protected:
  LinkId queue_drop() {
    create("work", 100);
    const LinkId link = cache();
    begin_drop();
    deliver(leader().directory, link, drop_of("work"), now);
    run_for(1s);
    return link;
  }
  bool is_work_left() {
    run_until([&] { return is_dropped(); });
    run_for(1s);
    return table().region_named("work") != nullptr;
  }
  void answer_recall(LinkId link) {
    deliver(leader().directory, link, leader().network.take_one<Recall>(link), now);
  }
};

TEST_F(QueuedDrops, AreCarriedOutInTheirTurn) {
  answer_recall(queue_drop());
  EXPECT_FALSE(is_work_left());
}

TEST_F(QueuedDrops, EndWithTheirCallersLease) {
  queue_drop();
  EXPECT_TRUE(is_work_left());
}

TEST_F(QueuedDrops, EndWhenTheirCallerSaysThatItsLeaseHasLapsed) {
  const LinkId link = queue_drop();
  for (const bool expired : {true, false}) deliver(leader().directory, link, Presence{expired}, now);
  answer_recall(link);
  EXPECT_TRUE(is_work_left());
}

TEST_F(QueuedDrops, EndWithAFenceOfTheirCaller) {
  create("work", 100);
  const LinkId link = cache();
  shard("s0").reaches_directory = false;
  deliver(leader().directory, link, drop_of("work"), now);
  run_for(100ms);
  fence();
  ASSERT_TRUE(leader().network.is_open(link));
  shard("s0").reaches_directory = true;
  run_for(2s);
  EXPECT_NE(table().region_named("work"), nullptr);
}

TEST_F(Seals, AFenceWaitsForTheClientsLastWord) {
  const LinkId link = cache();
  EXPECT_FALSE(fence());
  deliver(leader().directory, link, AskPermit{{region}}, now);
  run_for(1s);
  EXPECT_FALSE(fence());
  EXPECT_THAT(leader().network.take<Permit>(link), IsEmpty());
  deliver(leader().directory, link, Leave{}, now);
  EXPECT_TRUE(fence());
  EXPECT_FALSE(leader().network.is_open(link));
}

TEST_F(Seals, AFenceWaitsOutThePermitOfASilentClient) {
  const LinkId link = cache();
  run_until([&] { return fence(); });
  EXPECT_GE(now - permitted, settings.host_lease - 2 * kStep);
  run_until([&] { return !leader().network.is_open(link); }, 1s);
}

TEST_F(Seals, AWaitForRetiredClientsIgnoresPermitsOfThoseRetiredLater) {
  cache();
  EXPECT_FALSE(fence());
  const Json wait{{"command", "fence"}, {"retired_by", table().totals().index}};
  run_for(settings.host_lease / 2);
  const LinkId link = leader().connect(Role::kClient, now);
  client = ask<Enrolled>(link, Enrol{"later", 8}).client;
  EXPECT_THAT(ask<Permit>(link, AskPermit{{region}}).regions, ElementsAre(region));
  EXPECT_FALSE(fence());
  run_until([&] { return admin(wait).at("done") == true; });
  EXPECT_GE(now - permitted, settings.host_lease - 2 * kStep);
  EXPECT_FALSE(fence());
}

TEST_F(Seals, ATakeoverWaitsOutThePermitOfItsOwnPredecessor) {
  cache();
  EXPECT_FALSE(fence());
  take_over("another", 8);
  EXPECT_LT(now - permitted, 1s);
  take_over("reader", 9);
  EXPECT_GE(now - permitted, settings.host_lease - 2 * kStep);
}

TEST_F(Seals, ATakeoverWaitsOutAPermitFromAnEarlierLeader) {
  cache();
  kill_leader();
  take_over("reader", 9);
  EXPECT_GE(now - permitted, settings.host_lease);
}

}  // namespace
}  // namespace pagepool
